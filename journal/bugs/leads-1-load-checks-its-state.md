# leads-1: `load` accepted another book than `init` had

**Found by:** a model tester that followed up leads.

**Symptom:** The same rows in another order gave firms each other's portfolios, with equal control totals and roots.

**Cause:** `load` took the owners from its files and the clients from `genesis.toml`, and compared nothing.

**Fix:** `genesis.toml` has a `state_digest` of all objects, the logic version and the imported clients. The loader checks it before it
commits any store, for coordinators and workers, and for `--backup` as well as `--import`. The genesis root could not serve, since a worker
does not compute it.

**Test:** `load_refuses_another_book_than_that_of_init` (margin/cli/tests/cluster).

**Cost:** One optional field in `genesis.toml`; a file of an earlier release lacks it and is not checked. A worker's import keeps an entry
for every object, as a coordinator's does.
