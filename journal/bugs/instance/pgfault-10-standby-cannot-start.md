# pgfault-10: A standby that could not start was never cloned

**Found by** the `pgfault` tester, a model. Every start failed on a damaged `pg_control`.

**Cause.** Repairs needed a running PostgreSQL.

**Fix.** It is cloned after six failed starts and 25 s, if all others are ready. An invalid checksum of
`pg_control` is found before Patroni starts, because a wrong system identifier would keep it from finding its leader.

**Test.** `test_standby_with_a_damaged_control_file_is_cloned` and `test_standby_whose_every_start_fails_is_cloned` in tests/postgres/instance/test_clones.py.
