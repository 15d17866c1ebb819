# Signatures without AVX-512, agreement's cost per block, and forwarded bytes

## The problem

On a processor with AVX2 only, the verifier threads took 26 µs per request and replica, against a budget of 11. Agreement and its log took 9, against 3.
`trading_day` needed 7.0 KB of network per request, against 4.9.

In a profile with AVX-512, about four fifths of the verifier's time were signatures. The rest decodes, plans and looks up objects.
In an overloaded `trading_day`, 84% of the keys in a batch of 51 were distinct, and 75% in one of 219. A coordinator with its own cores started a batch whenever none was
running, so one thread was always busy, whatever the rate. With eight cores it had two such threads at most.

## The arithmetic

With `curve25519-dalek`, a signature costs one square root (3.8 µs) and 50 to 80 point additions (0.1 µs each). That library hides its field, so it allows neither a hint
that replaces the root nor cached multiples of a key. Neither its fork `solana-ed25519`, nor `commonware-cryptography-curve25519`, `ed25519-simd` or `crrl` runs independent points in AVX2's lanes.

So I built that as a prototype: Pippenger's method with one window per lane, and each key cached with its multiples by 2^64, 2^128 and 2^192. It agreed with `ed25519-zebra` on flipped bits,
small orders and non-canonical encodings. These are median µs per signature with AVX2, for 3,000 keys with a Zipf exponent of 0.8. The machine was shared and busy, so compare only
the rows of one run.

| Run | Batch length | 32 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| 1 | dalek, 128-bit weights (before) | 18.5 | 21.0 | 13.9 | 12.2 |
| 1 | **dalek, 64-bit weights** | 14.9 | 17.2 | 11.8 | 10.3 |
| 1 | Prototype, with its own AVX2 multiplication | 10.1 | 10.9 | 7.3 | 6.1 |
| 2 | dalek, 64-bit weights | 20.6 | 18.4 | 14.2 | 10.5 |
| 2 | Prototype, with the verified field of `fiat-crypto`, which the compiler vectorizes | 18.8 | 14.5 | 11.2 | 8.6 |
| 2 | commonware, with AVX-512 | 10.3 | 10.0 | 6.5 | 3.9 |

**The prototype was not kept.** It would save a further 20 to 40%, but a clearing house's signature check would then rest on our own curve arithmetic. From its kernels alone I had expected
over 40% with `fiat-crypto`. The compiler vectorizes that library's functions only if each has a single caller.

The weights now have 64 bits. A wrong batch passes with a probability of at most 2^-64 per check. The weights are new and secret each time, so an attacker can only repeat the attempt, and
must deceive f + 1 correct replicas to get a request ordered. The path for AVX-512 keeps its library's 128 bits.

One signature over several requests of a client was not built. I estimated 10% for this skew, and it changes the history, the audit and proofs.

## Batches and threads

A follower now collects forwarded requests for a third of the block interval, up to 1,024, or until a vote needs them. So batches are long when blocks are, as at saturation.
The leader does not wait, and an entry replica's own requests have their own batches. The pool and the jobs share all cores but the three serial threads'.
Waiting for the whole block would make the batches three times as long, and by my estimate delay each vote by 2 ms. I did not try it.

## Bytes

A forwarded request had about 220 bytes on each of nine links. Its first 96 bytes, with the key, the reply address and the counters, now travel as the difference from its session's previous request,
which saves about 75. A proposal's reference has about 6 bytes instead of 14. The entry replica encodes once for all peers and numbers its frames. A state per connection would need no reset
message, but nine encodings. Looking keys up in the registry would save only 32 bytes, and fails while a key changes.

The log has 198 bytes per request and replica, and about 4 KB of vote state and padding per write. I did not change it.

## Agreement

A voter now learns which ranges of a proposal came from which batch, so it decodes none of them, and it hashes a block once instead of twice. The block stays one byte string in the log:
a list of references would save one copy and one hash, which I estimate at 0.15 µs per request.

With ten replicas a block costs each 2.2 ms on a busy machine. The kernel has 24% of the protocol thread, signatures 15%, and no function 5%. The log's thread adds a sixth.
Votes were already checked in one batch per quorum. **Holding votes back until they can complete a quorum failed:** side by side, a block took 2.74, 2.40 and 2.70 ms without that, and 2.69, 2.27 and 2.68 with it.
I infer that the cost is that of about 20 wake-ups with cold caches, which only fewer messages or fewer blocks reduce.

## Whole processes

c5d80ba9 against its parent without the compression of ed1e855e, alternately on 32 virtual cores without AVX-512. An eighth of the replies were checked, with no violation.
The columns differ in the weights, the batches and the compression together. The host took 1.5, 4.6 and 2.7 s from the earlier runs, and 1.3, 13.3 and 7.5 s from the later ones.

```sh
benchmarks/request_path.py coordinator --rates 50000 --duration-s 4 --seed 91417 --shard 0/8 --set state.portfolio_count=100000
benchmarks/request_path.py trading-day --rates 15000 32000 --duration-s 4 --seed 91417 --shard 0/8 --set state.portfolio_count=200000
```

| | Before | After | Target |
|---|---|---|---|
| `coordinator`: verifier, µs per request | 26.4, 27.1, 27.1 | 26.1, 26.3, 26.1 | 11 |
| Agreement and its log | 8.5, 9.0, 9.4 | 9.7, 9.3, 9.2 | 3 |
| p99, ms | 73, 64, 51 | 52, 70, 71 | |
| `trading_day`, accepted of 32,000/s | 20,285, 23,014, 22,219 | 27,320, 24,039, 25,892 | 42,000 |
| Verifier then, µs per request | 29.5, 27.8, 28.5 | 21.0, 23.5, 22.0 | 11 |
| Network then, KB per request | 6.4, 6.3, 6.2 | 4.9, 4.8, 4.9 | 4.9 |
| Network at 15,000/s | 5.5, 5.5, 5.5 | 5.0, 5.0, 5.0 | 4.9 |
| Disk at 15,000/s | 8.2, 8.3, 8.2 | 8.2, 8.1, 8.2 | 7.8 |
| p99 at 15,000/s, ms | 81, 50, 57 | 40, 60, 47 | |

**Both CPU budgets are missed, and `coordinator` hardly gained.** With four replicas and 5 ms blocks, I compute that its batches still have only 20 to 60 signatures. I did not count them there.

## What to do next

1. Use processors with AVX-512 IFMA above 100,000 requests/s. With AVX2, 200,000 need about four cores for signatures.
2. Ask the authors of `commonware-cryptography-curve25519` for an AVX2 backend and a cache of keys. The prototype shows what that gains.
3. Try one batch per block on followers, and measure the votes' delay.
4. Send each finalize vote with the next notarize vote near capacity ([measured earlier](agreement-latency.md)). No other change removes many wake-ups.
5. Compress the log's blocks like the forwarded batches, for up to 0.7 KB of disk per request.
