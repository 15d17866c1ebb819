# returns-3: a rejection names another lost object after a restart (partly open)

**Found by** a model developer, in the scenario of [returns-2](returns-2-rejection-after-a-rebuilt-input.md). It takes more than f faults.

**Symptom.** A request for the lost objects 7 and 8 is rejected with `ObjectLost(7)`. Before a checkpoint covers it, copies of 7 are put back and all replicas restart. The request then has `ObjectLost(8)`.
It is rejected both times. By reading, a replica that has computed one name halts once if f + 1 have the other.

**Cause.** The order fixed only the inputs that suspend a request. For losses that were not yet listed, each worker named the first input that it lacked.

**Fix.** The deciding block gives the name: the first input that suspends the request, or else one that f + 1 voters state to be lost, so that a liar cannot name an intact one. A voter prefers a lost key table.
Requests before revision 3 keep the old rule. The quorums and the inputs that a task waits for are unchanged. Within f faults no block decides a loss, so no outcome depends on the change.
The task modes of wire 5 change, and no stored format does.

| Other option | Why not |
|---|---|
| The input with the most votes | A liar could name an intact object if the correct voters differ |
| A decision needs f + 1 equal names, or votes wait until each input is found or lost | A voter cancels its task at the first loss, and may never learn of the others. That risks a stall, and was not tried |

**Tests.** These fail without the fix:

- `rejection_from_before_a_listing_names_the_same_object_after_its_return`
- `rejection_from_before_a_listing_names_the_key_table_after_its_return`
- `rejection_of_a_suspended_request_names_the_same_object_after_an_unlisted_one_returns`

The oracle derives the expected name from the final blocks, and still requires that the object was lost. Like the replicas, it now ignores `Suspended` votes after a return, so its unit test uses `Unanswered` there.

The random scenario gave two names in 11 of the seeds 0 to 699 before the fix, and in none of 0 to 1999 with it. In seed 1771, requests get no answer for 30 s while one replica is down.
That is the same without the fix, and was not traced. The bug did not reproduce on real processes: a keyed transfer between two lost portfolios kept its name after a kill and the return of one, in five runs each with and without the fix.

**Open.** The name still depends on the workers in two cases:

- A key table is lost, and the block names another input. The worker cannot insert the key, so it has to name the table. After the table's return it names the other input, and inserts the key.
  `rejection_of_a_suspended_request_names_an_unlisted_key_table_after_its_return` is expected to fail.
- By reading, no input has f + 1 votes. That takes four lost inputs, or three and a liar.
