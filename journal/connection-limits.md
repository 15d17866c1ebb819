# Floods of connections and agreement messages

Four addresses with 1,024 anonymous connections each could hold all 4,096 of a port, as the limit's own test showed. A lower
limit per address would only raise that number, and would hurt clients behind one NAT. Instead a full listener closes the
newest connection of the address that has the most, so a lockout takes 4,096 addresses.

Small agreement messages have no rate limit. By reading, not by measurement: peers take turns and each queue is bounded, so a
flood costs CPU time but starves no peer. A limit would also delay the backlog of a correct peer after a pause, and would
need its own measurements, so `docs/guarantees.md` states the gap instead.
