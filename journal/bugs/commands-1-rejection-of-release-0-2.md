# commands-1: a keyed call that release 0.2 rejected applies after the upgrade

**Found by** a model tester, as an untried lead.

**Symptom.** Release 0.2 rejected a keyed deposit for an absent portfolio. After the upgrade and `open_portfolio`, its repeat applied, once.

**Cause.** That release [stored nothing](../one-outcome-per-key.md) for such a key. The repeat also applies under 0.2 itself, and after an upgrade to 0.3. A rejection by 0.3 is repeated, before and after the upgrade.

**No fix is possible.** The state after such a rejection equals that without the call, so no deterministic rule tells a repeat from a first call. Only the history has the call.
Neither executors nor the migration can consult it, since replicas retain different ranges of it, and their states would then differ.

**Test.** `test_rejection_for_an_absent_portfolio_is_repeated` is expected to fail with release 0.2, and passes with 0.3. It needs their programs, so it runs only on request.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
