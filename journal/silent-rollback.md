# Commands that undid or repeated accepted requests by default

## The problem

Four commands of release 0.4 gave a wrong result without any fault, and exited with 0. Scripts on real processes showed the first two.

| Command | Effect |
|---|---|
| `restore` without `--archive` | A withdrawal of 15,000,000.00 and its firm's revocation were undone, and the firm withdrew again. One line of the output said so, after the cluster existed |
| `export`, then `init --import` | A keyed deposit applied twice, and a reservation was gone |
| `settle`, repeated after its finish | It started the next settlement |
| `restore`, `audit` and `history` without `--source-cluster` | They trusted the members that the files themselves name |

## The options

**Restore.** The first idea was to require `--archive` or a flag. That leaves the same loss in the documented procedure: an archive is a second or two behind a
cluster that fails, and any amount behind if its archiver had stopped. The migration fixtures are such a case, with a whole round of operations only in their agreement logs.

The second idea was to compare the archive's end with the source's data directories. After a real failure those are lost or on other machines, so the check would pass
exactly when it is needed. No file can prove that a cluster accepted nothing later.

So every restore needs `--accept-loss-after N`, and fails unless its files reach N. An operator who knows the last accepted request gets a real check. One who does not
gets the end's sequence number and time in the refusal. `--until-sequence` does not replace the flag, since it promises to keep later revocations, and those after the
archive's end or in a damaged file are unknown. With `--omit-later-access-changes` it makes no such promise, and needs no further flag.

A source that still runs is the one case that can be detected. Any replica that answers counts, since a minority can regain its quorum.

**Origin.** `audit` and `history` default to `SELEX_CLUSTER`, so most scripts keep working and now verify. For `restore` that variable is the target. `load` needs no flag: the
state digest in `genesis.toml` binds its objects to those that `restore` verified.

**Export.** Keys cannot be carried over: their replies name sequence numbers and settlements that restart. Marking all key tables as lost would make every new keyed
call fail for 24 hours. Refusing the export would hurt daily reports, which lose nothing. So the manifest records what is omitted, and the import refuses.
The record of keys errs towards a refusal, since a key index remains after its keys have expired.

**Settlement.** Refusing a repeat at an unchanged price version is a guess, since prices keep arriving. Only the caller knows which settlement it means, so each
after the first needs `--id`. The operation `start_settlement` had the same default, and from revision 4 on needs its identifier too. An idempotency key is no
exception, since it expires after a day.

**Directory sync.** Some network file systems fail `fsync` of a directory with `EINVAL`, which failed every backup there. Ignoring the error would skip a sync, so one
function now syncs the whole file system in that case, for commands and stores alike.

## What failed

The first version read the archive's last file before every replay, only for the time in the refusal. The test of an interrupted restore, whose last file blocks, caught it.
