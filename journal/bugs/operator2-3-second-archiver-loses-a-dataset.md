# operator2-3: the second of two archivers lost a version of a dataset

**Found by** a model tester of the operator's tools.

**Symptom.** One of two archivers was away for 10 s while the risk arrays were replaced twice. The workers deleted the version in between, and that archiver retried for ever.

**Cause.** The replicas knew only the most advanced position. Records behind it stayed for the retention, but versions were deleted at once.

**Fix.** From revision 5, [each archiver has a position](../replicated-archivers.md), and the slowest counts. Before, while an archiver is attached, a former version stays as long as the history has the request that removed it, newest first and up to the history's size limit in all.

**Tests.** `records_and_datasets_stay_for_the_slowest_archiver_until_it_is_detached`, `former_versions_stay_for_a_second_archiver_while_the_history_has_their_records`.

**Cost.** Before revision 5, workers keep up to a day of former versions while an archiver is attached.
