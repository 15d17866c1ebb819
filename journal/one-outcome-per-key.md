# One outcome per idempotency key

**Problem.** An outside check found keys with two outcomes. A deposit that was rejected because its portfolio was absent applied when
it was repeated. A key in quotes and the same key without them made two deposits. `250.5` conflicted with `250.50`. Reading the code
gave more of the kind, and tests confirmed them: aborts and lost objects bypassed the key table, so a repeat of an applied call
could be reported as rejected, and an ordinary operation did not see the key of a shared write. A shared table of more than 4 KiB
also retained no failures.

**Failures that the order decides.** Only executors can read a key table.

1. *Retain them in the client's record.* Every coordinator would hold and encode them, and the order still could not tell that the
   key has an earlier result.
2. *Let the service see absent objects.* That changes every service, and covers neither quotas nor conflicts of identifiers.
3. *Execute the request on its key tables only,* with the failure in the task. Chosen. Aborts and lost objects use the same
   function, `abort_request`. Nothing in the order depends on which objects the tables are, so they can move.

A request without a key pays one branch in the order and one byte in its task.

An abort or a lost input whose table is full is not retained. Answering "quota exceeded" there was the first plan, but a replay
learns only from the result that it must not execute the request.

**Shared writes.** Other operations now read the client's shared table, which every worker has. The reverse was rejected: every worker
would fetch a table of up to 8 MiB for a price update, and one slow or lost table would stop all requests that read the prices. So a
key that is reused for a shared write after another kind of operation is not detected. Each of the two calls still has one outcome.

The limit on failures protects the workers' memory from clients that may not write shared objects. It now applies only to a table
without a success, and refuses the key instead of giving a rejection that it does not retain.

**Equal requests.** Normalizing decimals in the client's encoding fails twice: the scale states an amount's unit, and the payload of a
repeat would differ from the one whose digest an older release retained. So the service supplies a canonical form, which is only
compared. A fingerprint also matches the payload as sent, for older evidence.

**Equal keys.** Removing the quotes changes the key's digest, so a quoted key that is repeated across the upgrade would apply twice.
A second key in each request would add 33 bytes to requests and tasks in memory, also without keys. A probe by the gateway would double
its calls. Tables use only 13 of a key's 32 bytes, so a quoted key carries its former digest in the unused ones. That costs quoted keys
a read of one more table.

**Reads.** 200 keyed reads created more tables than a client's quota of 4 objects. Ignoring all keys of reads would drop a documented
behavior, and refusing them would break clients without a quota whose HTTP library sends a key with every request. A table that a
read creates is now charged, and a read past the quota is served without its key. A write's table is never charged: its outcome must
be retained, and a client has at most 264.
