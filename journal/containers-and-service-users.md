# Containers, service users and load balancers

Scripts that imitate common deployments found four outages, and a load test found a fifth.

| Problem | Choice | Rejected |
|---|---|---|
| With a read-only cluster directory, one `replace` ended all replicas, since each had to store the new membership there | The data directory has the membership. The old file stays as a copy whose failed write is only a warning, and a start uses the newer one | Only the data directory: a replica whose data was emptied would trust replaced keys again. Refusing to start: mounted configuration is normally read-only |
| As PID 1, a replica and a worker ignored SIGTERM | PID 1 runs any command as its child, and forwards signals | A handler in each command: the next command would lack one |
| The gateway closed a pooled connection after 30 s, just as a load balancer reused it | Only a connection's first request has a header timeout. Eviction at the connection limit already bounds idle connections, and those with incomplete later headers | A longer timeout: some proxy always has a longer one |
| Files that root wrote were unreadable by the service user | What root creates gets its directory's owner, unless it was opened through a link. A replaced file without a secret keeps its owner and mode | Refusing root: containers often run as root on a volume of another user |
| Shared objects beyond 128 MiB lowered the rate from 93/s to 5/s with any `cache_bytes` | Their cache borrows up to half of `cache_bytes`, until the worker restarts. The total memory is unchanged | One cache: a scan of other objects could evict what every task reads. A second setting |

The rejected options were not built. With the default `cache_bytes` of 384 MiB, the shared cache holds up to 320 MiB. In a unit test with a cache of 400 MiB,
it kept all of 250 shared objects of 1 MiB, against 126 before. The request rate was not measured again.
