# Independent check

Models that had written none of the product checked it as users, with the harness in `verification/` and `selex bench`. The newest
results are first. From [Release 0.1](#release-01) on, this file is about that release.

## Before release 0.3

No run found a wrong answer or lost data. One found a livelock of a single client, and a review found a wrong final failure. `010036a` fixes both. The model that
ran this check wrote those fixes. All runs used release builds on 10 cores of a shared machine, at load averages of up to 260, so they show no latency.

| Runs on `010036a` | Requests | Result |
|---|---|---|
| 25 of the recorder: every fault scenario, rollbacks, wipes, absences, wrong clocks, a restore, and three upgrades from each release | 236,918 without `migration.py` | Passed |
| Among them, 18 faults with `--hot-share 0.9`, during which one portfolio's table grew to 17 nodes | 43,988 | Passed |
| `faults.toml` at 560 requests/s, which is 80% of the saturated rate | 53,096 | Passed |
| The same at 1,000/s; and at 1,240/s with embedded workers and timeouts of 3 s | 94,580; 113,283 | Passed |
| The same with short requests at 2,000/s, 80% of them on one portfolio | 184,725 | **68,746 were still open** at the limit of 300 s after the traffic |
| That run again, with the same seed and limits and less other load | 188,054 | Passed, 210 s after the traffic |

### One client's livelock

After the faults of the run with a hot portfolio, an idle cluster answered its owner less than once a second, with 126,000 calls open. Other clients were served.
The client had retried in random order, so replies to later requests filled its quota, and it could not acknowledge them. Only a session's oldest request is exempt, and that waited
30 s in the queue of retries.

The client now sends such a session's requests in order, two for each that ends. A unit test with 1,000 calls and a quota of 100 replies leaves 860 open after 10 s without that, and none with it.
A first version ordered only retries. It finished 215 s after the traffic, but served the client little until the traffic ended, probably because new requests took the freed quota. Ordering the whole retry queue
by age was not tried, since one identity would starve the others.

Recovery still starts slowly, because the free quota is small at first. In the failed run it took 70 s to exceed 100 requests/s. That cluster also had too little CPU time: it accepted 460/s before any fault.

### Requests that leave an evicted session

The replicas' rule is sound: a retained or acknowledged number is always below `first_unused`. In a run with one liar of four, 1,200 new sessions evicted 20. Their 20 executed deposits
stayed unknown, and their 20 unsent ones took effect once, each sent three times. But a saved attempt that another process restored got a final failure, although its command
could have taken effect in a new session. Its outcome is now unknown.

### Planted bugs

| Part | Bug | Caught by |
|---|---|---|
| The two halves | Blocks of the replaced state are tracked after a state sync | 14 of the 60 random runs |
| | Later blocks are not applied again after it | 2 scenarios |
| | Requests that finished before it are reported after it | Only a new test |
| | A block is acknowledged before the tracking half has it | Only a new test |
| Outdated copies | A standby does not ask for stored pages to be verified | 16 scenarios |
| | A full disk deletes claimed versions | 1 scenario |
| | The real disk ignores the request to verify | Only a new test |

The tests with real processes were not run against these bugs. The simulation does not use the code of the fourth and the last.

One run of `upgrade.py` failed from a gap in the model, once the traffic amended trades of the earlier release. The documents treat those as imported, and now the model does too.

Not checked: separate machines, power losses, large states, tables of more than two levels, and the end of retention.

## Power losses after the speed work

No run found a wrong answer or lost data, and no process exited. Ten machines with four cores ran two clusters of `86f7516` side by side. One served the recorder at 150 requests/s.
The other served `selex bench` at 700 requests/s, with 2,500 portfolios of 150 KB. Eight replicas had two separate workers, and nine coordinators had a thread for each half.

| Schedule of 145 s | Recorder | `selex bench`, all checked | Violations |
|---|---|---|---|
| 7 power losses of all. Two while three replicas were down, the second followed by wipes of three others; one during their refill; one with three liars, who then stayed down; one with disks at 15 MiB/s | 28,148 | 103,936 | 0 |
| 8 power losses of all. One after three replicas were partitioned for 20 s, followed by wipes of three others; two during their refill; three while three wiped replicas were down for 70 s, one of them with disks at 8 MiB/s | 27,749 | 104,128 | 0 |

After three absences and three other wipes, 7% of the buckets should have recent changes only on standbys. The longest waits in `selex bench` were 12 s.
As a control, a run with `fsync` and `fdatasync` disabled lost its stores' format files in the first power loss, and no replica started again. So unsynced writes were dropped.

Not checked: torn writes, lost directory entries, overload, and a power loss during or just after `selex load`. These disks may keep data whose writeback has finished without a sync, so a missing sync after
an incremental writeback could go unseen.

## After the speed work that followed release 0.2

No run found a wrong answer or lost data. [One run timed out](#findings-after-the-speed-work). All used release builds on 18 cores of a
shared machine, at load averages of 35 to 220, so they show no latency.

| Promise | Check |
|---|---|
| An accepted result is never contradicted or lost | Repeats get the first outcome, and all portfolios are read back after the faults |
| Results match one serial execution, and reads follow accepted writes | The recorder's model and `selex bench`'s checker, with the real-time order |
| A request or an idempotency key takes effect at most once | Each write in the archive belongs to one call |
| No request is ordered after its deadline, and an expiry is final | Abandoned calls, against the archive |
| After a report of health, any f replicas may lose their disks | `recovery.py` |
| The archive has no gap, and a change feed has each change once | Both are compared with the model after the faults |
| An earlier release's data opens whole, and a backup restores | `migration.py`, `upgrade.py` and `restore.py` |
| A repeated request is answered | No call is open at the end |

The recorder gained separate workers, stalls of single workers, overload, liars and absences during recoveries, and `upgrade.py`. Its writes mostly cost
too little for speculation, so `selex bench` covered that, with requests of 0.4 to 1.5 ms.

| Commit | Recorder's runs | Their requests, without `migration.py` | `selex bench`: runs; checked replies; speculations; backups on siblings | Failed runs |
|---|---|---|---|---|
| `9ff72a9` | 49, seeds 41 to 48 | 467,408 in those that passed | 4; 503,207; 484,799; 12,791 | 1 timeout |
| `54bea19` | 29, seeds 51 to 55 | 233,925 | 3; 122,791; 224,450; 5,749 | 0 |
| `29e9340`, which builds the same binary | 9, seed 61 | 74,527 | 1; 36,787; 79,144; 3,738 | 0 |

The first two rows have every fault scenario of `run.py`, both upgrades, a restore, moving rollbacks, wipes and replacements, and wrong clocks. They mix four, seven and ten
replicas, up to three separate workers, and one or several coordinator threads, but not in every combination. Absences, and clusters with no or one standby, ran only on `9ff72a9`.
The benchmarks had random faults, or repeated kills of all with a phase of three liars. Two on `9ff72a9` were overloaded throughout. One of them had 152,000
requests waiting, and answered the slowest after 404 s.

### Findings after the speed work

**An upgrade from release 0.2 timed out at 500 requests/s and a load average of about 200** (seed 46). After the wipes, health and the last repeats must arrive within 40 s,
and the log did not show which was late. All 26,180 calls passed the checks. The median wait through the gateway reached 39 s, against 5 s through Python, and
the cluster ordered 12,854 repeats of keys. So this is probably the [overload from retries](#findings-after-release-02) again. The run was repeated once, with the same
seed and limits and less other load, and passed. That does not prove the cause. The script now prints when health returns.

**A flooding client delays others more than the simulation suggests.** With four replicas, embedded workers, sleeping executions and 3,000 outstanding wide reads, the
others' median rose from 6 ms to between 80 and 160 ms, in two runs. The simulation's test allows twice the p99. A heavy client's window includes three ordering delays,
which were 18 ms each, and a block interval of up to 40 ms, which would explain the figure. No promise covers this. It was neither changed nor compared with release 0.2.

**The first two runs of `upgrade.py` failed from its own assumptions.** Release 0.2 applies no price band to trades, and a call from before the upgrade must be repeated in its
original notation. The script now avoids both.

Not checked: separate machines, power losses, large states, and requests that crash or hang the service. Kills do not drop unsynced writes, so these runs do not show
that the chunked writes are synced.

## After release 0.2

One violation was found and fixed: an upgrade from release 0.1 could execute a keyed request twice. All runs were on one shared
32-core machine with debug builds, at load averages of up to 190, so they show no latency. Kills do not drop unsynced writes.

### The model

The new margin rules were modeled from `docs/margin.md` and `docs/clients.md`. `ledger.py` checks the book's balance apart from those rules, since the
model and the service could agree on one that creates money. The first runs had three kinds of difference:

| Difference | Decision |
|---|---|
| A firm releases a filled reservation of the clearing house. The documents said both `unchanged` and an error | Neither changes the book. The document now says `unchanged`, as the service does |
| A keyed request was rejected although the cause was gone | Its first attempt had timed out. The archive does not link a repeated rejection to the first, so the checker requires that the model rejects it at an equal, unanswered record after the call was sent |
| Imbalances in corrections of two booked trades | The ledger had the counterparty's sign wrong |

### Runs

`recovery.py` injects each fault when status first shows that the previous one is repaired. Against release 0.2 it ran with that release's model and Python package.

| Faults on `1ece356` | Result |
|---|---|
| Ten replicas, `rollback wipe --rounds 4` | A portfolio is lost |
| Four replicas, `rollback wipe_in_outage --rounds 4`, three seeds | Each time, the cluster is not healthy again after the second wipe, and over 10,000 requests are unanswered |
| Four replicas, `clocks_ahead clocks_correct` | A gap in the archive, and keys with two outcomes |
| Four replicas, `rollback wipe --rounds 4`; four faults at 100 requests/s with a slow repair | No violation, once each. So the test suite has the two rows above instead |

| Commit | Runs | Requests | Violations |
|---|---|---|---|
| `cbfe154` | 8 of `recovery.py`, seeds 1 to 5 | 106,382 | 0 |
| `81a22f3` | [The full check](../verification/README.md#the-full-check), seed 11 | over 310,000 | 1, in `migration.py`. Two runs were checked only in part, see below |
| `70fa807` | The full check, seed 12 | over 250,000 | 0 |
| `70fa807` | `migration.py`, seeds 21 to 32 | | 6 of 12 runs |
| `324c472` with the fix | The same | | 0 |
| `324c472` with the fix | `recovery.py` with eight mixed faults, four and ten replicas, seed 14 | 22,433 | 0 |

### Findings after release 0.2

**A key had two outcomes across an upgrade from release 0.1.** That release's requests have no deadline, and replicas reported them as expired as soon as they were
ready. A replica is ready once it has applied a block of the last 2 s, so after a quick upgrade it answered before it had applied the last old blocks. Those
blocks then applied withdrawals that the gateway had sent again as new requests. `1ece356` has the fault too, in 4 of 6 runs. Such a request now expires only after a
block with a start nonce or a newer request, which no old block can follow. Waiting for a newer request alone would never end in an idle cluster.

**Retries through the gateway sustained an overload.** At a load average of 190, two runs with ten replicas had median waits of 16 to 68 s through HTTP, and a longest one of 194 s.
Python's medians stayed below 10 s. An HTTP retry is a new request with a timeout of at most 4 s, and each cluster ordered over 26,000 repeats of keys. The recorder
was short of CPU time too, so the cause is not isolated. Both runs were stopped during a check that was quadratic in the retried rejections. Their saved replies and archives
then passed, but their change feeds, status samples and process failures were not checked. Both schedules passed whole with seed 12.

Not checked: separate machines or workers, power losses, a history of hundreds of megabytes, liars during `recovery.py`, and an upgrade from release 0.2 under load.

## After release 0.1

No run found a wrong answer or lost data within f faults. Two findings beyond that are [below](#findings-after-release-01).

| Promise | Check, besides those of release 0.1 |
|---|---|
| No request is ordered after its deadline, and an expiry is final | A tenth of the recorder's requests, and whole phases of `selex bench`, are abandoned. The archive shows which took effect, and when |
| An idempotency key takes effect once | Repeats through another interface, across kills of the gateway and the cluster |
| The archive has no gap | An archiver runs through every fault. Each sequence number must be there, and each write must belong to one call |
| Recovery to any request | `restore.py` restores a backup and half of the later archive, and continues the record |
| Logic versions | Each local schedule sets version 2 under load, and the model follows at that sequence number |
| Migration from 0.1 | `migration.py` |
| The change feed has each change once | It must equal the writes that the model applies, with their margins |
| The status is true | `selex status` runs twice a second, and is compared with the gaps between accepted requests |
| The margin rules | Every reply equals that of a model that was written from `docs/margin.md` |

### Separate machines

Ten machines with three cores ran two clusters side by side, so both had the same faults. One served `selex bench`, and the
other the recorder at 150 requests/s. Four replicas had two separate workers. An eleventh machine ran the clients and both archivers.

| Commit | Schedule | `selex bench`: sent, replies checked, failed but took effect | Recorder | Violations |
|---|---|---|---|---|
| `02597bf` | 4 ms requests, 190 s: 5 power losses of all, three liars, three wipes, two kinds of partition, capped disks with packet loss, only seven returning, three clocks an hour wrong across restarts, all clocks stepped by 10 min | 279,095; 99,857; 2,256 | 35,945 | 0 |
| `02597bf` | 1 ms requests, 140 s: 4 power losses of all, one with disks at 4 MiB/s and followed by three wipes, one during a partition with three liars in overload | 270,094; 141,867; 11,370 | 28,220 | 0 |
| `4a4ac47` | 4 ms requests, 140 s: 3 power losses of all, one during three refills and one in overload with capped disks and three liars; a partition; the same kinds of clock steps. Only seven ran for the last 50 s | 153,207; 55,361; 793 | 27,320 | 0 |

Each had a phase at about four or more times the capacity. The 4 ms schedules were meant to run at 80% otherwise, but the second cluster took
enough CPU time to make that about 100% and 90%. `selex audit` verified the benchmark cluster's archive after each.

In the second, seven replicas served nothing for about 22 s after the power loss. They were executing 22,000 requests of 1 ms again,
since liars, a partition and overload had held back the stable checkpoint for 30 s. The third schedule had a similar
wait of about 20 s. Both are within the documented limit of 60 s.

### One machine

The machine was busy and the data on tmpfs, so these runs show neither latency nor the effect of syncs.

| Commit | Runs | Requests | Violations |
|---|---|---|---|
| `02597bf`, `efa5061` | 11 runs of `run.py`, `restore.py` and `migration.py` | 84,331 in `run.py` | 1 false one |
| `02597bf`, `efa5061` | 5 of `selex bench`: liars with kills of all correct replicas in overload, slow disks, random faults with separate workers, 40,000 short requests/s | 1,546,220 | 0 |
| `199d095` | 11 schedules, `restore.py`, and `migration.py` twice | 92,647, and 1,837 in the migrations | 2 false ones |
| `2de9052` | the same | 93,076, and 2,013 | 0 |
| `4a4ac47` | the same, and 2 of `selex bench` | 92,613, and 1,581; 565,185 | 0 |

**The false violations were errors of the new status check,** which called the true report of an outage false. It first asked for an
accepted request in each half second, which the last replies before a kill satisfied. It then asked for a promptly accepted one, which
missed a real outage of 1.1 s. It now looks for a gap of 0.25 s between acceptances. No second person has reviewed that change.

[planted-bugs.md](planted-bugs.md) has the bugs that were planted in checkpoints, hedging and speculation.

### Findings after release 0.1

| Finding | Result |
|---|---|
| Beyond f faults: all replicas were killed, and six lost their object stores. An accepted request after the stable checkpoint then failed with `ObjectLost` when it was executed again. All ten exited and blamed a change of logic, while the manual said that everything else goes on | The exit is right, since the result would be contradicted. The message now names the object and asks for a restore, and the manual says so. Confirmed by repeating the run. It has no test: the simulation's oracle rejects the contradiction first |
| **Not fixed:** one client that is offered 40,000 requests/s with timeouts of 1 s accepts none after about 3 s, until the load ends. It needs no fault, and the cluster is then nearly idle | The client's thread is saturated, mostly by signing, so calls probably expire in its own queue. It serves again at once afterwards. Seen in 5 of 5 runs on the busy machine, the last on `4a4ac47` |

### Review of changed tests

These were read, not run against planted bugs.

| Test | Verdict |
|---|---|
| `throughput_holds_while_a_replica_is_down_and_every_disk_is_slow` starts at the demotion | The same limits and duration. The time until the demotion is unbounded here |
| Three escalation tests without hedges | As strict: a hedge would hide the substitute that they test |
| `receipts_just_inside_the_timeout_do_not_raise_it` | **Less strict:** 120 ms for 110, and no assertion that nothing escalated |
| `receipts_just_inside_the_timeout_move_executions_and_demote_no_one` | It asserts the new reaction, but **no longer** that the timeout stays low under load |
| `timeout_adapts_to_a_slow_network`, the report flood | Equal: they follow changed constants, and still assert exact values or the same margin |
| The benchmark's `final_object_count` | **Less strict:** a range of 3,200 would hide unchecked portfolios |
| `ForceReplaceReplica` in the simulation, `--force` in the harness | As strict: the same replacements happen, and the refusal has its own test |
| Writes for reads in the large table and the reply quota; an administrator in the history flood; `assert_unauthorized` | As strict: they reach the same code under the new rules |
| The successor of `unauthorized_needs_a_strong_quorum` | It had lost the case of f + 1 refusals, which is a test again |
| The harness does not reuse the key of a shared write for an ordinary one | It follows the documented promise, which is weaker. It does not reuse it for another shared write either |

The simulation's seed 1483 with the real agreement, which once stalled a repair, passes. Other code makes it another run, so that does not show the cause.

### Not checked

- Torn writes within a 4 KiB block, lost directory entries, full disks, and a power loss of the clients' machine.
- States above 1 GB, more than about 2,000 requests/s on separate machines, and runs longer than 210 s.
- Replacement, backup, restore, migration and a change of the logic version on separate machines. A rolling upgrade between two builds.
- After a migration, a new write that is applied: the new margin rules decline the withdrawals of the sample portfolio.
- That a firm's feed omits other firms' data, since one firm owns the whole book. The expiry of keys and history after 24 hours.
- The margin rules that the model leaves out: netting, restricted roles, listings and the limits.
- Lies other than those of the product's fault switches, and clients that sign hostile requests. Only the simulation has those.

## Release 0.1

The last runs were
on commit `6d3526b`: **two schedules on separate machines and eleven on one, 548,412 requests, no violation.** No run found a
wrong answer or lost data. Two runs on an earlier commit failed: a control without syncs, and one with a second, unrecorded
client. Both are below.

### Promises

| Promise | Check |
|---|---|
| Results match one serial execution | Replay in sequence order in a Python model. Every field but `work_result` and error texts is compared |
| A read reflects every write accepted before it was sent | No request is ordered before one that was accepted before it was sent |
| A request takes effect once | Each sequence number belongs to exactly one recorded request |
| A result is never contradicted | A fifth of the Python and HTTP requests are repeated up to 3 s after acceptance |
| An `Idempotency-Key` survives a gateway crash | The same, while the gateway is killed and restarted |
| A result is never lost | The replay, and a final read of every portfolio's lots and collateral |
| A repeated request is eventually answered | Every request has an outcome within 30 s of the schedule's end, also with three replicas still faulty |
| A client needs f + 1 matching replies | Only indirectly: three replicas send the same wrong results |
| Any number of replicas may crash, pause, lose power or be cut off | The schedules do each to more than f at once, except that pauses on separate machines hit three |
| A backup has every request accepted before it, and restores to that state | `restore.py`: the restored cluster's replies continue the record up to the backup |
| An archive can be audited and executed again | `restore.py` runs `selex audit --backup` |
| A replacement delays a request by at most 1 s (a target) | The longest wait |

### Method

Ten replicas hold 3,000 imported portfolios, 200 of them with up to 900 lots, with no simulated cost. Open-loop traffic goes
through the Python package, the gateway and `selex call`. A third of it names four portfolios, and a quarter is transfers.
Before `6d3526b`, there were only those 200 portfolios, at 200 requests/s. The model follows `docs/margin.md`; its author also read the service's execution code.

The checker rejected five changes to a real record: an amount off by one, a removed write, a shifted time, a different
reply to a repetition, and a missing lot. `test_checker.py` has seven such cases.

### Results on `8e4936f`

The only change of code after `6d3526b` makes `selex replace` refuse another cluster's directory. Its author repeated the eight local
schedules with the unchanged harness, on seed 131 at 1,000 requests/s: 168,596 requests, with no violation and no panic.

### Results on `6d3526b`

A third model, which had written neither the product nor the earlier harness, reviewed the changes since `c6d8607`, added
`restore.py`, and made these runs. The binary and the Python package were built from that commit.

| Schedule | Seed | Requests/s | Requests | Checkpoints adopted | Longest wait |
|---|---|---|---|---|---|
| Separate machines, fixed, 215 s | 122 | 700 | 170,673 | 11 | 7.18 s, with an outage and capped disks |
| Separate machines, random, 190 s | 123 | 700 | 140,675 | 31 | 3.44 s, with outages |
| `crash_and_pause` | 111, 112 | 1,000 | 23,431 and 24,844 | 3 and 3 | 2.92 s and 0.52 s |
| `lie_in_each_way` | 111, 112 | 1,000 | 23,443 and 24,809 | 0 | 2.24 s and 0.44 s |
| `lose_disks` | 111 | 1,000 | 17,499 | 9 | 0.26 s |
| `replace_running_replicas` | 111 | 1,000 | 16,138 | 4 | 0.22 s |
| `replace_faulty_replicas` | 111 | 1,000 | 20,151 | 3 | 0.45 s |
| `kill_all_replicas` | 111 | 1,000 | 21,404 | 0 | 4.97 s, with the outages |
| `kill_all_and_lose_disks` | 111 | 1,000 | 18,161 | 3 | 4.78 s, with the outages |
| `inject_random_faults` | 111 | 1,000 | 23,256 | 12 | 3.25 s, with the outages |
| `restore.py`, before and after the restore | 111 | 1,000 | 17,941 and 5,987 | 1 | 0.77 s |

None had a violation or a panic. Without the restored cluster, the routes were Python (294,932), HTTP (238,808), `selex call`
(8,676) and `selex replace` (9). 107,380 requests were repeated after acceptance, and 68,895 retried. The audit verified 17,097
archived requests and executed 9,502 again. `selex-sim` passed 10,000 seeds from 7,100,000, with 4,502,395 requests.

These runs do not measure latency: the recorder is one Python thread near its limit. The first two schedules of seed 111 ran
while other work raised the machine's load average to 49, and waited over 1 s even before their first fault. Seed 112 was added
on the quiet machine to test that explanation.

The state was enlarged so that delta tables outlive a checkpoint. In a rehearsal's backup, all 64 base tables had merged rows
and 48 delta tables were not empty. The adopted checkpoints were not inspected.

**Separate machines** were 21 with two cores and one with four for the clients. Five replicas had an embedded worker, and five
had two workers on machines of their own. Caches of 2 MB forced reads from disk. The fixed schedule had three power losses of all
machines, others of three replicas and of one worker, a pause, three kinds of partition, three liars beside a power loss of three
correct replicas, a rollback, a wipe, packet loss with capped disks, clocks 0.7 s ahead on three replicas, and a replacement. It
ended with seven replicas. The random one had 7 power losses of all machines, 7 of four replicas, 10 wipes of three replicas and
8 periods of their lies. Only those three were demoted for wrong results or bytes.

In the fixed run, the operator's script deleted the spare machine's files without a sync, so a power loss brought back a replica of
the previous cluster. The new member therefore started 20 s late, empty and as one of exactly seven. `selex replace --output`
overwrote that directory's `cluster.toml`, although it belonged to another cluster. It now refuses such a directory.

Rehearsals on `2b979e1` had no violation either: 246,336 requests in the fixed schedule at 1,000/s, and over 170,000 on one machine.

#### Review of the changes since `c6d8607`

Reading found no nondeterminism, skipped check, reachable panic or lost durability.

| Finding | Result |
|---|---|
| The tables, their digests and the selector changed, but every format was still version 1. An older checkpoint store would have counted as damaged, an older archive as forged, and peers of both builds would have connected | Versions increased. `root_and_history_digest_change_only_with_the_state_version` ties the root to the version |
| `02a7df8` made `wrong_object_bytes_are_rejected` write instead of read | **As strict.** Its assertion is unchanged, and workers reject five wrong responses in it. It fails if they do not report them, and never finishes if they skip the digest check |
| The new selector could have made other scenarios vacuous | Executors were traced under both selectors, and differ in 33 of the 57 scenarios that select any. Most are random workloads, in which most requests still run on their maintainers. The scripted fault scenarios still reach their faulty replicas. `receipts_just_inside_the_timeout_demote_no_one_under_load` did not assert that, and now does |
| **Not fixed:** checkpoints stop while all disks are very slow | See below. It is older than these changes, and is now in `docs/guarantees.md` |

A replica keeps six unstable checkpoints, so it abandons one that its disk cannot hold within about 6 s. A simulation sent 240
writes in 60 s, with each sync taking up to the time below, and each other store operation up to a twentieth of it. The table has the
last request that a stable checkpoint covered by then, before and after `6d3526b` slowed down substitution, one seed each.

| Longest sync | No fault | Three withhold votes | Three claim no bucket |
|---|---|---|---|
| 1 s | 230, 230 | 231, 231 | 230, 222 |
| 2 s | 144, 170 | 214, 0 | 21, 5 |
| 3 s | 5, 87 | 0, 0 | 0, 0 |
| 4 s | 0, 0 | 0, 0 | 0, 0 |

So that commit helps without faults, and may cost checkpoints with them. On it, all 240 requests were answered in every case, and a
checkpoint covered them at most 9 s after the disks recovered. Under more load, the log would reach its limit and admission would stop.

### Results on `b50c048`

Another model, which had written neither the product nor the harness, added `external.py` and made these runs. The binary and
the Python package were both built from that commit.

#### Separate machines

Ten virtual machines with one core each ran the replicas, one more took the replacement, and one with two cores ran the
clients. A power loss kills the processes and drops their unsynced writes. Partitions were in the network, not the product's
switch. The gateway was killed every 25 s. The replicas' cores were 80 to 90% busy, their network tunnels included, and the
longest wait of a second without a fault was 0.1 to 0.4 s, so these runs do not measure latency.

| Schedule | Seed | Requests | Repeated after acceptance | Retried | Longest wait | Violations |
|---|---|---|---|---|---|---|
| Fixed, 300 s, embedded workers | 81 | 60,400 | 11,683 | 6,266 | 7.62 s, with a 5 s outage | 0 |
| Random, 210 s, two worker processes beside each coordinator | 83 | 42,064 | 8,252 | 10,800 | 5.04 s, with two outages in a row | 0 |

The routes were Python (52,455), HTTP (47,452), `selex call` (2,556) and `selex replace` (1).

The fixed schedule, in order:

1. All ten lose power. Three are killed for 8 s, and three paused for 9 s.
2. Partitions: three from the rest, five from five, and three in one direction only.
3. Three lie, first with equal wrong results and then in all four ways. Meanwhile three correct replicas lose power.
4. The three liars are rolled back by 100 s, and then wiped.
5. With 1% packet loss, 3 ms of delay and disks capped at 300 operations/s, all ten lose power.
6. All ten lose power, and only seven return for 15 s.
7. A running replica is replaced by the spare machine. The old process exits, and later refuses to start.
8. All ten lose power, and only seven return, the new member among them. The final read uses those seven.

Without a quorum, requests waited until about 1 to 3 s after it returned. Otherwise the longest wait was 1.08 s, with exactly seven
replicas running, and at most 0.45 s in the 10 s after the replacement.

The random schedule drew a fault about every 4 s: 9 power losses of all ten and 6 of one, 10 wipes of the same three replicas,
lies of those three, pauses and partitions. Correct replicas on these saturated cores were at times demoted for late receipts.
In both runs, the logs show demotions for wrong results of all three liars, and of no other replica.

#### One machine

Seed 61, two clusters at a time on one virtual machine with eight cores: 31,964 requests and no violation.

| Schedule | Requests | Longest wait |
|---|---|---|
| `crash_and_pause` | 4,654 | 0.48 s |
| `lie_in_each_way` | 4,654 | 0.43 s |
| `lose_disks` | 3,498 | 0.23 s |
| `replace_running_replicas` | 3,054 | 0.22 s |
| `replace_faulty_replicas` | 3,703 | 0.26 s |
| `kill_all_replicas` | 3,935 | 5.04 s, with the outages |
| `kill_all_and_lose_disks` | 3,563 | 3.55 s, with the outage |
| `inject_random_faults` | 4,903 | 2.05 s, with the outages |

#### Rehearsals on `3ac99e9`, with the two failed runs

| Run | Seed | Requests | Violations |
|---|---|---|---|
| The fixed schedule, with an older build of the Python package | 71 | 59,654 | 0 |
| Control: `fsync` and `fdatasync` do nothing, through `LD_PRELOAD`; then all ten lose power | 72 | 4,440 | **2,133** |
| A random schedule, with a stray second recorder | 73 | 47,410 | **48,182** |
| The same seed and schedule, with one recorder | 73 | 43,081 | 0 |
| The eight schedules on one machine | 51 | 31,793 | 0 |

The control had to fail, and shows that these power losses expose missing syncs. After the restart, the cluster answered nothing.

The other failure was the operator's error. A start with missing cluster files had left a recorder waiting for the cluster.
When the next start succeeded, it sent requests that the second recorder did not know, so 1,245 sequence numbers had no request
and the model's state was wrong from the start. Its own record was lost, but the gaps match its behavior. 779 precede the first
recorded request, and 266 fall in the next 20 s. None follow for its drain timeout, and then come exactly 200, its final read of
200 portfolios. The remaining 200 s have none. No recorded request was unanswered or contradicted, or shared its number. The run
was repeated once, with nothing else changed but a newer build of the Python package.

### Review of a rewritten test

`ac66068` rewrote `repair_rejects_wrong_bytes_and_finishes_after_the_fault`. A model that had not written the change read both
versions and the fault's code, without running mutants, and found the new one **as strict as the original**.

- The original was wrong. `wrong_object` sends late but correct bytes in half of its periods, so a correct repair could finish
  without the report that the test awaited.
- The only way to pass is still a `WrongBytes` report that names replica 0, followed by `Held` once the fault ends. The
  timeout and the 50 objects per job are unchanged.
- A worker that accepts wrong bytes silently finishes a job within 1 s, or never reports in 40 jobs. Both fail. So does one that
  never reports, blames another replica, or does not resume.
- The one new allowance is a job that finishes without a report after at least 1 s. That is the legitimate case, and it only
  starts another job. A report that is lost only sometimes could pass, as it could before.
- Neither version reads the stored bytes back.

### Results on `faec50f`, seed 42

Four clusters ran at a time, on a shared 32-core machine with a load average of about 45, so the waits are upper bounds.

| Schedule | Faults | Requests | Longest wait |
|---|---|---|---|
| `crash_and_pause` | three killed, three paused, three cut off, in turn | 4,675 | 0.27 s |
| `lie_in_each_way` | three withhold, equivocate, serve wrong objects, give wrong results, then all at once | 4,675 | 0.17 s |
| `lose_disks` | three rolled back, then wiped; three others wiped after the repair | 3,585 | 0.32 s |
| `replace_running_replicas` | three replacements | 3,281 | 0.27 s |
| `replace_faulty_replicas` | two dead replicas and a liar are replaced | 4,089 | 0.28 s |
| `kill_all_replicas` | all ten killed twice; then the seven correct ones, among three liars | 3,952 | 4.88 s, with the outages |
| `kill_all_and_lose_disks` | all ten killed just after a replacement, and three wiped; then only seven restarted | 3,876 | 4.24 s, with the outage |
| `inject_random_faults` | up to seven crash or pause, while three lie, are wiped or are replaced | 5,013 | 3.30 s, with the outages |

The routes were Python (17,851), HTTP (14,396), `selex call` (888) and `selex replace` (11). 6,215 requests were
repeated after acceptance, and 3,215 retried after a timeout or a gateway crash. With earlier commits and other seeds,
43 runs had 178,463 requests, 65 of them replacements, and no violation.

Eight of the ten replacement runs had a longest wait of 0.19 to 0.62 s. The other two had 1.37 and 1.40 s. They ran side
by side and stalled in the same second, in one of them 0.5 s before a replacement was requested. That suggests a stall of
the machine, but is not confirmed. The harness has reported slow disk syncs since then, and the stall did not recur.

One further run aborted from a bug in the harness: it tried to delete a data directory that a replacement had not yet
created, and left all replicas down. With that fixed, the same seed and schedule passed.

A second model, which had not written the harness, reviewed that fix and found it **slightly less strict**: it accepted a
missing directory for any replica, so a wrong path would have made a wipe do nothing, silently. It now accepts one only
for a replacement. The same review found that the gateway's port was free for others between two gateway processes; the
harness now holds it.

### Findings

| Finding | Fix | Test |
|---|---|---|
| 70 runs of `selex call` evicted the sessions of a gateway and a Python client with the same key. Their next requests had an unknown outcome, which repetition never resolved, without any faulty replica | Beyond 64 sessions, up to 1,024 are kept while they were used in the last 30 s and fit the reply quota | `burst_of_new_sessions_evicts_none_until_they_are_idle` |
| A backup lacked a deposit accepted just before the command. That was documented, but an export had it | `backup` waits for the latest reported request, like `export` | `backup_of_separate_workers_is_restored_onto_a_host_list` |
| After `selex replace`, `selex up` failed for the whole cluster | It skips a replaced slot, with a warning | `replica_is_replaced_under_load` |
| Errors printed their cause twice | The cause is in the message or the source, not both | every `assert_error` of the command tests |
| On the busy machine, the pinned demo starved at idle priority: 18 demotions for 2 faults, p50 127 ms | It is not pinned. Two runs had 2 and 3 demotions, and the first a p50 of 33 ms. Other load differed between runs | none |
| The restore runbook did not say that later revocations are undone | Documented | none |

For sessions, refusing new ones at the limit would keep the promise strictly, but would stall a shell loop of `selex call`
for up to 30 s. Keeping 1,024 regardless of age would let every idle firm fill its table. So a limit remains: a client
that opens over 1,024 sessions between two uses of a live one, or over 64 beyond its reply quota, still evicts it.

These worked as documented, once each, on earlier commits: `cargo install --git ... --locked selex-cli` and `demo` from
it, `demo --keep-running`, `pip install ./python`, curl, `keygen`, `client add`, `revoke` and `rekey`, `export`, and
`archive`, `audit` and `restore` across a replacement.

### Not checked

- Torn writes within a 4 KiB block, lost directory entries (in these power losses, any sync saves all creates and renames), and a
  power loss of the gateway's machine.
- The permanent loss of a single worker, clock skew above 0.7 s, and full or damaged disks.
- Overload, rates above 1,000 requests/s, large states, simulated cost, the netting of old lots, and runs longer than 300 s.
- Backup and restore on separate machines, and the real-time order of `selex replace` there: only its sequence number is recorded.
- Lies other than those of the product's own fault switches, and faulty clients.
- The Rust crate called directly. All three routes use it.

## Release 0.5: partitions, compaction and the hot table

Each of these ran once on ten replicas, with the usual traffic and checks, on a busy machine.

| Run | Result |
|---|---|
| 14 kinds of packet loss by nftables, 6 s each, with two workers per replica: isolation, one direction, only clients, only workers, a split, a bridge, 25% loss, only large packets, random links | No violation |
| The same with embedded workers | No wrong or missing reply. The 13th fault left a replica demoted for 64 s, beyond the script's 40 s ([check-1](bugs/check-1-recovery-on-starved-cores.md)) |
| `selex compact` after 230,000 imported entries had expired, with one liar, a kill of all replicas, and then three wipes | No violation. The tables went from 10.5 to 1.3 MB, and kept all 28,480 other entries. An audit and a restore matched every outcome |

The run with `--hot-share 0.9` failed its coverage check: since replies stay out of an object's table, its 42,000 requests add only 4,800 entries, and a root takes about 25,000.
That table is now imported nearly full, and must have more nodes at the end than at the start. It grew from 1 to 17.

`inject_random_faults` with seed 21 reported a trade that was ordered 0.3 s after its deadline. A killed gateway had ended its call 0.54 s after the start, and the recorder had allowed it 0.3 s more.
The recorder has that error for a call that it means to cancel after 0.3 s: such a call has a timeout of 30 s, and its request may last 1 s. It applied that bound only if its own cancellation came first, and now does so always.
The record does not state which kind of call it was. But the trade was in one block with five other calls of that gateway, whose requests lasted 1 s.

## Release 0.5: the final check

A model that had written none of the code read the changes since `55f55bd2`, and made these runs. The program and the Python package were release builds of `35726319`, unless a row names another.
Other work kept the load average between 40 and 160 on 32 cores, so no run measures latency. **No reply was wrong, and no accepted result was lost.**

| Runs | Count | Checked | Result |
|---|---|---|---|
| The full check, with seeds from 101: `run`, `recovery`, `restore`, and `upgrade` from 0.2, 0.3 and 0.4 | 55 | 633,562 calls | 54 passed; failure 1 |
| Its migrations from 0.1 | 12 | 9,934 calls before the kill | Passed |
| Its four runs of `selex bench` | 4 | 758,399 replies | Passed |
| The 14 kinds of packet loss: ten replicas with embedded workers, with two workers each and with a liar, and four replicas | 4 | 140,115 calls | 3 passed; failure 2 |
| Compaction during faults, then an audit and a restore | 1 | 22,723 calls | Passed. The script's restore lacked `--accept-loss-after`, was refused as documented, and matched every outcome with it |
| Each replica loses two of three workers for 8 s, by a kill or a pause. Liars, a restart of all coordinators, a kill of all processes or a wipe follow. One run each on `bf64b27a`, `ee374196` and `35726319` | 3 | 53,975 calls | Passed |
| The same for 80 s, twice, on four replicas | 1 | 26,625 calls | Failure 3 |
| Probes in the simulator, on `ba9ccdc5`: up to f entry replicas in a row withhold, drop some requests, forge or divert, and give clients silence or false refusals. Half also censor as leaders | 450 | 18,000 calls | All accepted, within 638 ms |

**Failures.**

1. The `recovery` run with `--hot-share 0.9` exceeded its 40 s for a return to health, in the 16th of 18 faults. The seed had made replica 8 the liar for the fourth time, so its demotion lasted 64 s. That is a
   [documented limit](../docs/guarantees.md#known-limits), which the script's timeout does not allow for. The script is unchanged. With 104 s, the same seed was healthy after 55 s there, and its 55,860 calls had no violation.
2. Random links cut the clients off from two of four replicas. Calls succeeded, and status reported UNKNOWN, as documented. The checker counts that as a reported outage.
3. Nearly all requests stopped while status reported a partial outage, which gave 14 violations of the status check. This is the new bug [holders-2](bugs/holders-2-keyed-shared-write.md).

**A regression**, found while writing the test of [K18](bugs/K18-client-at-its-reply-quota.md#in-the-simulator): since `ba9ccdc5`, a client's window of repeats could stay at 4 under a backlog of 45,000 calls. `35726319` fixes it.

**The benchmarks were overloaded.** The soak fell 16,000 calls behind in its first minute, beside a compiler, and caught up by second 100. With `--workers 2` on 32 cores, each worker gets one execution thread,
so the executors' limit is 1,250 requests/s, although the report's roofline is 1,875. The run that is meant to be at 80% of saturation was thus an overload too, and its longest wait was 214 s.

**Not checked:** real power losses, separate machines, latency, censoring entry replicas on real processes, pinned execution threads (`91c7c28c` was only read), and the memory limit of `stored_request_bytes`.

**Further checks of `35726319`.** 20,000 new simulation seeds (18.8 million requests) and 1,000 with Simplex passed. Of 183 reproductions of earlier bugs, 182 reported their bug absent. The other one
limits a wait to 2 s on one core, and had 2.4 s at a load average of 92; its control also fails under such load. The README's quick start worked from a fresh clone, and with an install from a git URL.
