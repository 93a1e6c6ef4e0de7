# pgcopy-20: A rewrite during a round caused a duplicate key

Found by a model that tested PostgreSQL copies.

**Symptom.** The move rolled back with `duplicate key value`, or after `TRUNCATE` with `differs on the target`.

**Cause.** A query reads a table's current file, although the snapshot's catalog has the old one.

**Fix.** A round copies a scanned table again if its file is newer than the snapshot, and does not verify it against
that snapshot. A read by position returns no row from another file. The next round sees the new version.

A table that is read in several parts stays locked between them.

**Cost and remainder.** One more query in a round that found changes by a scan.

**Test.** `tests/postgres/objects/test_exact_copies.py`: `test_table_that_is_rewritten_during_a_round_is_copied_again`.
