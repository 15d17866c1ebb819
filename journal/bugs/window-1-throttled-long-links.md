# window-1: a short congestion or pause throttled ordering on long links

**Found by** a model tester of recent fixes, as a regression of the [fix for slow logs with overloaded links](liars-2-byte-window-with-slow-logs.md#slow-logs-with-overloaded-links) (0e3ffc4b).

**Symptom.** With 300 ms one way and 400 deposits per second, half of the calls still failed 20 to 60 s after a congestion of 4 s. A pause of all replicas, or a rise of the delay from 1 to 300 ms, could have the
same effect. No value was wrong.

**Cause.** After a late acknowledgement, unacknowledged blocks could have only the final bytes of one second. An acknowledgement takes the round trip plus up to 250 ms, here 0.85 s, and late blocks count less,
so that limit could not grow. It applied until the least limit had recovered, which under load happened only in a replica's own terms.

**Fix.** 0e3ffc4b is undone: there is no such limit, and every timely acknowledgement restores the least limit.

**Test.** The three tests in `long_links.rs`. Before the fix, 872 to 5,235 of their 6,000 calls failed. On real processes on a busy machine, the tester's script and its control now pass, and three pauses
fail no call. A congestion at 150 ms failed 274 of 39,180 calls instead of 9,297, and the rise of the delay 638, none of them after the first 30 s (one run each). The case of leads-13 has a longest gap of 3 s.

**Cost.** With log writes of 400 ms and overloaded links of 1 Mbit/s, the longest gap between results is 5.1 to 8.1 s instead of 2.4 to 4.2 s (twelve seeds), and every call is still accepted.
The gaps of 27 to 42 s that led to 0e3ffc4b did not return. `backlog_drains_without_a_halt_while_logs_are_slow_and_links_are_overloaded` is an expected failure.

**Failed attempts.** Each kept the limit, and raised its one second by three times a round trip. The backlog test requires gaps under 5 s.

| Round trip | Longest gap in that test |
|---|---|
| The base round trip | 8.4 s with the first seed |
| The base round trip, or zero after a late acknowledgement | Up to 6.1 s (eight seeds) |
| The latest | Up to 6.0 s (six seeds) |
| The latest without own blocks in flight | Up to 6.4 s (six seeds) |
| The longer of that and the latest timely one | Up to 5.6 s (six seeds) |
| The latest, or the base round trip if it was late | Up to 3.9 s (eight seeds). It was not pursued, since the next one is simpler and was as good on those seeds |
| The latest, or zero if it was late | Up to 5.2 s (twelve seeds). The test failed after unrelated changes |

The last one passed the tester's script on real processes. But after the rise of the delay, 203 to 977 calls failed, against 54 to 198 before 0e3ffc4b (four runs each). The 638 above shows that some of this may be noise. A longer route looks like a queue until
the base round trip has followed it. Round trips alone did not tell the two apart; a limit that applies only while measured log writes are slow was not tried.

**Lead.** After a rise from 1 to 600 ms, over half of the calls of the next minute failed, with that attempt and on the code before 0e3ffc4b (one run each). [drain-1](drain-1-lost-objects-after-a-longer-round-trip.md) has the cause, the fix and what remains.

## Late attempts looked like saturation

**Found by** `long_links_do_not_shrink_the_admission_window`, when a change to fetches altered its schedule. Three of nine seeds failed, with and without that change's markers.

**Cause.** With 700 ms of delay, a client's first attempts arrive after their deadlines, and stay pooled until a block proves their expiry. Admission took them for a backlog, cut its estimate of the
cluster's speed to 1/16, and refused calls as overloaded at 5% of its capacity. A first guess, that fetches shrank the window, was wrong: more slack for them changed no run.

**Fix.** Only requests of which an attempt arrived in time count toward saturation. All nine seeds pass, and the median call takes 7.9 to 9.0 s instead of 8.0 to 11.9 s. This was shown only in the simulator.

## What remains

`calls_succeed_in_the_first_10_s_after_the_link_delay_rises_to_600_ms` and `load_meets_the_default_timeout_with_600_ms_of_delay_on_all_links` are expected failures. Before the fix above, these attempts
did not help. Each number is one seed's failed calls, of 12,000.

| Attempt | Delay after the rise | Unchanged | With it |
|---|---|---|---|
| The view timeout follows a single slow round of votes | 600 ms | 1,286; 2,892 | 2,503; 2,031 |
| Blocks are a sixth of the ordering delay apart | 600 ms | 1,286; 2,892 | 1,627; 2,916 |
| Late round trips become the base whatever their jitter | 300 to 900 ms | 183; 982 | 904; 1,245 |

**A lead that was noise.** In a new client's first 10 s, 0ffeb62c had failed more calls than 68e4ea16 in 7 of 8 pairs. In 15 concurrent pairs per delay on real processes, with 597 calls per run and a timeout of 5 s,
68e4ea16 failed 94 calls at 200 ms and 1,081 at 300 ms. e3a4af30 failed 46 and 1,138, and was worse in 11 pairs and better in 16. Single runs range from 0 to 276.

## Replicas that lack CPU time

**Reproduction.** Four replicas shared their cores with busy loops, under 400 deposits per second, and the delay between them rose from 1 to 600 ms. With 6 to 10 s of CPU time per replica in the whole run,
960 to 2,147 of the next 24,000 calls failed (four runs). With 4 to 5 s, 12,952 to 21,992 failed (three runs), which may simply exceed their capacity.

`load_is_accepted_after_the_link_delay_rises_while_one_replica_runs_at_a_time` is the expected failure. Each replica runs for 100 ms of every 400 ms, and the delay of all links rises to 500 ms.
No call fails without the rise, and at most 5% without the pauses.

**Cause, in part.** A wait for a core makes round trips vary. The client's link window and the proposer's least limit both take that for a queue on the link, and shrink.
Disabling both removes nearly all failures with two of three seeds. That is no fix, since slow links need both, and the remaining seed is not diagnosed.

**Attempts.** None was kept. Each number counts failed calls in one run. The real processes ran at load averages of 100 to 250, so only large differences count.
With jitter, their delay varied from 300 to 900 ms.

| Variant | That test, three seeds, of 6,000 | Real processes with 4 s of CPU time, of 24,000 | With jitter, of 24,000 |
|---|---|---|---|
| Unchanged | 3,390; 4,276; 3,288 | 21,992 | 17,341; 19,529 |
| The client renews an attempt a quarter of its lifetime early | 3,043; 3,798; 4,438 | 20,387 | |
| A round trip is late only if it also exceeds twice the base | 3,390; 4,276; 3,288 | 20,283 | 3,055; 23,053 |
| The least limit shrinks only after two base round trips without a timely one | | | 17,247 |
| A timely round trip doubles the least limit. This fails `results_continue_while_links_of_1_mbit_are_overloaded` | | | 13,187 |
| For diagnosis: attempts of 10 s | 1,680; 3,079; 2,738 | | |
| For diagnosis: the least limit never shrinks | 2,855; 3,650; 1,915 | 18,832 | 383 |
| For diagnosis: no link window | 2,298; 3,672; 462 | | |
| For diagnosis: the last two together | 34; 3,875; 49 | | |

Not tried: replicas could report how long a marker or clock request waited for a core, so that both windows subtract it.
