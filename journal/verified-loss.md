# When a backup may call an object lost

## Problem

A backup marked an object as lost once 2f + 1 replicas had answered without it. But 2f replicas do not maintain it anyway. With f lying
maintainers and the last one paused, the backup omitted intact objects; a test with mock replicas showed it.

## Options

- **Require failed fetches from all replicas.** That passes the test, but by the source a correct holder also answers without the object when it
  has 64 loads pending, when it has pruned the version after losing the lease, or when the worker that has it is away.
- **Use the cluster's own search.** Chosen. It asks every worker of every replica under one stable checkpoint, and already decides
  `ObjectLost` for requests. An administrator's query starts it, and the reader believes f + 1 replicas that report the result.

That removed the shorter timeout for further lost objects and the limit of 1,000, which both guessed at the cause of a failed fetch.

The cost: while an object is lost and a replica is down, no backup is written. The cluster cannot tell that case from a paused holder either.
