# leads-8: a firm released the house's reservation from release 0.2

**Found by:** a model tester that followed up leads.

**Symptom:** After the upgrade, the firm withdrew the margin, and the house's trade failed.

**Cause:** Release 0.2 stored no origin, which counted as the firm's.

**Fix:** From revision 3, only the house releases a reservation of unknown origin. A `trade_source`, which is trusted, may still fill one.

**Test:** `firm_cannot_release_a_reservation_of_unknown_origin` (margin/service/tests).

**Cost:** For up to an hour after the upgrade, a firm cannot release its own old reservations.
