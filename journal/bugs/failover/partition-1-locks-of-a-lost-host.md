# partition-1: A lost PgBouncer host kept its transactions' locks

**Found by** the `partition` tester, a model. After that host's power loss, its backend stayed idle in a transaction, and blocked a row
for the 200 s observed.

**Cause.** Linux sends no keepalive while a reply is unacknowledged, and retransmits that for about 15 minutes.

**Fix.** While a transaction is older than 20 s, the agent reads the primary's `/proc/net/tcp` every 3 s. It ends a backend that waits for its
client after seven retransmissions in a row, which take at least 25 s. That covers adopted servers and every kind of client.

**Rejected.** `tcp_user_timeout` also ends the session of a client that is only not reading, such as a slow `pg_dump`.

**Cost.** A transaction with an unacknowledged reply does not survive a partition of 25 s. The agent logs `client_sockets_not_read` if a
security policy hides `/proc`; set `tcp_user_timeout` there.

**Test.** `test_locks_of_a_lost_pgbouncer_host_are_released` in tests/postgres/failover/test_lost_hosts.py.
