# fixes4-2: a firm spent the margin of an order whose option had no array

**Found by** a model tester of the fix of [margin2-4](margin2-4-closing-trade.md).

**Symptom.** One upload omitted the option of an open order. The firm moved a hedge to its other portfolio. After the next upload, the guaranteed fill left a deficit of 630,000.00.

**Cause.** Every trade that reduced its positions was decided without such orders, so it could raise the requirement into their margin.

**Fix.** A firm's trade omits them only if it is a fill, or only closes options without an array. Any other is an error, as in release 0.5.
Requiring a higher excess would not suffice: closing a future that hedges the order raises the excess without the order, and lowers it with the order.

**Test.** `firm_cannot_trade_other_instruments_into_the_margin_of_an_order_without_an_array`.
