# grants-3: A paused library client kept the cutover's lock while idle

**Found by** the tester of the role and library fixes, a model. An application was paused after its COMMIT, and its tenant's move rolled back after seven cutovers.

**Cause.** The first fix of connector-5 locked before `BEGIN` and unlocked after `COMMIT`. `idle_in_transaction_session_timeout` does not end
an idle session, and the search for long transactions does not name it.

**Fix.** The lock is taken and released inside the block's transaction, at no further cost.

**Test.** `test_client_holds_the_cutover_lock_only_in_a_transaction` in tests/postgres/transfer/test_transactions.py.
