# Fuzzing the decoders of release 0.6

**Problem.** Wire version 7, relayed replies, fetch frames, history records, revision 5's state and the margin service changed their decoders. No target reached the conversion between
wire versions, a frame of several fetch messages, or the risk arrays. A fuzzer also rarely finds the exact length of a large value, such as a manifest.

**Method.** `fuzz/run 120`, with the stable toolchain, no sanitizer and inputs of up to 4,096 bytes.

- An input that is no whole value is completed with zeros. A value must encode to the bytes that it came from.
- The new target `conversion` converts each kind of frame in both directions. The result must decode, and a second round must change nothing.
- libFuzzer's `-malloc_limit_mb` needs a sanitizer's hooks. So the cap is `-rss_limit_mb=256` and an `RLIMIT_DATA` of 256 MiB, which also refuses memory that is never touched.

**Results** at `3a338a1c`, on a busy machine. Each target ran for 120 s from the corpus of an earlier run of at most that long. None failed, and none used over 38 MB.
The last column comes from decoding the final corpus.

| Target | Inputs | The corpus has |
|---|---|---|
| `conversion` | 4.9 million | All six kinds of frame, receipts with authenticators, and `Busy`, `Draining` and `ReserveStop`, which a downgrade replaces or drops |
| `client_link` | 5.4 million | Relayed replies, subscriptions, and manifests of revision 5 |
| `replica_link` | 2.8 million | Receipts with authenticators, inventories and abort votes |
| `worker_link` | 6.4 million | Fetch messages with trimmed and appended pages |
| `history` | 4.5 million | Records with an activated revision and a salt, and proofs |
| `snapshot` | 3.2 million | Manifests of revision 5 with archivers |
| `margin` | 5.5 million | 34 operations, 34 kinds of reply, and valid risk arrays |
| `agreement` | 13.4 million | |
| `object_delta` | 4.8 million | |
| `framing` | 2.3 million | |
| `store` | 15,084 | |
| `margin_csv` | 884, and 5,450 more with the example book as seeds | Each input is nine imports, so this is weak evidence |

**Finds.** The first run found two values with a second encoding. Release 0.5 has both decoders, and neither is changed. Their targets now require only that the value survives its own encoding.

| Value | Second encoding | Why it is harmless, by reading |
|---|---|---|
| A compressed proposal | An overlong varint | Nothing signs or hashes it. The digest covers the expanded block |
| A client's record | The flag for additional keys, with an empty list | A table from a peer must match the digest in a certified manifest |

**Review.** A model that did not relax those properties read both decoders and their callers. **Neither second encoding can change a digest, a signature's meaning or an outcome.**

| Value | Reasons |
|---|---|
| A compressed proposal | The varints are used only as decoded numbers, and one beyond its type is rejected. `expand_block` accepts a block only if it has the stated digest, which is what votes sign. The log and the responses to fetches have the expanded block. A leader can already describe one block by many lists of references, and a false list of copies costs only time. The frame's bytes and the expanded bytes are both charged |
| A client's record | It is decoded only from a checkpoint's client tables, and is in no request or block. The root covers a table's bytes, not its values, so a second encoding has another root, which a certificate does not match. Correct replicas never write it, so they certify no table that has it |

The second verdict depends on that last fact. An unchanged table keeps its bytes and a changed one is encoded again, so such a table in a certified checkpoint would be safe only while replicas agree on which tables changed.
The first property is relaxed for a whole frame that has a compressed proposal. Frames without one still check the header and all other messages.

**`RequestWithDigest`** is newer than the runs above. At `f2b1b6fa`, two targets ran for 120 s each from an empty corpus, on two shared cores and under the same cap. Neither failed or used over 35 MB.

| Target | Inputs | Inputs of the final corpus that decode to `RequestWithDigest` |
|---|---|---|
| `worker_link` | 4.0 million | 25, of which 3 have base pages. Two are whole frames, and none of those has a further message |
| `conversion` | 3.3 million | 8 |

**Not covered.** Inputs of 4,096 bytes cannot show an expansion by a constant factor, as in [fetch-1](bugs/fetch-1-trimmed-pages-expand-in-the-decoder.md); `allocation.rs` among the property tests of `selex-types` bounds that.
The values of key, trade and order tables have no target, since only the engine writes them. Nor has `archiver.id`.
