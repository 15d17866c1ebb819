# commands-1: a keyed call that release 0.2 rejected applies after the upgrade

**Found by** a model tester, as an untried lead.

**Symptom.** Release 0.2 rejected a keyed deposit for an absent portfolio. After the upgrade and `open_portfolio`, its repeat applied, once.

**Cause.** That release [stored nothing](one-outcome-per-key.md) for such a key. The repeat also applies under 0.2 itself, and after an upgrade to 0.3. A rejection by 0.3 is repeated, before and after the upgrade.

**Not changed.** The upgrade loses nothing. Only the history has the call, and executors cannot consult it, since replicas retain different ranges of it. docs/clients.md states the case.
