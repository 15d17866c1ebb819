# K9: wrong clocks ended reservations early

**Found by:** a model tester that reproduced the known issues.

**Symptom:** After a start with clocks two hours ahead, the margin of a one-hour reservation was withdrawn within seconds. ordering-8 had
the same effect.

**Cause:** A reservation expired by block time, which follows the system clocks at a start.

**Fix:** From revision 3, its duration must also have passed in running time. `history` prints `running_time_us`, so that the independent
model can follow the rule.

**Test:** `step_of_the_block_time_ends_no_reservation` (margin/service/tests).

**Cost:** A reservation lasts about 2% longer, plus any outage. Portfolio format 4. Reservations of earlier releases still expire by block
time alone.
