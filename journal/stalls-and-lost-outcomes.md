# Stalls and lost objects must not change an accepted outcome

**Problem.** Three faults came from outcomes that no execution gives.

- The watchdog recorded 10 s in one execution as a crash. In the simulation, one liar and two stalled substitutes turned an accepted
  write into `Aborted`. With one replica down, two stalled replicas refused the request for good, and checkpoints stopped.
- When an accepted request's input was lost before a checkpoint covered the request, its second execution gave `ObjectLost`. The
  fingerprints noticed that and ended every replica, at every start. Without a fingerprint, the accepted result was contradicted.
- Each replica repeated every `Missing` statement as its own, so one liar kept the links between correct replicas busy.

## Hangs

1. *Count only CPU time.* A deadlock uses none, and would hold its thread for ever. So elapsed time has a limit too.
2. *Abort on n statements of a timeout, and retry meanwhile.* Unsafe: a replica states its timeout, its retry returns, and its reply
   and f liars' are accepted while the others abort.
3. *Make the statement a promise not to retry.* Safe, but f + 1 stalls stop the request whenever f replicas are down.
4. *Order the statements as leases.* Safe and live, but it adds signed reports, replicated state and a path from the tracker to admission.
5. *Two steps.* A timeout is stated without a promise. After n of those, a replica whose retry has ended makes the promise, on disk.
   n promises abort. Chosen.

A stall on all replicas after a restart would still abort a request that was accepted before it. So a timeout of elapsed time
counts only if the request was ordered after the process started, and each later attempt timed out too.

The administrator's command does not set the outcome. After a restart the request is executed before the command is applied, and
could return. The command triggers the same durable promise, and lowers the threshold to 2f + 1. It needs no replicated state,
because no checkpoint covers the command without the request's outcome.

What remains: a retry that returns just as the others promise leaves one result and n - 1 promises, which needs the command. The records are
per worker; [the later review](protocol-review.md#a-third-reading) has the rule for several workers.

## Lost inputs

Fingerprints cannot tell whether a request was accepted: they are written 20 ms later and never synced. Syncing them before the
reply would put a disk write on every request's path. A replica instead takes each request from before its start as possibly accepted.

One boundary per lost object would need no message per request, but replicas that restart at different times compute different
boundaries. So all replicas state, per request, whether they may have had a result. Only requests that were ordered after all of
them lacked the input skip that.

Leaving the request without an outcome would stop checkpoints, and then admission. It gets the marker `OutcomeLost`, which clients
report as an unknown outcome. Keeping the old bytes of its other objects would silently undo half of an accepted transfer, so they are lost too.
The price is that a request that was in flight during a restart can lose objects although nobody accepted it. A restore executes it and gets them back.

Losses were first kept by object and digest, because a failed write keeps the digest. The test under load found a contradiction: a lost
version had the digest of a later one that still existed, so one replica executed a request that another rejected. They are now kept by version.

## Missing

A replica now asks, in batches, and is answered alone. It starts its own search only for a version that its workers or f + 1 replicas
need. With one liar among ten replicas, the observed link between two correct ones carries 0 such messages in 5 s.
