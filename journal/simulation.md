# The seeded simulation

## Problem and design

The protocol's bugs need rare orders of events, and a run of real processes takes seconds and does not repeat. So
`selex-sim` runs the production coordinator and worker in one thread, on a simulated clock, network and disks.

- **Agreement is a model.** It has its own seeded tests, and its signatures would cost more than everything else. The cost
  of this choice: the simulation cannot find a bug in the drivers, or between the real agreement and the coordinator.
- **The oracle sees outputs before Byzantine wrappers change them,** so a faulty replica's own state machines are checked too.
- **The serial model executes the tasks that replicas issue,** and checks their inputs and their order against the final
  blocks. Deriving sequence numbers itself would have been a second copy of the session rules.
- **Durability is checked with slack:** correct holders plus faulty replicas must exceed f. A check for one correct holder
  would notice an early deletion only after f further faults.
- **Each run draws its own mix of fault classes,** so that constant partitions do not hide the rest.
- Signatures are real. Curve arithmetic is about a third of a run's CPU time. A run took about 0.4 s.

## Runs

With overflow checks and debug assertions, on 12 threads of a shared machine. f = 1 + seed % 3.

| Commit | Seeds | Requests | Simulated time | Failures |
|---|---|---|---|---|
| 1af46c3 | 0 to 9,999 | 4,496,284 | 62 hours | 0 |
| b50b276 | 10,000 to 10,349 | 162,101 | 1.7 hours | 0 |

Each of the six fuzz targets ran for 20 s without a sanitizer (0.7 to 2.4 million inputs), and found nothing.

## Bugs found

None gave a wrong answer or lost data.

| Found by | Bug | Fix |
|---|---|---|
| 45 of the first 200 seeds | A crash between a checkpoint and its deletions leaked superseded versions | Prune a bucket again when its repair starts |
| 2 of those seeds | Votes for false heights displaced all later votes of their sender, so it was never restored | Keep votes in order of arrival |
| 4 of 641 seeds | After a replacement, a lagging replica rejected the stable certificate for the old key's vote, and checkpoints stopped for good | Verify under the checkpoint's own membership, which f + 1 present members vouch for |
| Scenario: f + 1 down, one returns | Three silent peers took turns at a transfer forever | Spread downloads, and ask peers that timed out last |
| Scenario: throttled sync | A transfer restarted each second and dropped late chunks | Late chunks count; restart only when f + 1 peers lack the checkpoint, or after 10 s |
| Scenario: overloaded object | One request past its client's blocked lane put other clients behind the whole lane | Bound each step of the pool's virtual time |
| 1 of 841 seeds | Under loss the receipt timeout rose to 5 s and stayed, and each lost receipt of a chain cost one timeout | Query after 500 ms at most; let the average fall quickly after an outage |
| Reading | Faulty reporters could fill every block's limit of reports | Two reports per reporter. `report_limits.rs` fails without it |

## Errors in the checks themselves

- A vote in the same tick as a scrubber's deletion was called a false claim, before the coordinator could know of it.
- The final check of disk use began before a demotion for a fault that had just ended, and timed out during its backoff.
  It now waits for one more checkpoint first.
- Undetected damage on a replica that was stopped on purpose counted as an unfinished repair.
- Two new scenarios were wrong. One expected no escalation from receipts at the edge of the timeout; it now checks that
  certification was slow and that no one was demoted. The other sent a burst that the simulated network reordered, which one
  connection cannot do.

The first two were confirmed by running the failing seed again at its commit, with the change.

## Second review of those corrections

By a model that had written neither the simulation nor the corrections. Each correction had a valid reason, but four of the
five were weaker than that reason required.

| Correction | As strict as the original? | Now |
|---|---|---|
| Vote in the tick of a scrubber's deletion | No. The deletion exempted all of the node's claims, also of intact objects, before the worker had reported anything | It exempts only the deleted version |
| One more checkpoint before the final checks | No. The final conditions were the same, but the two new waits added up to 60 s to the 300 s for restoration | All three waits share the 300 s. The checkpoint itself is needed, and gives pruning that much longer |
| Damage on a stopped replica | No. It exempted every Byzantine replica, also running ones | It exempts only stopped ones |
| Receipts at the edge of the timeout | No. It passed with a planted bug that lets the slowest replica set the timeout (184 ms against a limit of 200 ms) | A second test sends independent reads, expects no escalation as the original did, and then a wait of 80 to 110 ms. It measures 93 ms, and 183 ms with the bug |
| The burst that was reordered | Yes, as far as can be told. It fails when the bound on the pool's virtual time is removed | Unchanged |

The first versions of the two scenarios were never committed, so they were judged by their description and by planted bugs.
With the narrower checks, seeds 0 to 1,499 passed (677,567 requests).

## Decoders outside the simulation

Agreement, the stores and the transport each have a `fuzzing` module with the properties of their decoders, which both a
seeded property test and a fuzz target call. The store's and the log's inputs also get a valid checksum, since otherwise
almost none would reach a decoder. Each new target ran for 100 s with debug assertions, no sanitizer and a limit of 64 MB per
allocation, and found nothing: `agreement` 15.8 million inputs, `framing` 1.5 million, `store` 200,000, `margin_csv` 11,852.

## 100,000 seeds for release 0.3

On `98a3480`, 3 of 100,000 seeds failed, and none of 400 with the production agreement. In each failure, a new member reported health without the certificate of
epoch 1. By the logs of one run and the code, two replacements had followed each other before a checkpoint. A replica fetched only the epochs at most f before
one that it had, so with f = 1 it stopped at the epoch without a certificate. An archiver that was away for that long needs the earlier ones.

Such an epoch no longer counts toward the distance. After forced replacements, the earlier certificate may really be unverifiable. A peer whose certificate fails
therefore counts as lacking it, or the new member would never become healthy. That second rule has no test of its own.

The three seeds are now a test. On `f96c14d`, the 100,000 seeds from 3,000,000 pass. On that commit, the power-loss schedule of
[the independent check](independent-check.md) also ran again: 7 cuts of all ten machines, 27,666 recorded and 104,128 benchmark requests, and no violation.
