# forwarding-1: entry replicas forwarded nothing for up to a minute after a slow link

**Found by** [the comparison with a new cluster](../cost-after-recovery.md), in the simulator's seed 1 with the real agreement.

**Symptom.** Over 10 s after all links had recovered, the clients sent up to twice as many messages per request. Entry replicas answered `NotForwarded`, so those requests went to all replicas.

**Cause.** At a low rate, a replica forwards only while the byte window's least limit is whole. [A queue halves that](order2-1-overload-of-slow-replica-links.md), and each of four round trips per second restored 256 of up to 57,344 bytes.

**Fix.** A round trip within 10 ms of the base round trip shows a link without a queue, and restores 2 KiB. Others keep the small step, since [doubling after each timely one](window-1-throttled-long-links.md) failed on overloaded links.

**Tests.** `forwarding_resumes_within_seconds_unless_the_link_still_has_a_queue`, and `seeds_are_safe_live_and_reproducible_over_the_production_agreement`, which failed without the fix.

**Cost.** None was shown. `results_continue_while_links_of_1_mbit_are_overloaded` failed with 1 of 32 other seeds (3,658 failed calls in a row, against a limit of 3,000), and with 2 before (3,015 and 3,112).
A link whose round trip varies by over 10 ms still recovers slowly.
