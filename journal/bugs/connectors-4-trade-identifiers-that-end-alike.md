# connectors-4: trade identifiers that end alike made each trade quadratic

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** With 95,000 lots named like `00012345-XCME`, a trade took 1.6 s of four replicas' CPU time instead of 0.07 s. Reads of other portfolios waited for 12 to 26 s, on a busy machine.

**Cause.** `find_lot` selected candidates by an identifier's last record, and walked all earlier pages to decode each one.

**Fix.** It reaches any record in constant time, and decodes a lot only if all records of the identifier match. No outcome changes.

**Test.** `search_for_a_lot_is_linear_also_if_all_identifiers_end_alike`.
