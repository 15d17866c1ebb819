# margin2-4: the trade that closes an option without an array was rejected

**Found by** a model tester of the margin service and its files.

**Symptom.** A firm in deficit or under `reduce_only` could not close such an option. With an open order in it, nobody could close the position, fill the order or release it.

**Cause.** `decide_booking` compared with the margin before the trade, which is unknown. An order in the option, even one that the trade had just filled, made the margin after it unknown too.

**Fix.** From revision 5, closing the option counts as an improvement, and any other legs must improve on the balance after it. Passing every trade whose earlier margin is unknown would let one leg close
the option while others add any risk. Passing every reducing trade would let them remove a hedge. If the earlier margin has another error, such as an overflow, a trade must reduce each position.

A [closing trade](fixes4-2-margin-of-an-omitted-order.md), an amendment, a repeat and a release are valued without the orders in such options. Withdrawals and other trades still fail, since those orders count again after an upload.

**Test.** margin/service/tests/service/closing_trades.rs.

**Cost.** The `reserved` of those replies omits such orders. [closing-1](closing-1-trade-that-leaves-an-unvalued-position.md) covers a trade that leaves such a position.
