# listing-3: returned copies are not recognized after a rejected write and a checkpoint

**Found by** a model tester of ordered losses, on real processes. The loss takes more than f faults.

**Symptom.** A deposit in a lost portfolio was rejected, and two checkpoints passed. All three intact stores were put back, and the portfolio stayed lost.

**Cause.** A rejected write raises the version and keeps the digest. The search asked for the new version, and after a checkpoint no log leads back to the old one.

**Fix.** If a search finds that the newest older version on disk has the expected digest, the worker stores the searched version with those pages, as an empty patch, and reports it as present.
It does so only for the stable version of an object whose listing that checkpoint covers, so all open requests for it are suspended until a block orders the return.
A worker whose disk is exhausted reports it as absent, as before.

**What failed.** The first attempt did so in every search, and failed `lost_version_does_not_return_through_an_older_one_with_its_digest`: a version returned without a block, which can give a request two outcomes.

**Test.** `copies_return_after_a_rejected_write_and_a_checkpoint` fails without the fix. On four real replicas, the portfolio now returns.

**Cost.** `WorkerCommand::FindVersion` has a flag. One record in the store's journal and a sync for such a copy.
