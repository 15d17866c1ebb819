# One decision says that a process may stop

**Problem.** `drain`, `replace`, a forced activation and `status` each counted faults in their own way, once, before they acted. A worker's drain counted only
buckets, and lived in one connection. Six bugs followed: workers2-1, -2, -3 and -6, reports2-1 and leads2-3.

**Decision.** `ClusterStatus::check_stop` decides for all of them. Nothing here needs a revision, so it holds during an upgrade.

| Question | Chosen | Rejected, by reasoning; none was built |
|---|---|---|
| Where does a worker's drain live? | In the worker's process, which learns it from the `Directory` and repeats it in its `WorkerInfo`. A coordinator of 0.5 accepts that too | A file or the replicated state: both outlast the worker's restart, which must end the drain, and the second needs a revision |
| How do commands exclude each other? | Each drains the replicas that it will stop, and then reads all statuses. Of two commands, at least one sees the other | An ordered lock: it needs a revision, a rule for its expiry, and a cluster that orders. A forced replacement must work without that |
| What does a refused command undo? | Only its own drain, which has a random identifier | One flag: it would also end a concurrent command's drain of the same replica |
| Who yields if both see each other? | The command for the higher replica. The other waits for two query timeouts | Both: a parallel deployment would then often make no progress |
| What refuses a removal? | `selex remove-worker`, which checks before and after it changes `replica.toml` | The coordinator, on reading the file: the operator gets no answer, and a removal after a lost disk looks the same |
| May a drained worker hold buckets again? | After 5 s (`worker_grace`) without another worker. Status then says that it must keep running | At once, as before: a sibling's reconnection made votes count on a disk that may be erased. Never: the replica stays down beside an idle worker |
| What does a worker without a dataset get? | Buckets, which it can store and serve, but no task while a sibling has the dataset | No buckets either: every activation at which one worker lags, and every reconnection, would move data |

A link can break before the worker has the `Directory`, so the coordinator keeps each change until the worker confirms it.

**With release 0.5.** Its worker confirms nothing. A newer coordinator therefore keeps its drain through reconnections, and also through its restarts until its build changes.
That coordinator's own restart ends the drain, and `remove-worker` then refuses. Its coordinator has one flag for all commands, and its `replace` drains nothing.
