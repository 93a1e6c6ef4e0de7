# ops-6: The webhook skips final states

Found by a model that tested deployments.

**Symptom.** After an outage of the receiver, only the last 1,000 of 1,100 finished operations were delivered.

**Cause.** The notifier read one page of finished operations.

**Fix.** A cursor in the catalog marks where its reads end, and advances only when everything before it is
delivered.

**Cost and remainder.** An operation that leaves the history of about 10,000 is still skipped.

**Test.** `tests/simulation/operations/test_goals.py`.
