# repeats-1: a repeated keyed read was stale

**Found by** a model tester of keyed repeats, as a regression of the fix of [K19](K19-keyed-retries-in-an-overload.md).

**Symptom.** A keyed `get_positions` timed out, a trade was accepted, and the read's repeat returned the positions from before it.

**Cause.** The client reused every keyed request. The cluster ignores the keys of some reads, so their calls have no common outcome.

**Fix.** Only `Identity::prepare_write` reuses a request. The gateway and Python call it for operations that they know to be writes.

**Test.** `request_that_may_be_a_read_is_never_reused`.

**Cost.** Other Rust calls, and those of other services, are new requests by default. A Rust program can send its prepared request again.
