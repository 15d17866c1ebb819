# final-2: a title such as `Currency,CZK` imported as dollars

**Found by** a model tester of the fix of restores-2.

**Symptom.** Twelve forms of such a title imported in a book in USD, although all twelve were refused with EUR. `Accounts (ALL)` was refused.

**Cause.** A code outside the 24 that cells may state counted only after `in`, in parentheses, or after `currency: `.

**Fix.** An ISO 4217 code counts anywhere in a title. Only those that are also words or names need such a context. Lowercase codes, and names such as `kronor`, still count only in a few phrases.

**Test.** `title_with_a_scale_or_another_currency_is_refused`.
