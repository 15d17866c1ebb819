# commands-12: two leads on the name rule, neither of them a bug

**Found by** a review of [roles-1](roles-1-invisible-name-ends.md).

**`client add` does not apply that rule.** It has a stricter one: `check_client_name` allows only ASCII letters, digits, `-` and `_`.
The test `new_client_name_with_an_invisible_end_or_a_leading_symbol_is_refused` now shows that. An administrator's own program can still register any unused name with `Client::call_admin`.

**The rule refuses `€STR`, `«Сбер»` and `（株）三菱`, which release 0.3 accepted.** That release's manual and its error message both say that a name starts with a letter or digit, so a program that follows them is unaffected.
The rule enforces that limit, and keeps a trade from booking twice as `T1` and `–T1`, which was part of the find. Stored names and exports remain usable, and the changelog names the change. So the rule stays.
