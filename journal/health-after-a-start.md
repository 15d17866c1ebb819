# Health after a start

## Problem

A replica that restarted on an old copy of its disk was `healthy` after 0.4 s, because it compared its objects with the checkpoint on that same disk.
An operator who then wiped another replica destroyed the last copy of 75 accepted deposits. Health also ignored the history.

The simulation had missed this because it knew more than an operator: it counted a replica as faulty until a checkpoint after the *true* time of the loss.

## Options for proving that a checkpoint is from after a start

Only the last was built. The others were rejected by argument, so they have no measurements.

| Option | Verdict |
|---|---|
| Compare the checkpoint's block time with the start time | It trusts the system clock, or a bound on the error of the block clock |
| Ask 2f peers for their heights, as agreement's restart rule does | The answers can come from f liars and f correct replicas that lag. A voter may also have applied 64 blocks fewer than are final. Waiting for the highest answer lets one liar prevent health |
| Wait for a block that the replica proposes itself | A demoted replica never leads, and ten idle replicas take 32 s to rotate |
| Send a nonce in heartbeats until a final block has it | Chosen. It needs no assumption on clocks or on which peers answer |

The nonces follow the payload's last field without a count, so released agreement logs decode unchanged, and a block without nonces costs no byte. They are unsigned
and change no state. A block has at most n, and a correct proposer includes them at most every 200 ms.

## One replica's completeness is not enough

The restarted replica may have been the substitute of a lagging maintainer, and it does not fetch those copies again. That maintainer can be complete by its
own older checkpoint. So status requires every healthy replica to be complete after the start of every recovered one. To keep a liar from raising
that bound, a start counts only once f + 1 replicas are complete after it.

A worker that leaves and a damaged object invalidate claims as a start does, so they generate a new nonce too.

## Cost

A replica is complete in the stable checkpoint *before* the present one, since the present one can become stable without its vote. So health follows a start by two
stable checkpoints, which is 1 to 2 s at the default interval. `selex replace` is refused for that long after all replicas start. Serving does not wait.

## A wrong guess

The oracle first required every version of the reported checkpoint, or a later one, and failed without any disk loss. A worker skips a version that a later stable
checkpoint replaces. That is safe, because the successor has f + 1 claims from after the start, so the oracle now checks the versions that are still current.
