# orm-3: `tenant pool-mode` exited before the mode applied

**Found by** the `orm` tester, a model. Two clients that connected directly after the command got the same advisory lock.

**Cause.** The command only stored the setting. PgBouncer's sidecars read it once a second.

**Fix.** The orchestrator waits until each PgBouncer of the tenant's shard has loaded the mode. The command fails if one
that answers clients does not confirm it within 5 s. One that does not answer loads it from its sidecars after it returns.

**Cost.** The command takes up to a second longer.

**Tests.** tests/postgres/pgbouncer/test_pool_mode.py.
