# Release 0.2 on separate machines

Pairs are p50/p99 in ms. Bold figures missed that release's targets.

## The slice, before the release

`workloads/slice.toml` has the full size's state and rate per worker, on two workers per replica. This is one run of commit `1e60aea`,
on ten 4-core coordinators, twenty 8-core workers and one 8-core load generator, all virtual, with a round trip of 2 to 3 ms. An execution
cost 4.71 ms. None of 414,498 requests was unanswered, and the 1/32 of the replies that were checked had no violation.

| Offered | Figure | Target | Measured | Release 0.1 |
|---|---|---|---|---|
| 2,500/s | p50; p99, ms | | 29; 86 | |
| 5,000/s | p50; p99, ms | 25; 45 | **41; 89** | 41; 83 |
| 4,000/s, three replicas faulty | Steady p99; longest wait, ms | 60; 200 | **299; 386** | 103; 207 |

All requests were accepted during the fault. The p99 of sampled seconds was 357 and 192 ms at 5 and 10 s after the onset, and then 81 to
106 ms. The run had 4.017 executions per request. One run of the earlier commit `5caa8a6` saturated at 6,757 requests/s without faults.

## Single runs of `1ece356`

| Setup | Figures |
|---|---|
| Slice | 32/62 at 5,000/s, with 155 KB fetched per request. Saturated at 7,920/s |
| Slice, three faulty | A steady p99 of 84 at 4,000/s, with 300 KB. Saturated at 5,020/s |
| Full size | 41/137, 64/155 and 238/494 at 10,000, 25,000 and 40,000/s, with 270 KB. Saturated at 43,000/s |
| Full size, three faulty | At most 33,300 of 40,000/s accepted, with 400 KB. No stable checkpoint for 50 s |
