# quarantine-1: A released database was fenced after a catalog rollback

**Found by** the `quarantine` tester, a model, in the fix of runbook-7. A tenant was adopted and released, and a new tenant took
its name on another server. The catalog returned to before the release, and recovered while that server was absent. At the first
server's next promotion, its repair closed the released database, and `status` advised `server delete-copy`.

**Cause.** A recovery kept the old placement's `adopted_database` for the new tenant, so the repair repeated the adoption.

**Fix.** A placement loses that field if it had no server, or if a server has recorded the deletion or release of its tenant.

**Cost.** A tenant whose server was absent from a recovery loses the field too, as in a rebuilt catalog.

**Test.** `test_database_stays_released_after_a_catalog_rollback` in tests/postgres/adoption/test_lost_adoptions.py.
