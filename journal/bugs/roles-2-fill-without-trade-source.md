# roles-2: a firm that lost `trade_source` cannot book its own fill

**Found by** a model tester, by reading. The manual of release 0.3 said that a fill passes whatever happened to the roles, except a suspension.

**Symptom.** On ten replicas, a firm with `trade_source` reserved ten contracts and booked a fill of one. After `client update --roles firm`, its next fill was rejected for
the missing role. The same fill from the clearing house applied.

**Cause.** That manual also says that only the clearing house and a `trade_source` may send `book_trade`. For this request the two sentences contradict each other.

**No fix keeps both.** The role decides, as in release 0.3. A `book_trade` has no other side, and passes as a fill at any better price within the band, so it can create money.
An operator removes the role to end that at once, and reservations must not prolong it. The reservation itself holds: the clearing house's fill needs no further margin.

**Test.** `only_the_clearing_house_fills_an_order_once_its_firm_is_no_trade_source` states this choice. It is not marked as expected to fail.
