# integrators-5: `quantity (-)` was read as `quantity`

**Found by** a model tester of the integrations.

**Symptom.** A column whose name may negate its values imported with their signs as written.

**Cause.** Every `-` in a name counted as a word separator.

**Fix.** A name with a `-` at either end, or at either end of a bracket, matches no numeric column.

**Test.** `column_name_with_a_minus_sign_is_refused`.
