# sessions-1: on a slow link, a write was ordered after its timeout while block clocks slewed back

**Found by** a model tester (sessions).

**Symptom.** With a delay of 1.25 s each way, 130 s after the replicas' clocks had stepped back, four of five deposits with a timeout of 0.8 s applied after that timeout.

**Cause.** The client kept its previous time as far as a report's round trip explained the difference, and let it lose 0.1%. Block clocks lose 2%, so the estimate got ahead by the delay
to the replicas. Only calls under 0.8 s respected the earliest block clock. Longer ones relied on a lead of at most 200 ms, which old reports can exceed too.

**Fix.** The retained time loses the whole possible slew. This also keeps an abandoned call's attempt within its lifetime. And every attempt, whatever its timeout and the age of the reports, expires by the earliest
time that the block clocks can have at its call's timeout.

**Cost.** While every report is delayed, the client's time lags by 20 ms more per second, up to that delay. A call's last attempt is shorter once that lag, or 2% of the reports' age, exceeds its margin.

**Tests.** `call_on_a_slow_link_is_not_ordered_after_its_timeout_while_clocks_slew` and `last_deadline_allows_for_the_slew_since_an_old_report`. `only_a_prompt_report_moves_the_time_back` now expects the loss of 2%.
