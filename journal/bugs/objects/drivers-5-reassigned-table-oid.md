# drivers-5: After a move, JDBC updated the wrong column

**Found by** the `drivers` tester, a model. `updateRow()` succeeded, and stored a title in the column `body`.

**Cause.** pgjdbc caches column names by table OID, and its connection through PgBouncer outlives a move. On servers with close OID
counters, a table got the OID that another one had on the source.

**Fix.** An import's relations get none of the tenant's former OIDs: those of the source, and up to 10,000 of earlier copies. Before a
restore, the target advances its counter past the nearby ones with `pg_nextoid`. It checks the result, and
[reserves the OIDs](../transfer/recheck-2-widely-spread-oids.md) if skipping fails. A template with such an OID is not copied, and a second one can be built.

**Rejected.** Disconnecting clients at a collision, which is the usual case on new or rebuilt servers. Keeping the source's OIDs:
templates are shared, and stored expressions contain them.

**Cost.** Two small queries on the source and one on the target. Near a collision, the target skips tens of thousands of OIDs, about
a million at most. A tenant that cannot use a template is restored in full.

**Later tables.** Every second, the agent also skips its tenants' former OIDs that are within 100,000 of the counter. That costs two
small queries and one OID. Lasting reservations were rejected: rows in `pg_class` would show in the tenant's catalog, and empty files
would count toward the file budget and be missing on standbys.

**Remainder.** A new table can get a former OID while no agent runs, or while the counter passes them, at 250,000 a second.

**Failed attempt.** The import inserted the reservations and rolled them back, so that no query would show them. With the agent paused,
later tables still got former OIDs, with or without a `VACUUM` of `pg_class`. PostgreSQL can prune such rows at any time.

**Test.** tests/postgres/transfer/test_relation_oids.py.

**Outcome.** The [gateway](../../design/gateway-data-plane.md) ends a client when a table OID that it saw before a move appears again, which covers the remainder.
