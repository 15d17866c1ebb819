# The gateway's token, the monitoring address and the schema's integers

## Token

A script deposited 1,000,000.00 as the clearing house through a gateway with default settings, without credentials. Loopback is shared by all users of a machine.

| Option | Result |
|---|---|
| Refuse to start without `--token-file` | The first call needs a further tool and step |
| Print a new token at each start | It reaches logs, and every restart locks the callers out |
| A Unix socket with file permissions | Many HTTP libraries and generated clients cannot use one |
| **Generate a file next to the key** | Chosen. Whoever can read it can read the key. Each client has its own, and it survives restarts |

The new file never replaces another, so gateways that start together share one token. It must have the mode of a key file.

## Monitoring

`listen_host` also opened `/metrics`, which has each client's request rate. So did a `metrics_address` with the machine's name. Writing a loopback
`metrics_address` at creation was rejected: a benchmark on another machine would then scrape its own machine's process, and set faults on it. The listen address now
defaults to loopback when a process starts, which also covers existing clusters. An explicit `metrics_listen_address` that an earlier release
wrote cannot be told from an operator's, so it stays in force.

The dashboard already listens on loopback, and shows only what replicas tell anyone. The archiver listens only where `--metrics-address` says.

## Integers

`work_result` has 64 unsigned bits and was declared `int64`. The earlier test used a validator that ignores formats. One that checks them also showed that
`owner` was declared `int32`, although a client's identifier can be 4,000,000,000.

Sending `work_result` as a string, or with fewer bits, would change the reply to a keyed repeat across the upgrade, and break callers. So only the schema changed,
to a number without a format. No code generator was run to confirm the type that it chooses.
