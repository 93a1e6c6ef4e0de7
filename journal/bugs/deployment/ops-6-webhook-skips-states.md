# ops-6: The webhook skips final states

Found by a model that tested deployments.

**Symptom.** After an outage of the receiver, only the last 1,000 of 1,100 finished operations were delivered.

**Cause.** The notifier read one page of finished operations.

**Fix.** A cursor in the catalog marks where its reads end, and advances only when everything before it is
delivered.

Operations were still skipped once they left the history of about 10,000. Its trimming now keeps those before the cursor, for up to
`history_max_age_seconds`. The age limit is needed because the cursor of a removed webhook never advances. Deleting the cursor was
rejected, because an orchestrator without a URL cannot know that no other has one.

**Cost.** After an outage or a removal of the webhook, the catalog holds up to 30 days of operations. Each delivery attempt reads the backlog.

**Test.** `tests/simulation/operations/test_goals.py`.
