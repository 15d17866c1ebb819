# history-4: a backup, export or client list just after a restart lacked an accepted write

**Found by** a model tester that checked clients' records.

**Symptom.** All replicas were killed right after a reply, and started again. For about a second, the three commands succeeded without that write.

**Cause.** They waited for the highest sequence number that f + 1 replicas reported. A restarted replica reports less than it had applied. Even
without a restart, f liars and one lagging replica can understate it.

**Fix.** The commands order an administrative command that changes nothing, and wait for a checkpoint that covers it. A request is ordered after
all that were accepted before it was sent. Counting only ready replicas would have left the second case.

**Test.** `client_list_and_backup_after_a_crash_of_all_include_the_last_accepted_write`.

**Cost.** Each command takes a sequence number and a history record, and waits for the next checkpoint: about a second. While nothing is ordered,
a backup needs `--min-sequence`, and `client list` fails.
