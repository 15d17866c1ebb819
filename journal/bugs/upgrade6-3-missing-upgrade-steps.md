# upgrade6-3: the manual lacked steps of the upgrade from release 0.5

**Found by** a model tester of the upgrade.

| Symptom | Fix |
|---|---|
| After the activation, clients of 0.5 cannot read a null margin, although the manual allowed any order of upgrades | The steps say when clients must go first |
| The archivers' catch-up and their run after the activation were only in the changelog | The steps have both |
| A cluster that is restored from files of 0.5 needs its own activation | The restore's steps say so |
| After more than f replacements, an old backup needs a `cluster.toml` that `replace` has overwritten | Both runbooks say to keep a copy with each backup |
| Both builds printed version 0.5.0 | It is 0.6.0 |

A client of 0.5 that is refused a proof from before the activation prints its own wording for that refusal, which names another cause. No response changes that.
