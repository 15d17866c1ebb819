# archives-2: a deposit that release 0.3 had aborted applied after the upgrade

**Found by** a model tester of the operator's tools. It is [K33](K33-abort-forgotten.md) across the upgrade.

**Symptom.** `selex abort` of 0.3 ended a deposit while one replica was down, and the cluster stopped before a stable checkpoint covered it. With another replica wiped, those two applied it, and the others exited at every start.

**Cause.** That abort existed only in the crash logs of three replicas. The administrator's command was in the order, but only relaxed the quorum.

**Fix.** An abort command of an earlier revision counts as such a crash record on every replica. So each one reproduces its fingerprint, as in [archives-1](archives-1-upgrade-aborted-an-accepted-request.md), or votes.

**Test.** `request_that_an_earlier_release_was_told_to_abort_is_executed_only_with_a_fingerprint` fails without the fix. The tester's script passes in seven variants, including its control.

**Cost.** If the request returned despite that command, and 2f + 1 replicas lack its fingerprint at the upgrade, it is aborted. That is the documented risk of `selex abort --force`, which that command equals.
