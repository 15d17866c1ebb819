# returns-4: a vote for a return depends on a cached copy

**Found by** a model developer, in seed 1771 of the scenario of [returns-2](returns-2-rejection-after-a-rebuilt-input.md). It takes more than f faults, and no release had it. No answer was wrong.

**Symptom.** One copy of a listed object is put back, and its replica stops later. Requests for the object then get no answer, and checkpoints stop.

**Cause.** A trace showed that a lagging replica had the version of its own stable checkpoint only in memory. Its worker reported that as present, which gave the second vote for the return.
Rejected writes had raised the version, so the copy no longer counted once the replica had caught up. Without the listing, a rejection needed the stopped replica.

**Fix.** A search that checks a listing reads the store even if the version is in memory. A copy that is only in memory gives no answer: it is neither absent, nor a reason to vote.

Another attempt let a search accept an older cached version. The seed passed too, but a restart would still drop that copy, and it changed searches that run within f faults.

**Test.** `search_reports_a_cached_copy_as_neither_present_nor_absent` fails without the fix. Seeds 0 to 1999 pass. It was not shown on real processes.

**Cost.** An object stays listed until f + 1 replicas store it. A faulty voter, or one that loses its stored copy, can still leave one holder. Requests then wait for that replica, as for any object whose loss is not listed.
