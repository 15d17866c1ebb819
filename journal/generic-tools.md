# Tools for any service

**Problem.** The command line, gateway, load generator and checker imported the margin service. The example service
rewrote `init`, `up` and `call` in 93 lines, and had no gateway, Python calls, benchmark or audit.

| Question | Options | Choice |
|---|---|---|
| The load generator and the checker | A type parameter; trait objects | Trait objects (`Model`, `Generator`). A type parameter would have reached every struct of both crates, to save one indirect call per request |
| The command line and the gateway | The same | A type parameter, since `clap`, `serde` and `utoipa` derive from types. It reaches only the commands that name operations |
| The arguments of `call` | Derive them from the JSON schema; a `clap` derive | The derive. It is one line for a simple service, and margin keeps its positional arguments |
| Python | A native module per service; a codec written in Python; HTTP through the gateway; the program as a codec | The program's hidden `codec` command, over a pipe. The author writes nothing, the encoding exists once, and the f + 1 rule still runs in the caller's process. Margin stays linked in, so its wheel needs no binary |

## Failed requests in the checker

A request that times out may have taken effect. The old rule marked everything that such a write could touch as
unverifiable, and one price update touches everything.

| Option | Why or why not |
|---|---|
| Resolve each failed request through the client | At ten times the roofline it adds polls for 17,000 requests a second to the overload that is being measured |
| Resolve them after the run | Held requests keep their sessions' replies retained, which changes the run too |
| Search for an assignment of failed requests to gaps | Exponential, and reads cannot be identified at all |
| Read the cluster's history after the run (chosen) | Costs nothing during the run. The history is only a claim: the replay checks its results, and a gap that it does not explain is a violation |

The deadline and the block time both come from the system under test. So the checker also applies the real-time rule to
a failed request, as if it had been accepted 2.5 s after its timeout by the generator's clock.

The same history supplies block times to a service whose replies lack them. Margin's replies have the time, so its runs
without failures read no history.
