# stress-1: an attempt of an earlier revision stopped all ordering

**Found by** a model tester of faulty clients.

**Symptom.** A suspended firm sent a request, and then a later attempt of it with the revision of release 0.2 and an unlimited deadline. No block was
ordered again, so the firm could not be revoked.

**Cause.** All attempts of a request have one digest, which omits the revision. An attempt with a pooled digest replaced the pooled one before any
check. Each leader proposed it, and the voters found the whole block invalid.

**Fix.** The pool has two entries, `insert` and `update_attempt`. Both now follow `find_new_request_client`, and so does the screening before the
signature check. A later attempt that fails it leaves the pooled one unchanged. The proposer needs no second check of the revision, since nothing
else enters the pool. Comparing the voters' other rules with the proposer's left one difference, [stress-3](stress-3-proposal-beyond-voters-limit.md).

**Test.** `attempt_of_an_earlier_revision_does_not_replace_a_pooled_one`.

**Cost.** Two session lookups per later attempt.
