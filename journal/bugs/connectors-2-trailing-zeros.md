# connectors-2: the repeat of an applied call was rejected for its trailing zeros

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A keyed deposit of `646132650.67` applied. Its repeat as the JSON number `646132650.6700000000` got HTTP 400, and so did a string with over 18 decimals.

**Cause.** The JSON parser rounds a significand above 2^53 twice, so the number arrived with 16 digits. `Decimal::from_str` counted trailing zeros against its limit.

**Fix.** A number reaches the parser in its shortest form. Zeros after the 18th decimal are ignored. The parser's `float_roundtrip` feature would also have
changed which numbers are recognized as those that an earlier release accepted.

**Test.** `trailing_zeros_change_no_amount`.
