# recovery-5 and access-12: `tenant delete` never ended

- **Found by** the recovery and access testers, both models.
- **Symptom.** With a prepared transaction, a subscription or `IS_TEMPLATE`, the deletion and its server's drain waited forever, and `status` was clean.
- **Cause.** PostgreSQL refuses to rename or drop such a database. It was already closed, so nobody could remove the obstacle.
- **Fix.** The agent clears the flag, rolls the transactions back and drops the subscriptions, with event triggers disabled. A deletion that keeps failing appears in `status`.
- **Cost.** If the publisher does not answer within 10 s, its slot stays, and the agent logs `publisher_slot_kept`.
- **Test.** `tests/postgres/adoption/test_deletion.py`.
