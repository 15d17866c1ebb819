# Spreading a checkpoint's work

## The problem

Every second, all coordinators listed a checkpoint's changes in one step and discarded its requests in another, for 5 to 24 ms each. All
workers then fetched and wrote at the same moment. A maintainer that had not executed a write loaded and hashed 200 KB to change 8 KB of it.

An earlier prototype delayed the commands in the driver, two buckets at a time. At 40,000 requests/s, the p99 was 109 and 112 ms with it and 185 ms
without on one set of machines. On another, the difference was within the noise. It did not shorten the coordinator's steps.

## Choices

**Jobs open at once, and are listed when they are sent.** Opening them late would leave gaps in the inventory whenever the checkpoint became stable
first, and the replica would look incomplete.

**One worker after another, in batches of 1,024 versions.** Single buckets would be smoother, but each would end with its own sync and round trip.
A checkpoint with fewer changes is sent at once, as before. The cost for a larger one is that it becomes stable up to half an interval later.
Random runs also use batches of 1, since their states are too small to be spread otherwise.

**Workers get a stable checkpoint's versions only for buckets with older open jobs,** which is usually none. The inventory could not tell which: it
forgets the jobs of a damaged bucket, which still run. The replicator therefore tracks sent jobs.

**Changed pages are fetched, not pushed.** An object's digest covers its page digests, which the store's index has. So a presence check returns
them, the requests of a batch leave in one step, and the responses are verified and stored without a load. A message for many objects was not built: at the full size, a
worker fetches about 150 versions a second from up to 200 producers, so most would carry one or two. Pushing would need buffers for pages without a trusted digest.
Only a bucket's own maintainers skip the load; see [outdated-copies.md](outdated-copies.md).

## Results

`measure_coordinator`, at 40,000 requests/s on 2 million objects, with a timer around each input. Each figure is the median over ten replicas and
six seconds of that second's longest step, in ms of CPU time. One run each, on a busy machine.

| Step | Before | After |
|---|---|---|
| A checkpoint is built | 5.3 | 1.6 |
| Workers' events | 1.3 | 0.5 |
| A checkpoint becomes stable | 4.9 | 3.8 |

The last still included two scans of the discarded requests in the tracker. The effect on the p99 was not measured alone.
