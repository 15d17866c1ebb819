# ledger-3: kept settlement prices slowed every price update

**Found by:** a model tester of the fixes to the book.

**Symptom:** With 900,000 instruments, an update took 22 ms of CPU time instead of 3 ms after a settlement, and overloaded the cluster. The
fix of K11 introduced it.

**Cause:** An instrument's first change rewrote the sorted list of saved prices, which now lasted all day.

**Fix:** From revision 3, the start stores all values in an array, so later updates save nothing. The sorted list remains for earlier
revisions, and for a market that has no space for the array.

**Test:** `price_update_after_a_start_writes_only_the_header_and_its_quote` (margin/service/tests).

**Cost:** 8 bytes of market data per instrument.
