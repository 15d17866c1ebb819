# orders-1: a mistyped order identifier and a reservation outside the band were accepted

**Found by** a model review of release 0.5, without a script. It was then reproduced on that release's binary.

**Symptom.** A trade with a mistyped `buyer_order_id` left the reservation beside its position. A reservation outside the price band passed, and its fill was declined.

**Cause.** An identifier that matched nothing was ignored, and `reserve_margin` did not check the band.

**Fix.** From revision 5, such a reservation is `outside_band`. A trade is an error if its identifier names no order that it fills, while the portfolio has another that it could fill.
Refusing every unknown identifier would also refuse each late fill, since an expired order leaves no record.

**Test.** `trade_that_names_another_order_than_the_one_that_it_fills_is_an_error` and `reservation_outside_the_band_is_declined`.

**Cost.** A late fill beside another order of the same instrument and side must be sent again without its identifier. An order far from the market cannot be reserved until the market is near it.
