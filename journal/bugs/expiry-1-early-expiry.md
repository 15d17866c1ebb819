# expiry-1: an instrument could expire years early

**Found by** a model review of release 0.5, without a script. It was then reproduced on that release's binary.

**Symptom.** `expire_instruments` ended a contract nine years before its date. Its positions lost their margin, and nothing can undo that.

**Cause.** The expiry date only limited the firms' trading.

**Fix.** From revision 5, a day before the expiry date is an error without `confirm`. That check precedes the bands', so a house that confirms an `outside_band` has already passed it.
A second flag would be stricter, but clients of 0.5 could not send it.

**Test.** `expiry_before_the_expiry_date_needs_confirmation`.

**Cost.** An early termination needs `confirm`. An instrument without a date is not checked.
