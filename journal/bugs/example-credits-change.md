# The example exchange credited its own change as a deposit

**Found by** the clients' tester, a model, by reading.

**Symptom.** On a scripted feed, an account with deposits of 53 lovelace had a balance of 82 after two sweeps whose change returned to its address.

**Cause.** The ledger credited every confirmed output at an account. pycardano, as the example uses it, returns change to the spending address.

**Fix.** The ledger stores the reference of each output at an account, and credits no output whose transaction spends from the same address. Skipping every
transaction that spends from any account would lose a withdrawal to another customer's deposit address. Crediting the net amount would count a sweep of two accounts into one.

**Cost.** One row per output, for good. A database of the earlier example lacks the rows of the outputs that it has already credited.

**Test.** `test_credits_no_change_of_a_spend_from_a_deposit_address`.
