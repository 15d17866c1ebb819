# margin-16: reservations defeated `reduce_only`

**Found by:** a model tester of the margin service.

**Symptom:** A restricted firm opened and reversed positions through reservations.

**Cause:** Any order that did not raise the worst case could be reserved, and its fill skipped the role's check.

**Fix:** From revision 3, such a firm's order must lower the requirement, before and after the other open orders fill. The reservation
records the restriction, and the firm's own fill must still lower the requirement: other trades may have closed the position meanwhile.

**Test:** `restricted_firm_cannot_raise_its_requirement_through_a_reservation` (margin/service/tests).

**Cost:** Four more valuations per reservation of a restricted firm.
