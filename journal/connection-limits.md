# Floods of connections and agreement messages

Four addresses with 1,024 anonymous connections each could hold all 4,096 of a port, as the limit's own test showed. A lower
limit per address would only raise that number, and would hurt clients behind one NAT. Instead a full listener closes the
newest connection of the address that has the most, so a lockout takes 4,096 addresses.

Agreement frames at first had no rate limit, for fear of delaying the backlog of a correct peer after a pause. The limit now has a burst that covers
a whole mailbox, so that backlog passes. Coordinator messages have the same kind of limit, before they are decoded.

Limits for fetches were per connection, and did not count the frame that was being written. One replica's 256 worker keys could therefore pin 5 GB
(by reading). They now apply per replica, and include that frame.

A replica could also announce the keys of correct workers as its own, and leave responses unread: correct workers were then refused as over their
share, and half of all requests were never answered. Letting the first announcement of a key win would reward the faster liar, and the TLS handshake cannot help,
since the correct worker does hold the key. So a worker signs its replica, identifier and address, and peers check that once per change.

Refusing fetches of a demoted replica was rejected: it refills while demoted, and executes in the last round of an escalation.
