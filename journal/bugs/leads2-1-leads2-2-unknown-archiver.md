# leads2-1 and leads2-2: a refilling replica took an unknown archiver for none

**Found by** a model tester of earlier testers' leads.

**Symptom.** An archiver was away while replicas refilled one after another, each reaching only one peer for 3 s. In leads2-1 they took the position of a second, later archive.
In leads2-2 they evicted unarchived records for their size limit, and never fetched them again. All stayed healthy, and the first archive ended with a gap.

**Cause.** A refill needs one peer, but the position needs f + 1. Only the release by age distinguished an unknown position from none.

**Fix.** One function, `get_last_releasable_sequence`, decides for the age, the size limit and former versions of datasets. It allows nothing until the replica has a position, or 2f + 1 replicas deny one.
Until then the replica is not complete, and accepts an archive only if 2f peers have reported and none of them names an earlier position. One of any 2f peers knows a confirmed one.

**Tests.** `later_archive_is_not_accepted_while_the_position_is_unknown`, `archive_is_accepted_if_no_reported_position_precedes_it`, `size_limit_releases_nothing_while_the_position_is_unknown`.

**Cost.** A replica that hears fewer than 2f peers exceeds its size limit, and abstains if its disk is about to fill. It confirms no first attachment either.
