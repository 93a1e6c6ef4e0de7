# pooler-2: A revoked login that owns a database reads a moved tenant

**Found by** the tester of the PgBouncer and role fixes, a model. A login of both servers owned an unmanaged database on the source, and got
`NOLOGIN` there. After the move of a tenant that grants `SELECT` to `PUBLIC`, it read that tenant. Without the database, the move is refused.

**Probable cause.** `public_logins` omits the owners of databases.

**Open, without an attempt.** Omitting only the owners of managed databases may fix it.

**Test.** An expected failure in tests/postgres/access/test_revocations.py.
