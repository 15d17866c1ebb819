# margin5-8: an instrument without a date expires without `confirm` (open)

**Found by** a model tester of margins.

**Symptom.** A mistaken `expire_instruments` lowered a requirement from 6,100,230.00 to 3,214,350.00, which cannot be undone.

**Cause.** `check_expiry_date` passes an instrument without a date.

**Fix.** Not attempted. It changes a rule of revision 5 and the verification's model, which could not be checked again before the release. The same `confirm` also overrides the price band, so a plain refusal would remove that check from every such final price. A fix should check the band first.

**Test.** `expiry_of_an_instrument_without_a_date_needs_confirmation` is an expected failure.
