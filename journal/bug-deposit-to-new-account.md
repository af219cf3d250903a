# The example exchange never credited a deposit to a new account

**Found by** the tester of the tools, a model.

**Symptom.** An account was opened while `follow_chain` waited. It received 57 ada, and its balance was 7 ada.

**Cause.** The feed's filter had the accounts as of the call, while one credited height covered all accounts. A deposit
to an older account advanced that height past the new account's deposit.

**Fix.** After every line of the feed, including the comments of an idle one, the ledger compares its accounts with the
filter. If one is new, it discards the line and reopens the feed after the credited height. An account that is opened
after the comparison cannot have a deposit in a block that had already arrived.

**Cost.** One SQLite query per line, and a new connection per new account.

**Test.** `tests/clients/test_deposits.py`.
