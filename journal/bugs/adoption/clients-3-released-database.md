# clients-3: A stale route writes to a released database

Found by a model that tested the clients. A second one showed it through PgBouncer (apps-4).

**Symptom.** After `tenant release` and a new tenant of that name, a router or a PgBouncer with the old route
acknowledged writes in the released database.

**Cause.** A release keeps the database's name and OID, and ended no session. Routers check the epoch only when they
connect. PgBouncer learns of a deletion only through its sidecars and the route feed.

**Fix.** The server fences both. A release ends the sessions that hold the routers' advisory lock. A library block also
holds that lock for its transaction, and never starts on a session that has lost it (apps-8). A release gives the
database a setting, named after the tenant, which makes PgBouncer's `connect_query` fail. It then tells each PgBouncer
to drop the route, and ends every session of the database unless all of them confirm. An adoption under the same name
removes the setting.

**Rejected.** A longer `connect_query` made every login hang: PgBouncer sends at most 506 bytes. An advisory lock cannot
identify PgBouncer's sessions, because `DISCARD ALL` and several drivers' pools release it. Always ending every session
would interrupt the direct clients of an operator who leaves tenantshift.

**Cost and remainder.** The released database keeps one setting. While a PgBouncer of its shard is down, a release also
disconnects direct clients.

**Test.** `tests/postgres/adoption/test_released_databases.py`.
