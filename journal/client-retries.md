# When the client polls and retries

**Problem.** A withheld reply should cost 10 to 15 ms, under 5% of fault-free requests should poll, and 20,000 waiting
requests must not cause a retry storm.

**Some replies, but too few.** The delay starts at 10 ms and is steered toward 2.5% of polls, up to 100 ms.

- First, only polls that did not help raised it. Polls that the last executor beat by chance then went uncounted: 8% of
  requests polled at a load average of 38.
- Now every poll raises it while some did not help, so a withholder still cannot. In a simulation with exponential spreads
  of 2, 8 and 20 ms, under 5% poll. On a real cluster it was measured only at load averages of 20 to 107, where 20 to 99%
  polled. The target is unconfirmed on a quiet machine.

**No reply.** Three versions failed:

1. A delay of four typical latencies, fixed at submission. In a run with a growing queue, 96% of requests polled.
2. Delays stretched by the backlog, also fixed when scheduled. After an overload, 400 requests waited 4 to 7 s on an idle
   cluster. Now each timer fires within about 1 s and decides again.
3. Polls were postponed while any request had just been accepted. Each successful poll then postponed all others, and
   2,200 lost replies drained at 30 per second. Now an answer that a poll has just fetched does not count.

**The reply quota.** A request's acknowledgement is signed, so a burst that exceeds the quota could never free it.
`Command::Acknowledge` carries a newer one. It takes no sequence number, which leaves histories without gaps.

**Session identifiers.** A time in microseconds can collide, and two equal deposits would then merge into one. The low
bits now come from the process identifier, and numbers start at a random value, so a collision gives an error.
