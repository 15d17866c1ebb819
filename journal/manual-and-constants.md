# A shorter manual, and shared timeouts

## The manual

It had 49,700 words, and the goal was 32,000 with the new features. Most of the excess was tuning rules in table cells, which a newcomer could not follow and which each change outdated.
The pages now explain each mechanism and the limits that a user meets. Commit 84054309 has the long version.

| Content | Now in |
|---|---|
| File layouts | The documentation of `selex-store` and `selex-operations` |
| The arguments for aborts and losses | `abort_vote.rs`, `ordered_losses.rs`, `loss_votes.rs` and `interruptions.rs` |
| The tests by promise and by failure | `crates/selex-sim/README.md` |
| The crates and components | `CONTRIBUTING.md` |
| The report's fields | `selex-bench/src/report/mod.rs` |
| Tuning values, and the list of all metrics | Only at their constants, and in `/metrics` |

A model that had not seen the code then deployed, called and repaired a cluster from the manual. Every procedure worked, except that the upgrade from 0.4 lacked two steps. It fixed those, and six messages of the program.

## Timeouts

About 80 private constants had the purpose, and mostly the value, of one of eight shared ones, which are now in `selex_types::timing`. That removed no control loop. A limit on a sender was up to five durations, such as a cost per byte, and is now one `RateLimit`.
The rebuilt client, `SourceWindow` and the shared estimator in admission did replace controllers.

| `Duration` constants | Release 0.4 | Now |
|---|---|---|
| In the product's source | 313 | 157 |
| With the simulator, tests and examples | 378 | 234 |

**A mistake.** Rounding the history's inventories from 250 to 200 ms shifted the simulator's random delays, and two scenarios' preconditions failed. The interval is back, and those preconditions still depend on the seed.
