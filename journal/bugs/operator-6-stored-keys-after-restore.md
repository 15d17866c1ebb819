# operator-6: a key of release 0.1 applied twice after a restore

**Found by:** A model tester (operations).

**Symptom:** After a backup and a restore, the gateway no longer found a key in its `--state-directory`, and deposited again.

**Cause:** A record's digest covers the cluster's identifier, which a restore changes.

**Fix:** `restore` lists each source cluster, with the last request that it kept, as `restored_from` in `cluster.toml`. A backup keeps the
list. The gateway looks a key up under each of them. A stored response past that request is ignored, since its effect is lost. A record
without a response has an unknown outcome.

**Test:** `key_that_the_old_gateway_stored_has_no_second_effect_after_two_restores` in margin/cli/tests/migration/release_0_1.rs;
`key_survives_a_restore_that_keeps_its_effect` in crates/selex-gateway/src/stored_keys.rs.

**Cost:** An optional field in `cluster.toml`. A cluster that an earlier release restored lacks it until the operator adds it.
