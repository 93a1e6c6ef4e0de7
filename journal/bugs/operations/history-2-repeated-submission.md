# history-2: A repeated `PUT` starts a second drain

Found by a model that checked histories of requests.

**Symptom.** A `PUT` attached to an open drain. Its repetition, after that drain had ended, drained the server again.

**Cause.** The requested ID was not stored.

**Fix.** It is stored as an alias, which every route resolves, and is deleted with the operation's record.

**Test.** `tests/operator/test_abandoned_requests.py`.
