# connectors-3: a feed showed a portfolio's object number instead of its name

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** The clearing house named a portfolio by its object's number in a deposit. The owner's feed had that number, so a firm that books by name missed the deposit.

**Cause.** A change took the name from the request, and only the replies of settlements had the stored name.

**Fix.** From revision 3, a write's reply ends with the names that its request gave as numbers. Changes that an earlier release ordered keep the number.

**Cost.** The declared size of a write's reply grows by 5 bytes, and 65 per portfolio that is given as a number. A reply itself grows only if it has such a name.

**Test.** `change_has_the_name_of_a_portfolio_that_the_request_gave_by_number`.
