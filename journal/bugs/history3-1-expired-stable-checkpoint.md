# history3-1: a replica never adopted a stable checkpoint that it had built and discarded

**Found by** a model tester of recorded histories.

**Symptom.** One replica was away for 12 to 22 s while objects were lost. After its return, its stable checkpoint stayed older than its peers'. The loss was never listed, since that needs equal stable checkpoints, and so no later checkpoint became stable.

**Cause.** A replica that catches up builds checkpoints so fast that they expire before it asks for a certificate. It ignored the certificate of an expired one, because installing it would discard the later outcomes, and relied on the next.
It also dropped a candidate for a transfer that it had built meanwhile, and never asked for that certificate again.

**Fix.** If no checkpoint becomes stable within 2 s and a quorum's delay, the replica downloads the tables that differ. A downloaded checkpoint that it has already built is stabilized like its own, so the later outcomes stay.

**Not chosen.** Keeping the checkpoints that heartbeats name as stable fails if the heartbeat arrives after the expiry.

**Test.** `expired_checkpoint_becomes_stable_if_the_peers_have_no_later_one` (sim).

**Cost.** One more download of changed tables while checkpoints are over 2 s apart and this replica has discarded the stable one.
