# prices-1: an option could have a negative price

**Found by** a model review of release 0.5, without a script. It was then reproduced on that release's binary.

**Symptom.** `update_prices` accepted it, and so did an expiry, a listing, a trade, a correction and a reservation.

**Cause.** Futures may have negative prices, and no check distinguished options.

**Fix.** From revision 5 it is an error, also with `confirm`, and the import of a new book refuses it. A negative price from an earlier revision can still be repeated, cancelled, traded at and exported.

**Test.** `negative_price_of_an_option_is_an_error_even_if_confirmed`, `negative_option_price_of_revision_4_is_repeated_cancelled_and_replaced` and `negative_price_of_an_option_is_refused`.

**Cost.** A spread that is quoted below 0 must be listed as its legs, or as a linear instrument.
