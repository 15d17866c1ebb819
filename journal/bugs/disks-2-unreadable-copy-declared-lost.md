# disks-2: a write during a read error made an intact object lost

**Found by** a model tester of disks.

**Symptom.** Reads of the segments failed for 8 s on all replicas. The 20 portfolios that got a deposit meanwhile stayed lost.

**Cause.** The search for a lost version used the presence check, which hides an unreadable version so that it is fetched again. So its holders stated that they had no copy.

**Fix.** The check has a separate result for an unreadable copy, and a worker with one does not answer the search. A removed or truncated file still shows that the copy is gone. A timeout would turn a longer outage into the same loss.

**Tests.** `search_does_not_report_an_unreadable_version_as_absent`, `unreadable_copy_exists_until_its_file_is_truncated_or_removed`.

**Cost.** If the last copy is on a permanently bad sector, a request on it stops checkpoints until an operator replaces the file.

**A failed attempt at that cost.** In the simulator, a worker answered the search once its copy had been unreadable for 30 s, and kept the bytes. Checkpoints continued. But after the
sector became readable again, every request still got `ObjectLost`, also after a rolling restart of all replicas. So a long transient error lost the object, and the change was discarded.

Taking the statement back is not safe either. A replica fails a later request for a lost version without asking the others, so f + 1 that still count it as lost and f + 1 that have
fetched it would certify two outcomes. A safe design decides each such request by an [ordered abort](../ordered-aborts.md), lets checkpoints claim the unchanged version without its bytes,
and repairs the bucket once the copy is readable. It was not built. Even then, checkpoints must wait for a request that may have been answered, since they would discard its block.

**A second failed attempt,** since blocks now list losses and returns. A worker reported an unreadable copy as absent. The last copy was unreadable for 60 s in the simulator, and all replicas restarted once it was readable again. One seed each:

| The request on the object | Today | With the attempt |
|---|---|---|
| A new write | Checkpoints stop. The object is intact afterwards | Checkpoints continue. The object is intact afterwards |
| An accepted transfer, which a power loss makes the replicas execute again | Checkpoints stop. Both objects are intact afterwards | Checkpoints continue. **Both objects stay lost** |

So returns have removed the first attempt's flaw, but a transient error would lose an accepted write. The search would have to tell an unreadable copy from an absent one, and the votes would have to allow only `InputLost` for it. That needs a revision, and was not built.

**Expected to fail:** `checkpoints_continue_while_the_last_copy_of_an_object_is_on_a_bad_sector`.
