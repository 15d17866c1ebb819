# Datasets

## Problem

A historical-simulation model needs a matrix of 200 MB to 1 GiB. A shared object has at most 24 MiB, and a request 64 KiB, so the matrix took thousands of
writes. While it was replaced, one unchanged portfolio got 67 different answers.

## Options

None of the rejected options was built, so their figures are calculations.

| Question | Option | Verdict |
|---|---|---|
| Where the bytes travel | As ordered writes to objects | Backups and archives would need no code. But 1 GiB is 16,384 requests in every replica's log and history, and a plan has 32 objects |
| | As objects outside the order | Checkpoints would list 131,072 pages per GiB, and a kernel would get no contiguous slice |
| | **One file on each worker, with connections and a thread of its own** | Chosen. A transfer delays no fetch of an object |
| How a task learns its version | A field in `Task` and `Context`, like the logic version | Every request pays for it |
| | **The order replaces the plan's identifier by that of the version, as it does for table nodes** | Chosen. Speculation already compares plans, and a replay derives them. The input is `Absent`, so the tracker is unchanged |
| What authorizes an upload | A quota and an expiry at each worker | A clock could delete a version just before its activation |
| | **An ordered request that stages the digest** | Chosen. The replicated state bounds the bytes, and deletion follows from it. It costs a second ordered request |
| Who counts the 2f + 1 copies | Voters abstain without the file | A correct leader's block could fail, so ordering would wait for a dataset |
| | Signed statements in the activation | It would only protect against an administrator, who can already force an abort |
| | **The administrator's client** | Chosen, as for the health check of `replace` |
| How a service reads | A mapped file | An evicted page would be read again without verification, and a truncated file would end the process |
| | **A verified copy in memory** | Chosen. It costs the dataset's size in every worker |
| The digest | A hash of the chunks' hashes | Users could not compute it |
| | **BLAKE3, with chunks as subtrees** | Chosen |

Workers also serve incomplete files. The client can then move to another worker every 10 s without sending everything again, so a faulty worker costs only that time.

The workers run the service's check of the format, and not the client, since a gateway and the Python package do not have the service.

A restart starts from a checkpoint that may precede a version's staging, and a worker must not take that file for garbage. So a file's name has the version's number, and the
coordinator allows deletions only up to the last number that it knows.

## What failed

An empty table first added 8 bytes to each manifest. That took `saves_write_deltas_without_bursts_and_the_journal_levels_off` to 384,116 bytes, where its limit
is 384,000. A presence byte failed too, so the table's presence is now a bit beside `has_unchecked_owners`. The next field in the manifest will meet the same limit.

## Measurement

One run of `examples/accounts` on a shared and overloaded 32-core machine, with three of four replicas running and one disk. 32 callers used the gateway, and compared each
reply with a second account that was paid the rate of the version that the reply named. The first upload of 1 GiB took 13 s, and its replacement under load 18.5 s. No call failed or was wrong.

| Calls that started | Count | Median | 99th percentile | Slowest |
|---|---|---|---|---|
| Before the replacement | 7,893 | 31 ms | 101 ms | 2,210 ms, not investigated |
| During it | 14,351 | 35 ms | 122 ms | 194 ms |
| In the 8 s after it | 6,110 | 37 ms | 88 ms | 478 ms |

Each replica's peak memory was 2.3 GiB.

Later, commit `7fabe8c` ran `DATASET_MIB=1024 cargo test --release replacement_under_load` in `examples/accounts` three times on an idle 32-core machine. Each run replaces 1 GiB twice under
8 callers, once with a replica down. The six replacements took 9.5 to 12.3 s. None of about 25,000 calls per run failed, each reply matched the one version that it named, and the slowest took 238, 243 and 911 ms.

## The count of copies moved to the replicas

With the count in the client, any program with an administrator's key could activate a version that no replica had, by mistake too. Its readers, and with them all checkpoints, would then wait.
The activation now has signed statements of 2f + 1 members, which each replica puts in its status. Every replica verifies them when it applies the command, so ordering never waits for a file.
A replay does not follow the membership, and takes this outcome from the certified record.

## Next

- Count a wrong chunk as evidence for a demotion. Now it is only logged.
- Record activations in a benchmark's history, so that `check` can follow a replacement.
