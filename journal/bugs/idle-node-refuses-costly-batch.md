# An idle node refused costly batches and long chains

**Found by** the mempool tester, and by two testers of the checks of pending ancestors, all models.

**Symptom.** An idle node answered 425 within a batch of transactions with hundreds of reference inputs. It did so within a chain of certificates of one account, and within a chain of readers of an output whose pending spender has a child or a reference input.

**Cause.** Admission may take a burst of 50 ms of the event loop, and refused whatever exceeded it. Both chains reached that limit early, because each transaction walked all its ancestors.

**Fix.** A submission that lacks only the budget waits for up to 2 s, and its children and rivals wait behind it. A larger burst would have delayed blocks and votes instead. The stake state after a transaction's ancestors is cached for its child. The search for a cycle first follows the successors of the spender, which are usually few.

**Cost.** A costly submission can get its 425 up to 2 s later. A chain is still quadratic if that spender has over 128 edges to successors, or if each certificate has several pending parents. It is then paced, and refused after the 2 s.

**Tests.** `an_idle_node_admits_a_batch_with_many_references` was an expected failure, and now submits its batch at once. `costly_transactions_have_a_work_budget_that_ordinary_ones_do_not_need` demanded the refusal, and now demands the wait. `an_idle_node_admits_a_chain_of_certificates_of_one_account` and `a_long_chain_may_read_what_a_transaction_with_a_child_and_a_read_spends` cover the chains.
