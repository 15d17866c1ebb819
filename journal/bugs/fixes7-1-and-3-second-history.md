# fixes7-1, fixes7-3: feeds and archives after a second history

**Found by** a model tester of the partial fix of [fixes4-4](fixes4-4-restart-replaces-archived-history.md), whose steps come first. **Open.** They take more than f faults, and have no test of their own.

| Bug | Symptom | Cause | Fix to try |
|---|---|---|---|
| fixes7-1 | A feed that read the replaced range had 111 of 120 accepted deposits, and no error. A restore executes the other 9, so a firm that resumes there has a wrong collateral | By reading: a record with `OutcomeLost` has no reply, and counts as no change | Print a line, or fail, at such a write |
| fixes7-3 | An archiver, or the workers, stayed away for the history's retention. The attached archive then had a permanent gap | A position is only a sequence number, so one from the first history releases the records of the second | Acknowledge at most the stable checkpoint, or name the running hash |

Keeping the certified outcomes across a restart would end both.

With chained trades in the range, the restart also raised the lost objects from 9 to 94, in one run each. The restore was whole. Two runs again demoted correct replicas for `wrong object bytes`.
