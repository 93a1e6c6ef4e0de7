# pgfault-11: A clean restart empties unlogged tables (open)

**Found by** the `pgfault` tester, a model. `down` and `up` left 0 of 100 rows.

**Cause.** Every instance starts as a standby, and recovery resets unlogged relations.

**Fix.** None was built. A start as a primary would bypass the promotion check. Restoring saved files after
the promotion needs proof that no other primary ran in between.

**Test.** `test_clean_restart_keeps_unlogged_tables` in tests/postgres/test_reinstallation.py.
