# firms-4: a `reduce_only` firm raised its requirement against an open reservation

**Found by** a model tester of the firms' interfaces.

**Symptom.** Long 1 with a purchase of 1,000 reserved, it sold 900 and released the reservation.

**Cause.** A trade had to lower only the requirement with all open orders.

**Fix.** From revision 3, it must lower the requirement without them too.

**Test.** `restricted_firm_cannot_raise_its_requirement_against_an_open_reservation` (margin/service/tests).

**Cost.** None.
