# Waits and refusals in the status

**Problem.** Under overload, release 0.2's status page showed a wait of 0.45 s while clients waited 3.9 s. A replica timed only
the submission that it admitted, and counted every retry as a refusal.

| Option | Result |
|---|---|
| Each replica remembers when it first refused a digest | Not built. It misses the time in the client's congestion window, and needs a bounded table that unsigned requests can fill |
| Clients send periodic summaries | Not built. Connections are unauthenticated, so anyone could set the figure |
| The call's start in the signed request | Not built. It would be in every block and archive, for a statistic |
| **Three unsigned bytes in each submission:** the wait so far, and whether it is a retry | Chosen. Only an ordered request's wait counts, and it saturates at 65 s |

In a simulated second at ten times the capacity, the stages `client` and `pool` together are within 10% of the callers' total
wait, and `client` is over a fifth of it. A faulty client can distort the mean, so neither the health nor an alert uses it.
A call that the client ends without sending it is in no replica's count.

## The age of prices

A coordinator holds no objects, and so knows an update's time only if it saw the request. After a restart the metric was absent,
which silenced its alert for good if the price feed was down. An exact age needs the time in the replicated state, which is
computed before outcomes are known, or a further local file. The age now counts from the checkpoint that the replica started
from. That is a lower bound, so a restart of most replicas delays `SelexPricesStale` by at most its five minutes.

## Alerts

Clamping `selex_serving` fixes only the reported case. A replica can also export a metric in many series, or from its workers, and so
control any median. The rules now take one value per target of the coordinators' job, and `SelexOutage` derives f from `up`.
