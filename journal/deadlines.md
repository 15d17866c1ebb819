# Deadlines

## Problem

In release 0.1 a signed request was valid forever. A price update that timed out in an outage overwrote a later one when a
paused replica resumed, and a write that was refused as unauthorized could be ordered after the key's registration. Session
identifiers came from the client's wall clock: one request from a clock that was hours ahead raised the client's floor, and
locked the firm out for good.

## Choices

**Format.** Stored requests must keep their bytes and digests. The new fields follow a tag, 255, at the position of the
command's tag. The digest of a new request excludes the deadline, the acknowledgement and the signature, so all attempts share
one identity. A pooled request therefore vouches for a block's signature only if it is the same attempt. Since an attempt can
carry a newer acknowledgement, the separate `Acknowledge` command is no longer sent.

**Poisoned floors.** A migration could lower them, but it would need a rule for the sessions above the new floor, and a
position in the order. New identifiers are 2^52 plus the time instead, which is above every old floor and still exact in JSON.

**A final `Unauthorized`.** Ordering the refusal needs state for unregistered clients, which anyone could grow. Recording the
time of a registration makes a correct request fail for good when the client's time estimate is a millisecond early. The client
waits for the attempt to expire instead, and signs 2 s attempts until the key has been accepted once.

**Attempt lifetime.** With 60 s, a dropped call leaves a minute of work. With 2 s, the pool's limit of an eighth of the lifetime
refuses callers without a timeout after a stall of half a second. 10 s was chosen from that arithmetic, not by a search.

**Sending again after `Expired`** signs a new attempt. A sticky error would make the word "never" simpler, but would break the
promise that a repeated request is accepted eventually.

## What the real client showed in the simulation

The simulation's model of a client polled at fixed times. With the real state machine, a request whose submission and whose
`Expired` were both lost waited 5.4 s after the network had healed, because the client took it for queued behind slow ones. An
expired attempt is now never taken for queued. The first version asked for the proof of expiry every 100 ms, and missed a
timeout of 400 ms for 10 of 16 seeds; it asks every 40 ms, and pools are scanned every 20 ms.
