# roles-1: a name could start or end with an invisible character

**Found by** a model tester of roles and margin decisions.

**Symptom.** `clear_trade` applied with the `trade_id` `T1`, and again with a byte order mark, a no-break space or an en dash before it. An ASCII space or hyphen was rejected.

**Cause.** Parsing a name took any character beyond ASCII for a letter, and refused only an ASCII space at the end. The same held for portfolios, orders, instruments,
risk classes and offset groups, and for the import, where an owner with a final no-break space became another firm.

**Fix.** From revision 3, `Name::check_creation` refuses a space or an invisible character at either end, and punctuation, a symbol or a combining mark at the start. It runs only
once the name is known to be new. A portfolio is checked in `authorize_creation` too, so its rejection uses no quota. The import applies the rule unless it reads an export.
The commands' output escapes the same list of invisible characters, which now has all default-ignorable ones, such as variation selectors.

| Rejected option | Reason |
|---|---|
| A stricter parser | It also decodes stored names |
| A check in the plan or in `authorize` | It rejects the repeat of a call that an earlier release applied |
| `char::is_alphanumeric` | Replicas with different Unicode tables would disagree |
| Trimming | It merges names that are stored as different ones |

**Tests.** `margin/service/tests/service/names.rs`, `keyed_repeat_may_have_a_name_that_only_a_released_revision_creates` and `only_an_export_may_have_a_name_with_an_invisible_end`.

**What remains.** Names can still look alike: by an invisible character inside, which some scripts need, by letters of different scripts, or by normalization. The list for the first
character omits the punctuation and marks of single scripts, which are visible.
The CSV parser drops a byte order mark at the start of a chunk, such as in the first row, so that name imports as it prints. An export protects its names with `'`.
