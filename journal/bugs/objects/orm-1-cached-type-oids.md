# orm-1: After a move, Django and SQLAlchemy misread `hstore`

**Found by** the tester of clients, a model. A dictionary or a `citext[]` came back as a string, without an error, and some writes
failed, until the application restarted.

**Cause.** A tenant's own types got new OIDs, and the move only disconnected its clients. These libraries cache OIDs for each process.

**Fix.** The target gives every type its source's OID while the import has no rows. It updates each column that
`pg_get_catalog_foreign_keys` lists, the dependencies, and the stored expressions, including the bytes of array, range and row constants.
A type that has a required OID first gets an unused one. The inventory is compared afterwards.

**Rejected.** An event trigger that changes each OID directly after `CREATE TYPE` needs no change to expressions. But tenants
with different OIDs could then share no template.

**Cost.** One more session and about 40 catalog updates for such a tenant, and one for each expression that uses its types.

**Follow-up.** Since [types-5](types-5-values-of-extensions.md), no OID changes. So a move no longer disconnects these clients, or refuses
their logins for milliseconds. The tests that expected a disconnection now expect the connection and its OIDs to last.
See also [types-2](types-2-data-in-constants.md).

**Test.** tests/postgres/objects/test_type_oids.py, `test_tenant_keeps_its_connections_and_type_oids` and
`test_move_of_a_tenant_with_its_own_types_refuses_no_login`.
