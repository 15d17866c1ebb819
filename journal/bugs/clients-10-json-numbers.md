# clients-10, margin-15: JSON numbers were rounded or guessed

**Found by:** model testers of the clients and of the margin service.

**Symptom:** `200000000000000.01` was booked without its cent, and `5e2` although `500` is ambiguous.

**Cause:** The digits were counted after the conversion to `f64`, and every float was assumed to have had a decimal point.

**Fix:** The gateway and `codec` pass the text to `Api::normalize_json`, where the margin service checks each number as written.
serde_json's `arbitrary_precision` would have changed the parsing of every crate in a program.

**Test:** `json_number_is_booked_as_written_or_refused` (margin/cli/tests/cluster).

**Cost:** Two more passes over a request's body.
