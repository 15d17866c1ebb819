# One retention limit in place of the sessions' eviction classes

## Problem

A killed program never acknowledges its last replies. Release 0.4 charged them to the client's quota, and then needed six classes of eviction and a discount that grew with
the requesting session's age, so that they would not starve a running program. A new session was still starved ([overlap-1](bugs/overlap-1-ended-sessions-fill-the-quota.md)).
The [reply credit](reply-credit.md) and the acknowledgement on close fixed only programs that end properly.

## Decision

The quota had two jobs: flow control for running programs, and a bound on the state. They are now two numbers.

- The quota and its reserve count only sessions that were used within the last second.
- All replies count against a retention limit, 32 MiB higher. At that limit, or at 1,024 sessions, the least recently used session is evicted.
- A session beyond the latest 64 expires as before, after 30 s or an hour.

The old rules are in `state/session/replay.rs`, which only requests of revisions 0 to 3 reach.

| Option | Why not |
|---|---|
| Evict sessions with only repeatable replies first | If killed programs fill the limit with writes without a key, each request then evicts a running program's session |
| Evict any session at the limit | One program's backlog spans several sessions, which a slow cluster makes look inactive. Its writes without a key would get an unknown outcome, as in [reserve-2](bugs/reserve-2-eviction-for-the-reserve.md). So the latest 64 stay, and the request is refused |
| Charge a reply's real size | That is unknown when the next request is ordered |

## Cost

A faulty client of weight 1 can now keep 37 MiB of replies in each checkpoint, instead of 13 MiB. A paused program loses the reply to a write without a key once other programs
of its client have left that much, or opened 1,024 sessions, even if those only read. It then gets an unknown outcome.

## Tests

`short_lived_writers_starve_no_new_session` was an expected failure, and passes. `backdated_sessions_get_a_bounded_discount` tested the discount's bound, and is replaced by
`replies_of_inactive_sessions_end_at_the_retention_limit`. The other 29 scenarios of sessions pass unchanged. The load of overlap-1 was not repeated on real processes.
