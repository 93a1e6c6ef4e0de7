# A tenant's own statements can exceed a PostgreSQL server's file budget

**Problem (M11).** Admission keeps moves and creations within the budget, but a tenant can create files by itself. The Limits promise says that no server exceeds it.

**Claim.** Stock PostgreSQL has no limit on a database's files, and offers no hook on which one could be built. No move is involved. Only the file system can enforce one.

**Evidence.** The only hook without a compiled module is an event trigger. `experiments/stock_postgres.py` installs the strictest ones, which refuse all DDL and every table rewrite.
A role that is no superuser then still creates files, on versions 15 and 18 alike (one run each):

| Statements | More files under `base/` |
|---|---|
| `INSERT` into 100 tables | 100 free space maps |
| `VACUUM` of those tables | 100 visibility maps |
| 1,000 times `SAVEPOINT` and `TRUNCATE`, in one transaction | 1,000 |
| 100 held cursors over `work_mem` | 101 |

The first two could be reserved in advance, as three files for each relation. The last two have no bound, and each gigabyte of a table adds a file too.

| Option | Why it is no fix |
|---|---|
| An event trigger with an allowance for each tenant | The table above. It would also put an object into every tenant's database and dumps, and concurrent transactions do not see each other's relations. |
| The agent closes or disconnects the tenant | It learns of the files after they exist, so the budget is already exceeded, and it adds an outage. |
| A C module | It needs a compiled file and a restart on every adopted server. |
| `up` gives each instance a file system or a project quota | It needs root and a suitable disk on each host, and does not apply to adopted servers. |
| Refuse servers without such a quota | That refuses nearly every ordinary server. |

An operator who needs a hard limit can set one. With a tablespace on a file system of 500 inodes, the 498th `CREATE TABLE` failed, and the server kept serving. `pg_wal` must be
outside that limit, because PostgreSQL stops if it cannot create a segment.

What tenantshift controls stays enforced: no move or creation is admitted beyond the budget, `status` reports a server above 90%, and the rebalancer moves tenants off it.

A second reader, a model, checked this argument. M11 is now [an assumption](../../docs/guarantees.md#what-postgresql-does-without-a-move).
