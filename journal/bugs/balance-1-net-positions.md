# balance-1: the files had a net position

**Found by** a model tester of release 0.5.

**Symptom.** Two long sides of one cleared trade imported. An export during a settlement had a net position in an expired instrument.

**Cause.** Only the counterparty's existence was checked. Each portfolio closes its expired positions at its own next write.

**Fix.** The import sorts the sides of cleared trades on disk, and requires two opposite ones. The export closes every expired position at its final price, which changes no amount.

**Test.** `cleared_trade_needs_two_opposite_sides`, `export_during_a_settlement_has_no_net_position_in_an_expired_instrument`.

**Cost.** A cleared lot of a new book takes its temporary disk space twice. One without its other side needs the `lot_kind` `booked`.
