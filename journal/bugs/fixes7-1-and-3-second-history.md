# fixes7-1, fixes7-3: feeds and archives after a second history

**Found by** a model tester of the first fix of [fixes4-4](fixes4-4-restart-replaces-archived-history.md), whose steps come first. They take more than f faults.

| Bug | Symptom | Cause |
|---|---|---|
| fixes7-1 | A feed that read the replaced range had 111 of 120 accepted deposits, and no error. A restore executes the other 9, so a firm that resumes there has a wrong collateral | A record with `OutcomeLost` has no reply, and counted as no change |
| fixes7-3 | An archiver, or the workers, stayed away for the history's retention. The attached archive then had a permanent gap | A position is only a sequence number, so one from the first history releases the records of the second |

**Fix.** Certified outcomes now outlast the restart, so those steps give no second history.

A write that no certified checkpoint covers can still get `OutcomeLost` after its acceptance. From revision 5 on, every feed has the line `outcome_lost` for it. Its owners are unknown, and the line shows only a sequence number and a time.
Failing the feeds instead would stop every firm, also those without a lost portfolio.

**Tests.** `feed_and_archive_keep_a_certified_deposit_after_the_loss_of_its_portfolio_and_a_restart` and `write_with_a_lost_outcome_is_described_to_all_clients_from_revision_5_on`. No test waits for the retention.

**What remains.** A position is still only a sequence number, so fixes7-3 can follow the second history of [K70](K70-returned-key-index.md).
