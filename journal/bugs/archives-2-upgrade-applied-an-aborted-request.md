# archives-2: a deposit that release 0.3 had aborted applied after the upgrade

**Found by** a model tester of the operator's tools. It is [K33](K33-abort-forgotten.md) across the upgrade.

**Symptom.** `selex abort` of 0.3 ended a deposit while one replica was down, and the cluster stopped before a stable checkpoint covered it. With another replica wiped, those two applied it, and the others exited at every start.

**Cause.** That abort existed only in the crash logs of three replicas. The administrator's command was in the order, but only relaxed the quorum.

**Fix.** After an abort command of an earlier revision, a replica without a fingerprint waits 10 s before it executes the request. That time starts once its start is ordered and the inputs are certified.
Meanwhile, replicas with a crash record and a fingerprint reproduce the abort, as in [archives-1](archives-1-upgrade-aborted-an-accepted-request.md), and f + 1 of their receipts certify it.

**A failed attempt** made the command count as a crash record on every replica. It aborted accepted requests: [retirement-1](retirement-1-ineffective-abort-command.md).

**Test.** `request_that_an_earlier_release_was_told_to_abort_waits_for_receipts_without_a_vote` fails without the fix. The tester's script passes in seven variants, including its control.

**Cost.** Such a request can wait 10 s after the upgrade.

**What remains.** If at most f replicas reproduce the abort in that time, the request still applies. Replicas cannot tell that from retirement-1 with f liars, in which it must apply.
`request_that_an_earlier_release_may_have_aborted_is_never_executed` is expected to fail.
