# reports-3: an address that dropped packets hid the others of its name

**Found by:** A model tester (reports).

**Symptom:** The second address was never tried.

**Cause:** One timeout covered all addresses, and each retry started at the first.

**Fix:** The next address is tried after 250 ms or after a failure, while the earlier attempts continue.

**Test:** `address_that_drops_packets_does_not_hide_the_next` in crates/selex-transport/src/dialing.rs.

**Cost:** None.
