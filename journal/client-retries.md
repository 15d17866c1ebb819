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

**A backlog that stopped the client.** While other guests took a fifth of the machine, `many_objects` built a backlog, and from about 400,000 waiting
requests nothing was accepted for 60 s. Each request's timer fired once a second, and the driver handled all expired timers before it read 256 more replies.
Visiting them took longer than a second, so they never ran out. Offering 40,000/s to a cluster that holds about 10,000/s repeated it: nothing was accepted
after the 15th second. One run each, on a busy machine:

| Change | Accepted with 300,000 to 700,000 waiting |
|---|---|
| At most 64 timers between two batches of replies | 0 to 18,000/s, falling to 1,000/s |
| And a backlog's timers fire at most 50,000 times a second | 3,000 to 10,000/s, with one sample of 0 |

Neither run was followed to its end. In the second, the rate then fell to 600/s for about 10 s and rose again to 9,000/s, probably while polls recovered the
submissions that the full queues had dropped.

A third run, with both changes and a new seed, was followed to its end: all 640,401 requests were answered and correct, with up to 502,000 waiting. It had the same dip.
