# connectors-1: `open_portfolio` for a firm with a numeric name gave the portfolio to another firm

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** Client 300 had the name `101`. `open_portfolio --owner 101` gave the portfolio to the client with the identifier 101, which then withdrew its deposit.

**Cause.** That of [margin-9](margin-9-numeric-owner.md), which was fixed only in the import: a number was never looked up as a name. `selex history --client` had the same mistake.

**Fix.** Both refuse a number that is the name of a client with another identifier. Since then neither client might have a usable notation, `id:N` now names any client.
The first version had two faults, [notation-1 and notation-2](notation-1-notation-2-names-of-owners.md).

**Test.** `number_that_is_the_name_of_another_client_is_no_identifier`.

**Limits.** The service knows no clients, so a machine without the key file cannot know the name, and an `owner` need not exist yet. The manual states the first.
