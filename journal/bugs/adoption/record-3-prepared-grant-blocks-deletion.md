# record-3: A prepared GRANT blocked a deletion for ever

Found by the `record` tester, a model.

**Symptom.** `tenant delete` never ended if the database had a prepared transaction with a `GRANT` on it. Separately, `status` was
silent while `DROP DATABASE` waited for a paused backend.

**Cause.** The deletion closed and renamed the database before it rolled back prepared transactions, but that transaction locks
the database's row. The wait of `DROP DATABASE` has no timeout, so nothing failed.

**Fix.** Prepared transactions are rolled back first, and again once the database is closed. The agent reports a statement that
has waited 10 s for another process to close its files.

**Cost and remainder.** One query every 2 s. A prepared transaction of another database is not the tenant's to roll back, and one
in a database that is already closed cannot be reached. Both still hold the deletion, and `status` says so.

**Why the wait has no fix.** `DROP DATABASE` must delete the row that the transaction has updated, so the transaction must end first.
Its coordinator may have decided to commit or to roll back, and the server's state is the same in both cases. The transaction can also
have changed rows of its own database, so either guess can lose or invent a write there. Confirming the deletion before the drop would
report data as erased that direct clients can still read.

**Test.** `tests/postgres/adoption/test_deletion.py`.
