# leads-12: `call` exited with 1 after its write was executed

**Found by:** A model tester (leads).

**Symptom:** For a service whose reply had an integer above 2^64, `call` printed `number out of range` and exited with the status that means
that nothing was sent.

**Cause:** The conversion to a JSON value returned its error past the mapping to exit status 5. `codec` had the same conversion.

**Fix:** Such a reply is printed as JSON text, and any other error of the conversion exits with 5. `codec` and the Python client pass JSON
as text.

**Test:** `reply_with_an_integer_of_over_64_bits_is_printed` in crates/selex-cli/src/commands/call.rs.

**Cost:** None.
