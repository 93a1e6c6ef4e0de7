# ops-9: No instance could start while the first etcd member was down

**Found by** the `ops` tester, a model. After the first host had failed, a restarted standby never started, so nothing committed.

**Cause.** With `use_proxies`, Patroni asks only its first host for the version, and exits on an error.

**Fix.** The member that has just answered the supervisor comes first, and each restart of Patroni tries the next one.
`patronictl` does not use that setting.

**Test.** `test_instance_and_patroni_start_without_the_first_etcd_member` in tests/postgres/failover/test_patroni.py.
