# polls-1: a request that was never answered took the polls of another

**Found by** the unit test `paced_requests_resume_when_the_backlog_is_gone`, which failed at random. It was never released, and no answer was wrong.

**Symptom.** With seeds, 5 of 200 runs failed: a request without an answer was not polled for 1.5 s, although all later ones had been accepted.

**Cause.** A request counted as overtaken only until its first poll. If that poll got no answer and the client had no further acceptance, it needed the one poll per second that stands for all stalled requests.
A request for a hanging object could take that poll each time, so a lost reply was fetched only at its attempt's expiry.

**Fix.** An overtaken request stays overtaken, and polls with its own backoff. It does not take the poll of the stalled ones.

**Test.** `overtaken_request_keeps_polling_while_another_is_never_answered` fails without the fix.

The tracker's tests drew their keys, sessions and reply secret from the operating system, and numbered requests by the real clock. All jitter derives from digests, so any of them could fail at random.
They now follow from `SELEX_SIM_SEED`, which is 1 by default, and from the simulated clock.

**Cost.** While a client has no acceptances, each of its overtaken requests polls once a second, within the window of repeats.

With 101 seeds, only `throttled_backlog_keeps_its_rate_while_ordering_takes_2_s` failed, with 11 of them. It always had a fixed seed, and failed with 10 of 50 before this fix. That is [K18](K18-client-at-its-reply-quota.md).
