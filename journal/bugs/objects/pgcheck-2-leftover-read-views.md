# pgcheck-2: A rolled-back export left its views in the source database

**Found by** the `pgcheck` tester, a model.

**Cause.** Since the fix for [pgcopy-7](pgcopy-7-read-views-fill-lock-table.md), all but 100 read views outlive their session.
Nothing called `clean_source_database`, so only the next export dropped them.

**Fix.** Closing an export calls it after the unfreeze. The ledger keeps the export until then, so an agent that restarts does too.

**Cost.** One more connection for each rollback. If that fails, the next export drops the views.

**Test.** `test_read_views_of_a_crashed_agent_are_dropped` and `test_rollback_drops_more_read_views_than_the_lock_table_holds` in
tests/postgres/objects/test_source_resources.py.
