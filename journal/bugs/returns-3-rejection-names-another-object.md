# returns-3: a rejection names another lost object after a restart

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
That is [returns-4](returns-4-return-rests-on-a-cached-copy.md). The bug did not reproduce on real processes: a keyed transfer between two lost portfolios kept its name after a kill and the return of one, in five runs each with and without the fix.

## Names that the deciding block does not give

The name still depends on the workers in two cases:

- A key table is lost, and the block names another input. The worker cannot insert the key, so it has to name the table. After the table's return it named the other input, and inserted the key.
- No input has f + 1 votes.

**A failed attempt** (ccaebbd9), undone because it caused [rejections-1](rejections-1-repeat-after-name-votes.md), which is worse. The coordinator defers such a result, and votes for its name with `LossEvidence::Rejected`. A block with f + 1 equal votes sets the name, and the result counts.
Those are the replicas whose receipts were needed anyway, so no quorum grows. After a restart, a rejection that a block can rename waits until the earlier blocks are applied.
All of this needs a decided loss, which no block has within f faults.

Reading the name from the fingerprints was not tried, since a power loss can discard them.

**Tests.** Both passed with it, and are expected to fail, with two names for one request:

- `rejection_of_a_suspended_request_names_an_unlisted_key_table_after_its_return`
- `rejection_by_votes_for_different_inputs_names_the_same_object_after_its_return`

A variant of the random scenario also loses and restores a key table. In seeds 0 to 149, the table and the object were both named for one request in 10 runs before the attempt, and in none with it.
The oracle refuses some correct runs of this variant, as described below. When it accepted any lost name, but still only one outcome per request, seeds 0 to 399 gave no contradiction.
In 14 of them, requests wait because the table is not listed and a replica is down, as they must. One more stall was [returns-5](returns-5-listed-key-table-needs-all-replicas.md).

On real processes, a keyed deposit for a listed portfolio named its lost table, and was accepted when it was repeated after the return. One run without the fix did the same, probably because a checkpoint preceded the kill.

**Its cost.** One more block for each such rejection, also in a chain of writes, until the table is listed: in the simulator, one keyed write was answered after 2.2 s, and a chain of 100 after 4.5 s. Votes of wire 5 have a further kind of evidence.
By reading, a lagging replica that gets a returned copy between the two blocks can still compute the other name, and halts once.

## Review of the oracle

By a model developer who had not written it. `return_without_a_restored_copy_excuses_no_rejection` fails without its condition on restored objects.

- Without `restore_object`, as in every random run, the oracle accepts one name per rejection, and only that of a lost object. That is as strict as before losses were ordered, although the final blocks now select the name.
- After a restored copy and an ordered return, it accepts a second name, which omits the returned object. The earlier oracle accepted only one, and knew no returns.
- An object counts as restored even if the backup had no intact copy. The oracle also shares `OrderedLosses` with the replicas, so it does not check those quorums.
- It is too strict if a key table returns without having been listed: it still expects the table's name.
