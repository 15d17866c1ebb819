# A restart behind slow links

## Problem

A replica that restarted behind links of 32 KB/s took several times as long as in release 0.1. To reproduce it, four idle replicas ran behind
a loopback proxy. One was killed, and restarted 15 s later with each of its connections limited to 32 KB/s per direction. It received 1.8 MB
before `/readyz` passed, against 0.25 MB in 0.1.

## Causes

Counting the received bytes by message type showed two responses that were repeated while their first copies were still queued.

- **Manifests.** A lagging replica asked each peer for its checkpoint every 400 ms. The response was 16 KB, which is 41 KB/s per link.
- **Agreement summaries.** Each frame of a replica that abandons an old view was answered with the newest certificates. A replica whose
  inbound queue exceeds the view timeout abandons every view, so the queue sustained itself.

The first guess was that manifests explained everything. The simulation showed them, but became ready within 3 s regardless, so it did not show the second cause.

## Options

Each figure is one run, on a machine with a load average near twice its core count. Development builds are compared with 0.1's release build.

| Version | Seconds until first ready | Until ready for good |
|---|---|---|
| 0.1 | 2.8, 2.9, 3.1, 8.5, 8.7 | 7.7, 8.0, 8.5 |
| 0.2 | 12.6 | not measured |
| Before | 23.8, 24.8, 25.2 (19.1 as a release build) | not measured |
| One outstanding manifest request per peer, with a timeout of 2 s | 15.3, 16.3, 19.8 | not measured |
| Certificates once per view, repeated after 200 ms | 2.8, 2.9 | 11.7, 13.8 |
| **Both** | 2.7, 2.7, 2.9 | 7.3, 7.8, 8.7 |

A backoff for the manifest request would also cover manifests that take over 2 s. It was not built, since it would grow during a partition and then delay the recovery.

## What remains

In every version the links are full again for some seconds after the replica is first ready, and it is briefly not ready. The largest share of the bytes is agreement's votes.
With an empty disk, or with 32 KB/s for all links together, neither release nor the code before this change was ready within 40 s. Those cases were not run again.
