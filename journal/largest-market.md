# A million instruments of release 0.1

## Problem

Release 0.1 stored 1,000,000 instruments with prices of up to 10^12 in 8 bytes each. Its lots count their profit from the price at
the upgrade, the mark, so a migrated instrument needs a price (41 bits), a mark (40) and a class (6). Release 0.2 packed prices below
2^28 into 8 bytes, and `migrate` refused a cluster with more than 15,850 larger ones. That broke the promise on stored data.

## Options

| Option | Result |
|---|---|
| A denser word | Impossible: 87 bits each are 10.9 MB, and an object had 8.4 MB |
| A word with the mark and a short difference | It migrates, but refuses updates once 15,850 prices have moved far. That is worse than a refusal at the start |
| Marks in a second shared object | It changes the plans of released payloads |
| Convert the portfolios in `migrate`, so that no marks are needed | A checkpoint cannot be signed again offline |
| A 16-byte format, in objects of 16 MiB | It needs a fourth format as well as a new limit |
| Shared objects of 24 MiB | Chosen. The existing format 2 takes 24,008,192 bytes at any prices |

Ordinary objects keep 8 MiB, since a request may fetch them. Only the links that carry objects accept larger frames. A request of revision 1
keeps the old limit and its error message. The service's hook in `migrate` had no other use, and is deleted.

A test runs such a cluster through an update, a wiped replica's repair, an export, an import, a backup and a restore. Its speed under load is not measured.
