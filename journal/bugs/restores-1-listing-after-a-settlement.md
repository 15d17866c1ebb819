# restores-1: a listing after a settlement's start corrupted its prices

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** A price update of a newly listed instrument was rejected with its whole batch. If it changed as many new instruments as the
market had before, it applied, and a settlement of 264,000.00 reported -105,880,500.00. The fix of ledger-3 introduced it.

**Cause:** The snapshot lacked the new instrument, so the update took the copy-on-write path and replaced the snapshot by a list of
index and value pairs, which the header still described as a snapshot.

**Fix:** A listing appends its value to the snapshot, which thus always covers every instrument.

**Tests:** `instruments_listed_after_the_start_take_prices_and_change_no_amount`, and `settlement_model.rs` (margin/service/tests). The
latter compares replies with a book that settles each portfolio at the start, over seeded interleavings of market operations, trades,
reports, early finishes, the change to revision 3 and the change to the compact format. It leaves out markets that nearly fill their object.

**Cost:** 8 bytes per listing.
