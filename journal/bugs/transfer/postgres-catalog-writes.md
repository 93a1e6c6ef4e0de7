# Direct writes to PostgreSQL's catalogs

A direct write bypasses PostgreSQL's own checks. Views with deleted dependencies caused pgcopy-6, 7 and 17. This page
lists each write that a copy makes, and why it is safe.

## On the source

The application runs DDL concurrently here, and the database outlives a rollback, a crash and a revival. Each write
concerns only the agent's temporary objects, and commits with their creation.

| Write | Purpose | Concurrent DDL | Crash or revival |
|---|---|---|---|
| Removed: deleting a read view's dependencies | | It left stale types and dangling references. | |
| `read_views.py`: make those dependencies automatic, and add one on the table | `DROP TABLE` must succeed | PostgreSQL drops the view with the table. The view has a whole row, whose fields PostgreSQL itself lets DDL change. | A leftover view is valid, and blocks nothing. |
| `read_views.py`: [delete the dependency](../ci/extended-7-dropped-read-view.md) of a view's column on the row type | A rewrite must not open a view that is being dropped | The type is dropped only with its table, which drops the view. | A leftover view is valid. |
| [Placeholders](recheck-2-widely-spread-oids.md) in an import's `pg_class` | No table gets a former OID | No tenant can connect to an import. | They are deleted before the verification. An interrupted import is dropped. |
| `read_views.py`: delete the dependency on the temporary schema, after 100 views | The session's end must not fill the lock table | None refers to that schema. | The rollback or the next export drops them. |
| `read_views.py`: set a view's `relacl` | Default privileges must not apply | `DROP ROLE` leaves an entry that matches nobody. | Its role can read only a table that it owned or could read, or it is the substitute. |
| `reader.py`: delete the substitute's `pg_shdepend` rows | It is not a role of the tenant | Only the agent uses that role. | The function is dropped with its schema's contents. |

## On the target

No application can connect before the activation, so there is no concurrent DDL. An interrupted import is dropped.
`PartialImports` marks a prepared one during a later round, so that recovery cannot activate it halfway. A revival never
uses an import. The remaining risk is a wrong result, so the table names what checks each write.

| Write | Purpose | Check |
|---|---|---|
| `amendments.py`: stubs in `pg_proc`, inactive domain constraints | The restore evaluates no tenant code | The inventory has each function's language, volatility and source, and each constraint's type. |
| `corrections.py`: `relreplident`, `proconfig`; `foreign_keys.py`: trigger names | No DDL statement sets these values | The inventory has them. |
| `schema_roles.py`: owners, ACLs, `pg_shdepend` | A template serves other roles | The inventory has owners, grantees and grantors. |
| `adjustments.py`, `writer.py`: triggers, rules, checks, generated columns, `relkind`, `relispartition`, publications | A superuser's `COPY` evaluates no expression | Each round reverses them from the values that it read. The inventory follows the first round. Later rounds use the same pairs of statements, and are not compared again, because that would lengthen the write pause. |
| `writer.py`: `relhastriggers` | `TRUNCATE` despite foreign keys | It is computed again in the same transaction. |
| `index_builds.py`: `indislive`, `indisready`, `indisvalid`, `proconfig` | Indexes are built after their rows | `REINDEX` sets the flags. The inventory has all four. |
| `confinement.py`: `relowner`, `relacl`, `prosecdef` | A superuser's table is built without its rights | The inventory has them. |
| `type_oids.py`: the OIDs of row types | Pooled clients cache them | It is skipped if anything can contain one. The inventory and a second hash of the text columns follow it. |
| `type_renumbering.py`: the OIDs of all types, also in expressions | [Clients cache them](../objects/orm-1-cached-type-oids.md) | It precedes every row. The inventory prints each expression afterwards. |
| `statistics.py`: `pg_statistic`, `reltuples` | Plans after the cutover | Only for a table's or B-tree's column with one of PostgreSQL's own analysis functions, whose value types are fixed. Other tables are analyzed. |
| `large_objects.py`: three catalogs and `pg_shdepend` | Large objects are copied as rows | They are hashed like tables. `lo_create` writes the same rows. |

A superuser's statements on a tenant's table are safe only while `adjustments.py` disables every expression. A new
kind of expression needs a new catalog column or catalog. A move refuses rows in an unknown catalog, but does not notice
a new column.
