# A book that balances

## The problem

The margin arithmetic matched an independent model, but the operations created money. A firm with 1 million of collateral booked a
purchase at 6000 and a sale at 606000 against nobody, and withdrew 31 million after settlement. A cancellation of an imported or a
day-old trade changed one side, and a close-out removed positions whose other sides stayed. All break one rule: only a deposit or a
withdrawal may change a net position, or the book's value at fixed prices.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What selects the new rules | A logic version was the first attempt. But version 2 is the released, optional concentration charge, so that took versions 3 and 4 | The request's revision. The margin model stays a separate choice |
| What a lot knows | A flag cannot tell two trades with one identifier and equal terms apart. The counterparty in the trade table adds 8 bytes to an entry of about 33, which breaks the stated 2 million trades a day, and is gone after a day | The lot's free byte has its kind, and its last continuation the counterparty. Identifiers of 9 to 31 bytes need no more space; numbers and shorter ones take a second record. Generated workloads clear no trades |
| A trade whose lot was ported, closed out or netted | Following the position needs a portfolio that the plan does not name. After an export, a netted lot and a ported one look alike | Refuse. The house sends an opposite trade |
| A trade of release 0.1 | Reversing it at its mark is right until an export, which has no marks | Refuse |
| The credit of a correction | Measured against today's price, it turned all profit since the trade into pending credit. The market price of the trade's moment is not stored | At most the old credit plus the price's improvement |
| A filled order's identifier | A trade table would change the plan of a released payload | A reservation of quantity 0 until its expiry. A new order replaces it at the limit of 256, so fills never limit the order rate; the worst result is a second reservation |
| New fields of released operations | A new encoding would change the digests that idempotency keys retain | An extension that is absent at its default, in payloads, replies and summaries |
| An expired contract | An expiry per instrument is the start of a contract lifecycle | The import refuses it |

A portfolio that is too large to margin can no longer be closed out before its prices are corrected, since the destination would be too.

## Evidence

`conservation.rs` compares the exact totals with a model after each of up to 600 random requests, and fails under the old rules. At first
one request in 17 ported or closed a portfolio, and 1,000 steps applied no correction. A test now checks that every write is applied.

`release_2.rs` pins the plans, replies and objects that the service of 1ece356 gave for 20,000 random requests under each logic version.

CPU time in µs with 3,125 lots, from `measure_operations` with 1,000 repetitions, in three alternating runs on a busy machine:

| Operation | 1ece356 | With the rules |
|---|---|---|
| `check_order` | 23, 33, 34 | 31, 30, 31 |
| `book_trade` | 43, 54, 53 | 50, 49, 51 |
| `transfer_position` | 69, 83, 86 | 84, 77, 81 |
| `clear_trade` | 88, 110, 79 | 78, 76, 99 |
| `correct_trade`, then one side and now two | 55, 75, 55 | 108, 110, 140 |
| `close_out`, which now nets and moves the lots as porting does | 28, 39, 27 | 440, 394, 447 |
