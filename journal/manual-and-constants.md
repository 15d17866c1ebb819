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

## From 193 constants to 170

The count is of lines with `const NAME: Duration` in `crates/*/src`, which includes the simulator and unit tests. Release 0.4 had 344, and the goal was half of that.

| Change | Removed |
|---|---|
| The dashboard had its own detector of pauses, beside the server's. It now uses that one, and awaits a status until the next sample is due | 3 |
| Values that follow from others: a block's backdating and the longest gap between blocks in the monitor, the client's time lead, the grace for leases after a start, the longest hedge delay of downloads, and the poll for a delayed exit | 6 |
| One decision that several constants stated: a search's timeout, the probes of a starting replica, a timeout that never passes, and the simulator's limit for liveness | 5 |
| Private constants with the purpose of a shared one | 9 |

Only the first row removes a mechanism. Six values changed: the dashboard's query timeout (0.8 to 1 s) and time to reconnect (1.5 to 2 s), the longest hedge delay of downloads (4 to 5 s),
their retry delay (50 to 100 ms), the load generator's check for a stop (20 to 100 ms), and the poll for a delayed exit (1 to 10 ms). None is in the protocol, so every simulation has the schedule that it had.

The other estimators stay, because they do not estimate a link's round trip:

| Type | Estimates | Why `RoundTripEstimator`, a minimum, does not fit |
|---|---|---|
| `PeerRanking`, which the downloads' `Hedger` and the workers share | The upper range of a source's response time, with its disk and the transfer | A hedge at the minimum would duplicate most requests |
| `RecentDurations` in the agreement | The second longest of six log writes or rounds of votes | A view timeout must cover the slow ones |

`SentRequests` has no estimator. Its timeouts come from `PeerRanking`.
