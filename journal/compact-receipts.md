# Compact receipts

## Problem

With ten replicas, each request causes 36 receipts. They were about 2.6 KB of the 9.9 KB that a request of `trading_day` sends in all. Each was
also a heap value that one thread decoded and another freed.

## Options

The sizes are counted, for an encoded outcome of 110 bytes, and include all nine recipients of each of four executors.

| Option | Bytes per request | Verdict |
|---|---|---|
| One full receipt of 154 bytes and three of 44 | 2,574 | The previous design |
| One digest for all requests of a block with the same executors | about 1,000, with the changes of the last row | Rejected, see below |
| 8-byte tags with a secret key per link | about 1,030 | Needs key agreement, and a hash per recipient |
| 16-byte digests that cover the block, relative fields, and only digests among executors | 1,272 | Chosen |

**A digest for a group of requests** can be checked only when the full receipts of all of them have arrived. Those come from different
executors at different times, so one slow execution would delay the certification of its whole group. One wrong full receipt would cost a
round trip for details, for each group that a liar takes part in. The groups are also small: at 21,000 requests/s a block has about 33
abbreviations per replica, which divide among nine senders of full receipts. That leaves about 10 bytes per receipt, against 19.

**16 bytes were rejected earlier** (receipts-and-confirmations.md), because a client and a replica could search for a collision in 2^64
steps: they vary the state so that one request has many right outcomes, and vary the wrong outcome. The digest now covers the block's digest
in place of the request's. A block and its ancestors determine the right outcome, so each hash input prefix has one target, and the search
is for a second preimage: 2^128 steps, which is Ed25519's level. A full receipt keeps four bytes of the request's digest. They only detect
an order that has diverged beyond f faults, since a liar could always copy the right value.

**Executors need no full receipt.** An executor has f fellow executors, so f + 1 matching receipts include its own execution or a
substitute's, and both have the outcome. This needs one batch per peer instead of one broadcast. In return, a peer that waits for a
receipt no longer makes the sender emit a frame to all others.

Measured on `trading_day`, a request now sends 7.9 KB instead of 9.4 KB ([runs](tracking-and-worker-overhead.md#measurements)).

A batch is one buffer. The tracker decodes it in groups of 32 on its own thread, and an abbreviated receipt needs no allocation. The thread that
reads the link decodes it once too, so that a malformed receipt still bans its sender.

One test changed. `LateReceipt` repeated a liar's first receipt to any peer, which now may be an abbreviation that its victim must
reject. It repeats the first receipt that was addressed to the victim.
