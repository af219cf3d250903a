# The example exchange never credited a deposit to a new account

**Found by** the tester of the tools, a model.

**Symptom.** An account was opened while `follow_chain` waited. It received 57 ada, and its balance was 7 ada.

**Cause.** The feed's filter had the accounts as of the call, while one credited height covered all accounts. A deposit
to an older account advanced that height past the new account's deposit.

**Fix.** The ledger reads the confirmed height, then its accounts, and then the feed up to that height. An account that
is opened meanwhile cannot have a deposit in those blocks. It sends 10,000 addresses per request, because the clients
tester, a model, showed that 40,000 base addresses got 413.

A first version kept one stream, and reopened it at the first line after each new account. That tester opened 20 accounts
per second beside 20,000 others, so every request was outdated by its first line, and nothing was credited for 60 s.

**Cost.** The ledger sends all its addresses once per confirmation, and polls the status every second.

**Test.** `tests/clients/test_deposits.py`.
