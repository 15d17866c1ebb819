# What the fixes of release 0.6 cost

Against release 0.5 (`79a2c242`), `trading_day` takes 5% more disk bytes, 7% more network bytes and 3 to 5% more CPU time per request. Its saturated rate is 2.6% lower, with overlapping ranges.
`peak` writes 3% more, and `three_liars` takes 3% more executions. No other rate is lower. [The release](#the-release) has these runs, and the sections after it measure [earlier commits](#earlier-commits).

## The release

`9b558060` ran on one virtual machine with 32 AMD EPYC cores without AVX-512, and 128 GiB of memory. Ten replicas had 3 pinned cores each, with disk syncs, signatures and TLS on.
The code of `a51d86ba` differs from it only in the archiver and in the parsing of a CSV cell, which these workloads do not use.

Each of three repetitions ran the five workloads on release 0.5, then `peak` on the [baseline](baseline.md) `6c55f9d`, then the five on `9b558060`. The seeds were 734201 to 734203. There was no warm-up run, and no run was discarded.

**Every reply was checked, without a violation or an unanswered request:** 2,257,351 for `9b558060`, 2,257,196 for release 0.5 and 170,275 for the baseline.
Calls failed only in `hot_account_declined`, which is an overload with a timeout of 2 s.

The commands were equivalent to these, with `run_workload` from [Method](#method):

```sh
run_workload peak 1000:6 560:6 1400:8 1500:8 2000:2 2000:10
# Add: --set fault.duration_s=8 --set fault.0.at_s=5 --set fault.1.at_s=18 --set fault.2.at_s=31
# For this workload, the phase's keys end before the first [[fault]].
run_workload three_liars 845:44
run_workload trading_day 7500:4 15000:10 20000:10 32000:2 32000:6
run_workload hot_account 1200:10
run_workload hot_account_declined 500:2 500:8
```

- The baseline is built with `-p selex-cli`, and runs without `--shared-connections`, since it has no other mode. Its generator makes other requests from the same seed.
- `sync` preceded each workload. Each `selex bench` got SIGSTOP once it had removed its cluster and printed `checking the history`, and SIGCONT after the last measurement of that side, so the checks ran together.
- The last phase gives the saturated figures, whose waits measure the backlog of the overload. Stolen time is summed over the cores, from a cluster's creation to its end.

A cell lists the runs in order. The change compares the medians of the two releases, and is **bold if their ranges do not overlap**.

### `peak`

| Figure | Release 0.5 | `9b558060` | Change | `6c55f9d` |
|---|---|---|---|---|
| Stolen time, s | 13.8; 6.9; 2.5 | 17.7; 0.6; 5.0 |  | 21.3; 1.6; 0.5 |
| Longest log sync, ms | 24; 64; 12 | 24; 12; 16 |  |  |
| At 560/s: p50, ms | 13.9; 12.3; 12.1 | 13.0; 12.1; 12.1 | -1.6% | 13.8; 13.4; 13.2 |
| p99, ms | 38.1; 21.3; 21.8 | 23.7; 20.7; 20.5 | -5.0% | 23.6; 22.4; 23.4 |
| CPU time per request, µs | 2,868; 2,641; 2,654 | 2,800; 2,606; 2,664 | +0.4% |  |
| At 1,400/s: p50, ms | 27.9; 27.6; 26.3 | 33.5; 27.0; 26.7 | -2.2% | 32.8; 25.9; 24.5 |
| p99, ms | 44.2; 47.2; 41.8 | 59.7; 45.9; 43.6 | +3.8% | 77.2; 42.1; 41.9 |
| CPU time per request, µs | 2,016; 2,014; 2,004 | 2,064; 1,993; 2,018 | +0.2% |  |
| At 1,500/s: p50, ms | 57.3; 55.1; 54.3 | 52.4; 33.6; 44.1 | **-20.0%** | 68.0; 34.4; 33.7 |
| p99, ms | 174.8; 186.1; 122.7 | 114.2; 73.6; 81.9 | **-53.1%** | 114.8; 68.2; 68.1 |
| CPU time per request, µs | 1,978; 1,980; 1,951 | 1,976; 1,939; 1,958 | -1.1% |  |
| Saturated: accepted per second | 1,578; 1,588; 1,616 | 1,600; 1,625; 1,590 | +0.8% | 1,518; 1,551; 1,587 |
| p50, ms | 1,901; 1,194; 888 | 962; 867; 1,234 | -19.5% | 166; 140; 140 |
| p99, ms | 8,562; 9,018; 8,558 | 8,476; 8,089; 8,794 | -1.0% | 11,666; 11,160; 10,920 |
| CPU time per request, µs | 1,894; 1,886; 1,856 | 1,874; 1,844; 1,880 | -0.6% |  |
| Whole run: executions per request | 4.00; 4.00; 4.00 | 4.01; 4.01; 4.01 | **+0.2%** | 4.06; 4.06; 4.07 |
| Disk bytes per request | 13,749; 13,816; 13,781 | 14,041; 14,383; 14,175 | **+2.9%** | 25,809; 25,983; 25,441 |
| Network bytes per request | 29,683; 31,211; 28,702 | 29,576; 31,148; 29,184 | -0.4% | 92,214; 95,901; 89,774 |

### `three_liars`

| Figure | Release 0.5 | `9b558060` | Change |
|---|---|---|---|
| Stolen time, s | 46.7; 19.2; 3.2 | 12.5; 1.5; 0.3 |  |
| Longest log sync, ms | 32; 12; 12 | 64; 48; 12 |  |
| `wrong_result`: steady p99, ms | 44.3; 41.4; 37.4 | 39.5; 38.7; 35.3 | -6.5% |
| Longest wait, ms | 74.2; 52.8; 47.8 | 57.0; 50.8; 47.5 | -3.8% |
| `wrong_object`: steady p99, ms | 46.4; 37.0; 35.4 | 45.5; 37.2; 34.3 | +0.5% |
| Longest wait, ms | 82.0; 46.4; 50.2 | 72.4; 48.4; 40.5 | -3.6% |
| `withhold`: steady p99, ms | 47.6; 56.1; 40.3 | 37.1; 34.4; 34.9 | **-26.7%** |
| Longest wait, ms | 69.9; 102.5; 58.2 | 77.6; 50.8; 44.6 | -27.3% |
| Whole run: executions per request | 4.06; 4.04; 4.05 | 4.16; 4.17; 4.16 | **+2.7%** |
| Disk bytes per request | 23,249; 23,269; 23,415 | 23,446; 23,441; 23,642 | **+0.8%** |
| Network bytes per request | 46,153; 48,500; 47,399 | 49,003; 51,348; 49,440 | **+4.3%** |

### `trading_day`

| Figure | Release 0.5 | `9b558060` | Change |
|---|---|---|---|
| Stolen time, s | 3.0; 2.4; 8.9 | 73.6; 2.6; 1.3 |  |
| Longest log sync, ms | 192; 64; 32 | 48; 96; 96 |  |
| At 15,000/s: p50, ms | 39.1; 28.4; 29.0 | 48.9; 29.5; 29.7 | +2.4% |
| p99, ms | 258.1; 172.3; 49.0 | 83.1; 170.0; 97.6 | -43.4% |
| CPU time per request, µs | 133.0; 134.4; 139.5 | 150.2; 141.1; 139.5 | +5.0% |
| At 20,000/s: p50, ms | 54.0; 36.5; 47.9 | 90.9; 42.8; 46.0 | -4.0% |
| p99, ms | 185.9; 94.9; 125.6 | 188.0; 122.4; 215.9 | +49.7% |
| CPU time per request, µs | 125.5; 124.8; 127.5 | 130.9; 129.6; 129.0 | **+3.3%** |
| Saturated: accepted per second | 27,653; 27,174; 25,197 | 25,030; 26,480; 26,862 | -2.6% |
| p50, ms | 871; 689; 913 | 1,138; 1,157; 1,089 | **+30.6%** |
| p99, ms | 3,810; 2,650; 3,527 | 5,936; 4,632; 2,306 | +31.3% |
| CPU time per request, µs | 104.2; 106.5; 112.0 | 111.8; 108.9; 109.5 | +2.8% |
| Whole run: executions per request | 4.03; 4.02; 4.02 | 4.11; 4.09; 4.09 | **+1.7%** |
| Disk bytes per request | 9,638; 9,666; 9,547 | 10,105; 10,092; 9,770 | **+4.7%** |
| Network bytes per request | 5,175; 5,187; 5,255 | 5,534; 5,537; 5,427 | **+6.7%** |

### `hot_account`

| Figure | Release 0.5 | `9b558060` | Change |
|---|---|---|---|
| Stolen time, s | 0.7; 5.8; 3.5 | 0.2; 0.7; 0.2 |  |
| Longest log sync, ms | 12; 12; 12 | 8; 12; 8 |  |
| Offered per second | 1,215; 1,186; 1,192 | 1,215; 1,186; 1,192 |  |
| At 1,200/s: p50, ms | 29.4; 30.0; 29.0 | 28.3; 28.4; 28.5 | **-3.4%** |
| p99, ms | 44.7; 44.8; 41.7 | 40.1; 41.5; 40.5 | **-9.4%** |
| CPU time per request, µs | 2,061; 2,102; 2,076 | 2,034; 2,074; 2,066 | -0.5% |
| Whole run: executions per request | 4.00; 4.00; 4.00 | 4.00; 4.00; 4.00 | +0.0% |
| Disk bytes per request | 15,921; 16,412; 16,372 | 16,269; 16,661; 16,817 | +1.8% |
| Network bytes per request | 12,888; 13,084; 13,126 | 13,230; 13,369; 13,441 | **+2.2%** |

### `hot_account_declined`

| Figure | Release 0.5 | `9b558060` | Change |
|---|---|---|---|
| Stolen time, s | 0.1; 0.2; 0.1 | 0.0; 0.1; 0.0 |  |
| Longest log sync, ms | 8; 8; 12 | 8; 8; 8 |  |
| Saturated: accepted per second | 314; 310; 314 | 326; 314; 321 | +2.2% |
| p50, ms | 626; 630; 623 | 597; 592; 593 | **-5.2%** |
| p99, ms | 1,296; 1,407; 1,375 | 657; 672; 711 | **-51.2%** |
| CPU time per request, µs | 3,775; 3,808; 3,762 | 3,560; 3,738; 3,648 | **-3.4%** |
| Whole run: failed calls | 1,640; 1,699; 1,710 | 1,540; 1,680; 1,674 | -1.5% |
| Executions per request | 4.01; 4.01; 4.01 | 4.00; 4.01; 4.00 | -0.2% |
| Disk bytes per request | 38,059; 37,810; 37,808 | 36,378; 36,997; 37,566 | **-2.2%** |
| Network bytes per request | 30,031; 29,653; 29,774 | 28,355; 28,893; 29,025 | **-3.0%** |

### The rehearsal

One repetition with `782118dc`, nine commits earlier, tested the commands on another machine of that kind, with the seed 734101. Every reply was checked, without a violation. The medians above leave it out.

| Figure | Release 0.5 | `782118dc` | `6c55f9d` |
|---|---|---|---|
| `peak`: stolen time, s | 5.7 | 0.9 | 2.1 |
| p50 at 560/s; p99 at 1,400/s; at 1,500/s, ms | 13.6; 68; 113 | 12.0; 57; 55 | 13.6; 41; 67 |
| Saturated rate | 1,569 | 1,626 | 1,537 |
| `three_liars`: stolen time, s; longest log sync, ms | 30.3; 24 | 0.9; 96 | |
| Steady p99 of the three lies, ms | 43; 41; 43 | 40; 335; 41 | |
| Their longest waits, ms | 52; 49; 61 | 152; 361; 82 | |
| `trading_day`: stolen time, s | 5.5 | 2.0 | |
| p99 at 15,000/s; at 20,000/s, ms | 336; 183 | 42; 123 | |
| Saturated rate | 25,423 | 26,124 | |
| Disk; network bytes per request | 9,794; 5,257 | 9,880; 5,491 | |
| `hot_account`: p99, ms | 73 | 52 | |
| `hot_account_declined`: saturated rate | 317 | 315 | |

### What the runs show

- **Bytes and executions are costs beyond the range of the runs.** `trading_day` has 4.7% more disk bytes, 6.7% more network bytes and 1.7% more executions. `three_liars` has 0.8%, 4.3% and 2.7% more.
  `peak` has 2.9% more disk bytes, and `hot_account` 2.2% more network bytes. The executions and network bytes fit the cost of the [hedges](#trading_day-again), but these runs do not isolate a cause.
- **`trading_day` takes more CPU time per request:** 3.3% at 20,000/s, beyond the range, and 5.0% at 15,000/s and 2.8% when saturated, with ranges that touch or overlap.
- **Its saturated rate is 2.6% lower, so a small loss is neither shown nor excluded.** The pairs differ by -9.5%, -2.6% and +6.6%. The first had 74 s of stolen time against 3 s. The p50 of the overload is 31% higher, beyond the range.
- **Its p99 at 20,000/s was higher in all three pairs,** by 1%, 29% and 72%, with overlapping ranges. It was lower in the rehearsal, and at 15,000/s it was lower in two pairs.
- **The rehearsal's 335 ms under `wrong_object` misses the target of 50 ms,** and stolen time does not explain it. That run had a log sync of up to 96 ms, whose time was not recorded. It did not recur in three runs, and its cause is not known.
- `peak`'s waits at 1,500/s, the steady p99 under `withhold` and the waits of both hot account workloads are lower, beyond the range. Release 0.5 had more stolen time in every pair of `three_liars` and `hot_account`, so those two show no gain.
  In `hot_account_declined`, neither had over 0.2 s, and the p99 halved.
- `peak`'s saturated rate is level with release 0.5's. It is 3.2% above the baseline's, and the ranges are 3 requests/s apart.
  The baseline had lower waits at 1,400/s in all three repetitions by the p50, and in two by the p99. Its p50 in the overload is a sixth to a ninth of this release's, and its p99 a quarter to two fifths higher.

## Earlier commits

`9d31b021` has the first 45 commits after release 0.5 (`79a2c242`). It writes 2.5 to 3.4% more disk bytes per request in saturated `peak` and in `trading_day`. The ranges of all other figures overlap.
`trading_day`'s saturated rate was lower in two of three pairs, so a loss there is neither shown nor excluded.
[A later section](#after-the-work-on-packets) measures the later commit `44127e4e`: `trading_day` at 15,000/s had a higher CPU time per request and a higher p50 than with release 0.5.

## Method

One virtual machine had 32 AMD EPYC cores without AVX-512 IFMA, and 128 GiB of memory. Ten replicas had 3 pinned cores each, with disk syncs, signatures and TLS on, and without faults.
The commits ran alternately, release 0.5 first, three times each and without a warm-up run. The pairs had the seeds 610841 to 610843. No run was discarded.

**Every request was accepted, and every reply was checked without a violation:** 1,209,086 for each commit.

```sh
cargo build --release --locked -p selex

# Replaces the workload's phase by one copy for each RATE:DURATION_S.
run_workload() {
    name=$1; shift
    phases=$(python3 -c 'import re, sys
lines = open(sys.argv[1]).read().split("[[phase]]")[1].splitlines()
keys = ",".join(line for line in lines if line and not re.match("duration_s|rate|load", line))
print("[" + ",".join("{rate=%s,duration_s=%s,%s}" % (*phase.split(":"), keys) for phase in sys.argv[2:]) + "]")' workloads/$name.toml "$@")
    target/release/selex bench --workload workloads/$name.toml --report out/$name.json --seed $seed --shared-connections --set "phase=$phases"
}

seed=610841
mkdir -p out
run_workload peak 1000:2 1400:6 2000:2 2000:7
run_workload trading_day 7500:2 15000:6 32000:2 32000:6
run_workload hot_account 1200:8
```

The phases of 2 s count only in the figures of a whole run. The last phase of `peak` and `trading_day` gives the saturated figures, whose waits measure the backlog of the overload.
CPU time is that of the mean replica's coordinator process, which includes its embedded worker and the executions. Bytes are summed over the replicas, and stolen time over the cores.

A cell lists the runs in order, with the median in parentheses. The change compares the medians, and is **bold if the two ranges do not overlap**.

## `peak`

| Figure | Release 0.5 | `9d31b021` | Change |
|---|---|---|---|
| Stolen time, s | 0.2; 1.0; 15.0 (1.0) | 11.4; 14.7; 5.5 (11.4) |  |
| Longest log sync, ms | 48; 192; 48 (48) | 192; 32; 48 (48) |  |
| At 1,400/s: accepted per second | 1,364; 1,421; 1,406 (1,406) | 1,309; 1,420; 1,406 (1,406) | +0.0% |
| p50, ms | 32.1; 29.2; 33.6 (32.1) | 36.2; 29.6; 29.6 (29.6) | -7.8% |
| p99, ms | 54.9; 45.7; 56.7 (54.9) | 343.8; 48.1; 49.4 (49.4) | -10.0% |
| CPU time per request, µs | 2,075; 1,993; 2,035 (2,035) | 2,044; 1,978; 1,994 (1,994) | -2.0% |
| Saturated: accepted per second | 1,647; 1,611; 1,586 (1,611) | 1,571; 1,600; 1,622 (1,600) | -0.7% |
| p50, ms | 892; 1,216; 995 (995) | 1,252; 1,050; 797 (1,050) | +5.5% |
| p99, ms | 6,828; 6,664; 7,004 (6,828) | 7,026; 6,723; 6,931 (6,931) | +1.5% |
| CPU time per request, µs | 1,819; 1,852; 1,880 (1,852) | 1,896; 1,848; 1,841 (1,848) | -0.2% |
| Disk bytes per request | 8,460; 8,488; 8,616 (8,488) | 8,865; 8,686; 8,703 (8,703) | **+2.5%** |
| Whole run: disk bytes per request | 11,398; 11,412; 11,443 (11,412) | 11,338; 11,573; 11,585 (11,573) | +1.4% |
| Network bytes per request | 29,500; 27,105; 29,386 (29,386) | 29,455; 27,227; 29,324 (29,324) | -0.2% |

## `trading_day`

| Figure | Release 0.5 | `9d31b021` | Change |
|---|---|---|---|
| Stolen time, s | 0.1; 0.7; 34.0 (0.7) | 0.6; 4.5; 2.8 (2.8) |  |
| Longest log sync, ms | 192; 256; 256 (256) | 192; 512; 128 (192) |  |
| At 15,000/s: accepted per second | 14,933; 14,930; 15,034 (14,933) | 14,866; 14,861; 15,013 (14,866) | -0.4% |
| p50, ms | 24.7; 26.9; 42.9 (26.9) | 26.6; 31.5; 27.6 (27.6) | +2.6% |
| p99, ms | 37.1; 95.2; 161.3 (95.2) | 164.7; 115.6; 72.3 (115.6) | +21.4% |
| CPU time per request, µs | 130.5; 134.7; 139.2 (134.7) | 130.4; 140.8; 136.2 (136.2) | +1.1% |
| Disk bytes per request | 8,852; 8,682; 8,486 (8,682) | 8,841; 8,862; 8,985 (8,862) | +2.1% |
| Saturated: accepted per second | 26,203; 26,226; 25,153 (26,203) | 24,229; 26,483; 24,569 (24,569) | -6.2% |
| p50, ms | 916; 1,352; 1,240 (1,240) | 1,431; 1,019; 1,396 (1,396) | +12.6% |
| p99, ms | 2,499; 2,671; 5,182 (2,671) | 3,051; 4,473; 4,011 (4,011) | +50.2% |
| CPU time per request, µs | 108.2; 108.9; 110.0 (108.9) | 113.2; 107.5; 109.6 (109.6) | +0.6% |
| Whole run: disk bytes per request | 9,244; 9,324; 9,141 (9,244) | 9,559; 9,586; 9,463 (9,559) | **+3.4%** |
| Network bytes per request | 5,158; 5,161; 5,123 (5,158) | 5,186; 5,207; 5,053 (5,186) | +0.5% |

The counters of the saturated phase are left out, because they are incomplete: they give as few as 2.94 executions per request for release 0.5 and 3.79 for `9d31b021`, where 4 are needed.

## `hot_account` at 1,200/s

The seeds offered 1,180, 1,204 and 1,210 requests/s.

| Figure | Release 0.5 | `9d31b021` | Change |
|---|---|---|---|
| Stolen time, s | 0.1; 0.8; 7.9 (0.8) | 0.7; 2.3; 2.9 (2.3) |  |
| Longest log sync, ms | 12; 8; 24 (12) | 8; 12; 12 (12) |  |
| Accepted per second | 1,178; 1,199; 1,203 (1,199) | 1,177; 1,199; 1,205 (1,199) | +0.0% |
| p50, ms | 27.1; 28.2; 33.4 (28.2) | 28.3; 30.5; 30.6 (30.5) | +8.2% |
| p99, ms | 65.0; 42.1; 63.8 (63.8) | 44.4; 47.6; 44.4 (44.4) | -30.4% |
| CPU time per request, µs | 2,039; 2,049; 2,108 (2,049) | 2,066; 2,081; 2,096 (2,081) | +1.6% |
| Whole run: disk bytes per request | 16,119; 15,828; 15,563 (15,828) | 16,299; 15,964; 16,036 (16,036) | +1.3% |
| Network bytes per request | 13,082; 12,917; 12,579 (12,917) | 13,070; 12,805; 12,739 (12,805) | -0.9% |

## Conclusions

- **Disk bytes per request are the only cost beyond the range of the runs:** 3.4% more over a whole run of `trading_day`, and 2.5% more in saturated `peak`.
  The hot account wrote 0.9 to 3.0% more in each pair, with overlapping ranges. The cause was not looked for.
- **`trading_day`'s median saturated rate is 6.2% lower, and below the range of release 0.5.** The pairs differ by -7.5%, +1.0% and -2.3%, and the highest of the six runs is one of `9d31b021`.
  Stolen time does not explain the two lower runs: the first pair had under 1 s, and in the third, release 0.5 had twelve times as much. The median CPU time per request is 0.6% higher. Three runs of 6 s cannot settle this.
- Five more medians are outside the range of release 0.5, with overlapping ranges: `peak`'s disk bytes over a whole run, and `trading_day`'s network bytes, saturated p50,
  and accepted rate and disk bytes at 15,000/s.
- `peak`'s saturated rate, every median CPU time and the median waits below saturation are within the range of release 0.5.
- The worst p99 of `peak` at 1,400/s was 344 ms with the fixes, against 57 ms. That run had 11 s of stolen time and a log sync of up to 192 ms.

## After the work on packets

Release 0.5 and `44127e4e`, 120 commits later, ran alternately as under [Method](#method), on another virtual machine of that kind, with the seeds 731901 to 731903 and a timeout of 90 s per workload.
The phases were the same, except `500:2 500:4 1400:1 1400:5 2000:2 2000:5` for `peak`, and only those over 3 s are reported.

**The first run of release 0.5 has no figures.** Its `peak` had 331 s of stolen time and reached the timeout while checking the history, and its `trading_day` was ended by the limit of 135 s for a whole run.
It was not repeated. In the other five runs, every reply was checked, without a violation or an unanswered request: 799,672 for release 0.5 and 1,199,172 for `44127e4e`.

A cell lists the runs in order. The change is given for the second and third pair, and is **bold if the ranges of all completed runs do not overlap**.

| Phase | Figure | Release 0.5 | `44127e4e` | Change |
|---|---|---|---|---|
| `peak` at 500/s | p50, ms | timeout; 30.6; 15.5 | 24.2; 14.5; 11.8 | -52.6%; -23.9% |
|  | p99, ms | timeout; 282.3; 39.2 | 119.9; 39.5; 28.7 | -86.0%; -26.8% |
|  | Stolen time, s | timeout; 18.9; 7.5 | 21.2; 5.7; 0.6 |  |
| `peak` at 1,400/s | p50, ms | timeout; 67.9; 73.7 | 46.9; 107.1; 37.1 | +57.7%; -49.7% |
|  | p99, ms | timeout; 119.7; 136.3 | 252.0; 171.8; 81.0 | +43.5%; -40.6% |
|  | Stolen time, s | timeout; 9.0; 8.8 | 1.6; 9.4; 3.1 |  |
| `peak`, saturated | Accepted per second | timeout; 1,497; 1,514 | 1,590; 1,521; 1,530 | **+1.6%; +1.1%** |
|  | Stolen time, s | timeout; 8.1; 6.0 | 0.6; 7.4; 5.0 |  |
| `trading_day` at 15,000/s | p50, ms | timeout; 29.7; 35.9 | 114.2; 36.4; 61.2 | **+22.6%; +70.5%** |
|  | p99, ms | timeout; 55.3; 129.8 | 208.0; 71.0; 305.5 | +28.4%; +135.4% |
|  | CPU time per request, µs | timeout; 140.7; 146.9 | 150.4; 153.2; 153.8 | **+8.9%; +4.7%** |
|  | Stolen time, s | timeout; 0.4; 4.4 | 27.3; 0.6; 10.4 |  |
| `trading_day`, saturated | Accepted per second | timeout; 22,971; 24,524 | 25,304; 25,688; 25,796 | **+11.8%; +5.2%** |
|  | CPU time per request, µs | timeout; 111.8; 113.0 | 111.6; 112.1; 112.3 | +0.3%; -0.6% |
|  | Stolen time, s | timeout; 17.9; 7.9 | 1.9; 3.8; 2.2 |  |
| `hot_account` at 1,200/s | p50, ms | timeout; 32.1; 30.9 | 50.4; 29.1; 30.9 | -9.3%; +0.0% |
|  | p99, ms | timeout; 79.4; 79.3 | 151.4; 48.1; 43.8 | -39.4%; -44.8% |
|  | Stolen time, s | timeout; 6.0; 6.6 | 13.8; 1.4; 5.7 |  |

Stolen time was high and uneven, and two runs give release 0.5 a narrow range, so these conclusions are weak.

- **`trading_day` at 15,000/s costs more CPU time per request:** 150 to 154 µs against 141 to 147 µs. The second pair had under 1 s of stolen time in both runs, and differs by 8.9%. The cause was not looked for.
- **Its p50 is higher too:** 36 to 114 ms against 30 to 36 ms. The two worst runs had 27 s and 10 s of stolen time, but the second pair also differs, by 6.7 ms.
- **Both saturated rates are above the range of release 0.5, which does not show a gain.** `44127e4e` had less stolen time in each pair,
  and release 0.5 reached 1,586 to 1,647/s in `peak` and 25,153 to 26,226/s in `trading_day` in the first measurement above.
- The ranges of all other figures overlap, so they show neither a gain nor a loss. The worst p99 was higher with `44127e4e` in `peak` at 1,400/s (252 against 136 ms),
  in `trading_day` at 15,000/s (306 against 130 ms) and in `hot_account` (151 against 79 ms).

## `trading_day` again

`7589a74f` ran with and without [hedges on idle threads](hedging-with-idle-capacity.md), alternating with release 0.5. The phases were `7500:2 15000:2 15000:6`, and the seeds 845201 to 845203. Every reply was checked, without a violation.

| At 15,000/s | Release 0.5 | `7589a74f` | Without those hedges |
|---|---|---|---|
| p50, ms | 61.0; 30.6; 28.3 | 28.6; 30.2; 30.7 | 54.9; 28.5; 30.0 |
| p99, ms | 310; 231; 48 | 47; 238; 224 | 366; 45; 48 |
| CPU time per request, µs | 148.1; 135.5; 140.1 | 143.7; 140.8; 140.0 | 145.7; 140.8; 144.0 |
| Executions per request | 4.06; 4.03; 4.03 | 4.21; 4.23; 4.21 | 3.96; 4.02; 4.02 |
| Network bytes per request | 5,042; 5,090; 5,128 | 5,511; 5,521; 5,502 | 5,023; 5,139; 5,140 |
| Stolen time, s | 5.4; 1.2; 0.3 | 0.8; 0.2; 0.3 | 14.6; 0.5; 1.8 |

The higher p50 and CPU time did not recur. The hedges cost 5% more executions and 8% more network bytes here, and gain nothing that these runs show. They stay on.
With either commit, some runs have a p99 of about 230 ms instead of 47, with 115 ms in agreement. Its cause is not known.

## After the fixes of the reply path

Release 0.5 and `cba89b72` ran alternately as under [Method](#method), with the seeds 912401 to 912403. The phases were `7500:2 15000:5 32000:2 32000:5` and `1000:2 1400:5 2000:2 2000:5`.
Every request was accepted, and every reply was checked, without a violation. No run had over 2.3 s of stolen time.

| Phase | Figure | Release 0.5 | `cba89b72` |
|---|---|---|---|
| `trading_day` at 15,000/s | p50, ms | 31.5; 24.6; 26.5 | 26.5; 26.7; 27.4 |
| | p99, ms | 193.5; 35.9; 44.5 | 42.5; 205.6; 41.9 |
| | CPU time per request, µs | 135.5; 127.7; 135.0 | 137.2; 135.4; 141.2 |
| `trading_day`, saturated | Accepted per second | 25,972; 25,640; 26,778 | 26,288; 25,945; 24,334 |
| | CPU time per request, µs | 110.4; 104.7; 105.9 | **111.0; 112.4; 113.1** |
| `peak` at 1,400/s | p50, ms | 46.0; 27.1; 26.6 | 27.3; 27.6; 31.8 |
| | p99, ms | 81.1; 46.0; 43.9 | 42.7; 46.1; 236.1 |
| `peak`, saturated | Accepted per second | 1,600; 1,601; 1,594 | 1,609; 1,620; 1,588 |

Saturated `trading_day` takes 6% more CPU time per request. All other ranges overlap. The hot account was not timed.

`rolling_upgrade.py --no-patch-rule --replicas 10 --rate 1000` ran twice on that idle machine. Each run had 124,433 replies, no violation and no failed call. The longest waits were 62 and 65 ms.
On a machine with a load average of 130, `20b57305` had 979 ms, and no failed call either.
