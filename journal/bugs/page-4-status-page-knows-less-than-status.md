# page-4, page-5: the status page knew less than `selex status`

**Found by** a model tester of the status page.

**Symptom.** A replica with a draining or dead worker was "healthy", without an event. The headline of an overload that refused 70% of the calls named only "3% late".
With two of four replicas down it said "4 faulty". The recovery from a short pause was not listed. On a phone, the headline and the gateway's page were unreadable.

**Cause.** The warnings were formatted inside the command, so each new one missed the page. Events covered only changes to or from a faulty state, which "suspected" to "healthy" is not.
The survivors of an outage are stalled, which counts as faulty. The gateway's page had no viewport, and neither page a narrow layout.

**Fix.** `ClusterStatus::list_notices` is the one list for both. A notice carries the texts of its events, so a new one reaches the page and its events by itself.
A notice does not end while its source is unreachable. Every change of a replica's state is an event. The headline names missing workers, drains and refusals, and the page adds their rate.
The share of refused calls is unknown to the replicas, since clients end most of them without sending them. Stalled survivors are counted apart in the text; the counts that decide a stop are unchanged.

**Tests.** The unit tests of `notices.rs` and `events.rs`, `headline_of_an_overload_has_the_rate_of_refusals`, and in Chromium `test_page_shows_workers_drains_and_archivers`, `test_pages_fit_a_phone` and `test_page_follows_the_cluster`.

**Cost.** A replica that is often suspected adds events, which replace only its own. `selex status` prints archivers and the revision above its events.
