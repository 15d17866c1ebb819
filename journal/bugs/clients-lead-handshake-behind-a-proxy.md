# A client could not connect through a proxy with a round trip of 2 s

**Found** from a lead.

**Symptom.** Through a TCP proxy with a round trip of 2 s or 2.8 s, `selex call` had no connection after 60 s. With 1.5 s it succeeded after 13 s. The manual allows 3 s.

**Cause.** A dialer's second attempt allows 6 s for the handshake, but a listener allowed 3 s. That suffices on a direct link, where the listener's part takes one round trip.
A proxy connects before the dialer's first bytes arrive, so it takes up to two.

**Fix.** A listener allows as long as a dialer's longest attempt. The calls then succeeded after 16 s and 21 s.

**Cost.** A stalled handshake holds its socket for 6 s. Their number is still limited to 256.

**Test.** `link_connects_through_a_proxy_with_a_long_round_trip` in `crates/selex-transport/tests/links.rs`.
