# A client under overload

## Problem

One client that was offered more than it could handle accepted nothing. Its polls had two adaptive delays and a list of suspects,
and its retries a pacing with a second budget for exceptions. With 200 workers, a fixed poll delay had been no slower.

## Polls and retries

A fixed delay of 100 ms would be the price of every withheld reply, and a short one adds load exactly when queues are long. The delay
is now the time that the request's first reply took, within 15 to 100 ms, which needs no state. One token bucket, which successes
refill, paces all repeats. In three alternating runs of the overload below, 32 to 36% of accepted requests had polled before, and 9 to 14% after.

## The collapse

Ten replicas on one machine with short requests and 1 s timeouts, three runs each. The generator had two cores.

| Version | Accepted of 40,000/s | Of 60,000/s |
|---|---|---|
| Before | 6,834 to 7,860 | 0 |
| The rules above, responses read before new calls, and delayed time reports ignored | 6,541 to 10,081 | 0 to 1,140 |
| With the yield below, the new admission and the coordinator's two threads | 23,402 to 24,560 | 18,594 to 21,170 |

Signing on the client's task, the first guess, was not the cause. Against mock replicas, that task took new calls for as long as
Tokio's budget allowed, while sockets and timers waited. It now yields after each batch, and refuses a call that has been queued
for an eighth of its timeout, not half. One run each, with a test build on a busy machine, and the callers on the client's thread:

| Offered | Accepted in the last three seconds, before | After |
|---|---|---|
| 40,000/s | 0 to 11,648/s | all |
| 60,000/s | 0 | all |
| 100,000/s | 14,355 to 25,936/s | 66,871 to 100,703/s |
| 160,000/s | 0 to 2,911/s | 32,123 to 36,585/s |

The rate still falls far beyond saturation, probably because the refused calls use the same thread.
