# K21: 3,000 feeds that connected at once delayed calls by seconds

**Found by** the [measurements of shared scans](../shared-feed-scans.md#what-remains).

**Symptom.** On a busy machine, calls waited for up to 37 s after 3,000 watchers had connected within 3 s.

**Cause.** A replica with an embedded worker has one protocol thread, whose runtime polls ready tasks in turn. Each handshake and each feed's connection is a task,
so agreement got one turn per round of hundreds. A handshake took 0.36 ms of that thread.

**Fix.** Handshakes of the client port, and the connections that prove a key, run on another thread. Anonymous connections carry the calls, and move to the protocol thread as before.
A rate limit on handshakes was not built: it would only lengthen the time in which feeds time out and dial again.

`benchmarks/interference.py watchers` with four replicas on five cores, but at 500 requests/s because the load average was about 160. Both builds ran at the same time, and
swapped cores between the runs. Each pair is the calls' p50/p99 in ms, and no reply was checked.

| Phase | Before | After |
|---|---|---|
| Connecting | 942/3,797 and 330/3,923 | 79/339 and 169/1,340 |
| Following | 2,254/3,440 and 355/1,140 | 77/308 and 191/786 |
| Paused | 17/66 and 26/88 | 29/72 and 40/122 |

**Test.** `connecting_feeds_take_little_time_of_a_single_protocol_thread` in crates/selex-replica/src/coordinator/clients/tests.rs. Without the fix, 200 feeds took 72 ms of that thread.

**Cost.** One more thread, and a wake-up for each query of a feed or an administrator. A replica with 3,000 feeds used about 0.1 core more.
