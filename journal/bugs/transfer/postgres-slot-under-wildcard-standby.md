# A slot kept all WAL under `synchronous_standby_names = '*'`

Found by a model that reviewed the journal and the documents.

**Symptom.** Reasoned only: a long move would reach `max_retained_wal_bytes`.

**Cause.** Only a flush position releases WAL, and a receiver that reports one can acknowledge commits.

**Fix.** The stream reports a position once every transaction that could have committed before it has ended, and
withdraws it in the next message.

**Cost and remainder.** `pg_stat_replication` can show the stream as synchronous between those two messages.

**Test.** `tests/postgres/transfer/test_change_stream.py`: `test_stream_releases_wal_and_acknowledges_no_commit`.
