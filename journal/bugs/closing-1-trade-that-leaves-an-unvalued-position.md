# closing-1: a trade that leaves a position without a risk array is an error

**Found by** the model that fixed [margin2-4](margin2-4-closing-trade.md).

**Symptom.** A firm cannot close a part of an option that has no risk array, or one of two such options. Nor can a counterparty take the option. The error is "option C has no risk array".

**Cause.** The trade's reply needs the margin after it, which is unknown. A client of 0.5 cannot decode a reply without one.

**Fix.** From revision 5, the margin of such a trade is null, also in its check and its repeat. It passes if no rule needs the margin: it only reduces options without an array, or it is a reducing trade of the clearing house
or a reducing fill. A counterparty takes the position with `allow_deficit`, and only from a side that reduces it. Everything else is the error that it was.
A firm's trade in another instrument stays an error, since that position may hedge the option.

**Tests.** `firm_closes_a_part_of_an_option_without_an_array`, `trade_that_leaves_the_margin_unknown_must_need_none` and `counterparty_takes_a_closed_option_without_an_array_only_with_allow_deficit`.

**Cost.** The margins of six replies are optional in Rust, Python and OpenAPI. The service cannot tell a client's release. One of 0.5 reports that the request took effect and that its reply is unreadable, which is true,
since a declined trade never has a null margin. A transfer, an amendment or a release that leaves such a position is still an error.
