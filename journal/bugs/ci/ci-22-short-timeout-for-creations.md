# ci-22: Tests gave a creation, an adoption or a move's submission only 5 s

**Found by** a model that searched for more cases of [ci-14](ci-14-dry-run-timeout.md). No run has failed this way.

**Cause.** The tests were wrong. They did not repeat these requests, which wait for commits or `CREATE DATABASE`. A creation also waits up to 5 s for PgBouncer.

**Fix.** They wait 180 s. The assertions are unchanged.

**Test.** The callers of `create_slow_request_client` in tests/postgres/support/connections.py.
