# Knowing that the history is complete

## Problem

An outside check wiped each replica in turn, as soon as all were healthy, and lost 85% of 300 MB of history. Health ignored the refill, and
could not have used it: a restarted replica saw a gap before its oldest record, and could not tell released records from lost ones.
The same check found that a stop used up the retention, and that new members lacked the certificates of earlier membership epochs.
The archiver then trusted the newer `cluster.toml`, and wrote a file that the audit rejected.

## Where the history begins

| Option | Verdict |
|---|---|
| A replicated first sequence number | Not built. The size limit follows each disk's free space, so releases would have to be ordered |
| Each replica stores what it released | Not built. An old or empty disk has the wrong value, which is the case that matters |
| Believe f + 1 peers that lack a record | Wrong: f liars and one lagging peer suffice |
| Wait for all peers | One liar blocks health forever |
| **2f peers lack it, besides this replica** | Chosen. They share a correct replica with the 2f + 1 that synced the record, and that one has released it |

Replicas broadcast an inventory four times a second. Unless all peers lack an item, the others get 10 s to deliver it. For certificates
that wait is the only protection against a lagging majority, since a voter need not have seen the certificate.
The inventory also carries the archiver's position; otherwise wipes in turn erase it. A replica tells an archiver that records are discarded
only after this decision, so a refill cannot cause a false gap.

## Certificates

One checkpoint per epoch is kept forever. The old index had one per sequence number, but two epochs can share one on a quiet cluster. For the same
reason an archive's next file may be verified with the replacement that its last file has ordered. A new member verifies the epochs backwards.
Both directions assume that at most f keys of any one epoch are ever misused, also after their replacement.

The periodic checkpoints only shorten an archiver's steps. They travel with the records, and completeness does not wait for them.
The certificates that earlier releases stored at a membership change count as periodic ones.

## Refill rate

The old refill asked for 1 MiB, verified and wrote it, and paused. Now it asks for 4 MiB, and again as soon as they are verified. Peers get equal
shares of time, not of requests, so that a slow liar cannot set the pace. The parts were not measured separately.

Four replicas on loopback, on a busy machine, each losing the history of 500,622 requests in turn; both versions ran side by side:

| | Bytes | From the start until refilled | Rate |
|---|---|---|---|
| Before, release build | 143 MB | 10.6 to 10.9 s | 13 to 14 MB/s |
| After, development build | 151 MB | 0.92 to 1.02 s | 167 to 191 MB/s, of a budget of 200 |

One request is in flight, so a round trip of 50 ms would cap the rate at 84 MB/s. More would need requests for unverified positions.
