# reserve-2: the reserve of the reply quota evicted sessions that were in use

**Found by** a model tester of recent fixes. It is a regression of the [reserve](K18-client-at-its-reply-quota.md#replies-that-cannot-be-acknowledged).

**Symptom.** A client of weight 1 had 150 light sessions, and three that started 2,500 reads at a time. Without any fault, a third of those reads and about ten deposits without a key ended with an unknown outcome.
The proof of an evicted session's gaps lowered that to 3,079 of about 245,000 reads.

**Cause.** The reserve admitted 1.25 quotas, but eviction still began above one quota. Each request then evicted active sessions until the excess was gone, also the one with the backlog.

**Fix.** From revision 3 on, both limits for evicting an active session are higher by the reserve. So only exempt requests can exceed them, as before the reserve.
[overlap-1](overlap-1-ended-sessions-fill-the-quota.md) later merged and raised these limits.

**Test.** `replies_in_the_reserve_displace_no_active_session` failed without it. On real processes with a debug build, four runs of that load had no unknown outcome, and neither had the control with 50 light sessions.
Four runs with only this change reverted had 2,186 to 3,534 each.

**Cost.** A client with over 64 sessions can retain 2.25 quotas instead of two. Its backlog is slower, probably because evictions no longer free the quota.
In two simultaneous pairs of runs, the heavy sessions got 200,000 replies instead of 376,479, and 90,000 instead of 140,359. The light ones got 24% and 32% more.
