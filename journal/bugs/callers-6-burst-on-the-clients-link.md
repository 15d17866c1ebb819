# callers-6: a burst of calls congested the client's own link

**Found by** a model tester (callers).

**Symptom.** Of 2,000 concurrent calls through 1 Mbit/s, at most 638 were accepted within their timeout of 50 s. Sent 50 at a time, all took 13 s.

**Cause.** Every call was signed at once with a short lifetime, and expired in the send queue. Each then added polls and a new attempt.
Nothing limited what a client sent, except refusals for overload.

**Fix.** A window on the bytes that f + 1 replicas have not yet read (`tracker/outbox.rs`). It starts at 32 KiB, and follows what the link delivers in
its round trip plus 200 ms. Further calls, retries and polls wait in the client.

| Option | Verdict |
|---|---|
| Shrink the congestion window when an attempt has expired | Not built. The first burst is already in the queue by then, however large it is |
| Limit the open requests | Not built. Requests that wait for one hot object would block all others |
| Use the length of the send queue | Not built. Buffers in the kernel or in a proxy hide it |
| Markers, which are polls that a replica answers at once | Chosen. They need no new message |

Calls with under 3 s left go last, or a lasting overload would send each call just before its deadline.

**Tests.** `burst_of_calls_succeeds_on_a_limited_client_link`, in which about 1,650 calls had failed, and
`limited_client_link_stays_useful_in_a_lasting_overload` (sim).

Markers shift the simulation's random delays, and `overloaded_cluster_serves_clients_by_weight` then failed with a ratio of 2.66. It failed for 9 of 40 seeds
both with and without the fix. It now sums ten runs, with the same workload and bounds. Five such sums were 2.74 to 2.85.

**Cost.** One poll per quarter of the window, while more than that is unacknowledged. A new client's burst takes a few round trips to open the window. A call whose time runs out
in the client ends as overloaded.
