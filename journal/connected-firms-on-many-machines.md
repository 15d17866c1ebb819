# 40,000 requests/s from connected firms, on many machines

## The questions

One machine shows the packets per request, but neither 3,000 connected firms at the full rate, nor workers of unequal speed, nor 400 GB.

1. **The slice** (20 workers): does it keep 95% of its best rate at 1.5 times that rate?
2. **The setup of [the profile of release 0.5](time-profile-of-release-0.5.md)** (100 workers, half of the cost and size): do connected firms get the waits of shared connections, with and without three faulty replicas? How does the p99 compare with that of release 0.5 on the same machines?
3. **The full size** (200 workers): is every request accepted with three faulty replicas, and where does the time go?
4. **Twenty saturated workers with requests of 2 ms:** do their threads idle because too few tasks are queued for them?
