# limits-1: Moves of tenants with a `CONNECTION LIMIT` make `pg_basebackup` fail

**Found by** the `limits` tester, a model. During five streamed moves the agents held 9 of 10 WAL senders.

**Cause.** Since the fix for drivers-8, the agents' sessions are WAL senders too. Together with the streams they left one free,
and `pg_basebackup` needs two.

**Fix.** A server with a quota for such sessions admits one stream fewer. A smaller quota was rejected, because more sessions would
count toward the `CONNECTION LIMIT` and could refuse a client, whereas a stream only waits. No attempt failed.

**Cost.** Four concurrent streams instead of five with 10 senders. Only one sender stays free if just three are available,
or if streams alone take the others on a server without a limited database. The manual promises no more.

**Test.** tests/postgres/transfer/test_wal_sender_quota.py.
