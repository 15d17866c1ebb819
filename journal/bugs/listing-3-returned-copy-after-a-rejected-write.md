# listing-3: returned copies are not recognized after a rejected write and a checkpoint

**Found by** a model tester of ordered losses, on real processes. The loss takes more than f faults.

**Symptom.** A deposit in a lost portfolio was rejected, and two checkpoints passed. All three intact stores were put back, and the portfolio stayed lost.

**Cause.** A rejected write raises the version and keeps the digest. The search asked for the new version, and after a checkpoint no log leads back to the old one.

**First fix.** If a search finds that the newest older version on disk has the expected digest, the worker stores the searched version with those pages, as an empty patch, and reports it as present.
It does so only for the stable version of an object whose listing that checkpoint covers, so all open requests for it are suspended until a block orders the return.
A worker whose disk is exhausted reports it as absent, as before.

**What failed.** The first attempt did so in every search, and failed `lost_version_does_not_return_through_an_older_one_with_its_digest`: a version returned without a block, which can give a request two outcomes.

**Test.** `copies_return_after_a_rejected_write_and_a_checkpoint` fails without the fix. On four real replicas, the portfolio now returns.

**Cost.** `WorkerCommand::FindVersion` has a flag. One record in the store's journal and a sync for such a copy.

## Second fix

A model tester found two gaps by reading, and the simulator showed them and a third. Each test fails without the fix.

| Gap | Fix | Test |
|---|---|---|
| A copy that was put back before a checkpoint covered the listing counted as absent, and a replica never searched again for a known loss | It searches its own workers once a checkpoint covers the listing. [returns-1](returns-1-stall-with-one-returned-store.md) also accepts the copy earlier where that is safe | `copies_from_before_a_failed_write_return_before_a_checkpoint_covers_the_listing` |
| The same, if only a worker restarted with the copy | It also searches when a worker joins | `copies_return_with_workers_whose_coordinators_know_the_loss` |
| A search read only the store's index, so damaged copies removed a listing | The worker loads and verifies a copy before it reports it, and writes an older one as the new version instead of patching it | `damaged_copies_do_not_remove_a_listing` |

A worker that cannot write the version now gives no answer, since it could store it after the loss was declared. The cost is one read of each returned copy, and one more search for each listed object.
