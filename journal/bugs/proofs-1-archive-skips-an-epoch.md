# proofs-1: an archive skipped an epoch, and a later cluster file did not verify its proofs

**Symptom.** The test that replaces all four replicas failed once in CI: the last cluster file did not verify a proof from `proof extract`. The first file did. A script with the same steps failed in 3 of 24 runs on a busy machine.

**Cause.** A new member stored the checkpoint from which it joined as that of the previous epoch, and later members copied it. That checkpoint already has the next replacement. In a quiet cluster it ends at the same request as the next epoch's checkpoint, and no two archive files end at one request.
The archiver took the median offer, so it skipped the next epoch. Forwards that is harmless, since the checkpoint names the next members. Backwards, two replacements can leave fewer than f + 1 common signers. All three failed archives lacked the file that ends at request 2.

**Fix.** A new member fetches the previous epoch's checkpoint from its peers, as it does for earlier ones. The archiver enters an epoch at the earliest valid offer, which a faulty replica can use for one small step per epoch. None of 36 runs then failed or lacked that file.

**What remains.** An epoch can still be skipped if every replica that answers has only such a late checkpoint, after wipes during replacements in a cluster without traffic. A cluster file from the time of the request always verifies the proof.
