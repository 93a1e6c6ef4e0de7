# Names, roles and type OIDs across a PostgreSQL move

Moves succeeded and clients then failed: `pg_hba.conf` rejected `acme_e2`, a policy on
`current_database()` hid every row, roles with access through `PUBLIC` were missing, and drivers
decoded `hstore` as text. Each fault was state outside the rows and the schema.

## Names

The first design put the epoch in the name, so that a stale route reached nothing. That made the
name a fencing token, but applications and `pg_hba.conf` also read it.

Now the live copy has the original name. The source's rename still commits with the handoff, and the
target's rename commits with the activation. `tenantshift.databases` changes in the same transactions.

| Question | Decision | Rejected |
|---|---|---|
| Temporary names | `acme.2.new`, `acme.1.old`. No tenant name has a dot. | `acme_e2` is a valid tenant name. Recognizing old names by their form could drop somebody's database, so a migration stores each one. |
| An old epoch, after a tenant returns | A client asks the agent before and after it connects. A database with a session cannot be renamed, so two equal answers identify the copy. | The database's OID: a revived copy keeps it, and a restored tenant changes it. |
| A stale PgBouncer route | `connect_query` compares the database's OID. PgBouncer ignores that query's errors, so `exit_on_error` ends the connection. | Trusting the name: a new database under a departed tenant's name answered that tenant's clients. |
| The name is taken on the target | Refused at the start and at prepare. After the commit point, the copy serves under its import name until its next move. | Failing the activation leaves no live copy. |
| Another database is called `acme.1.old` | The retired copy gets a random name. | The handoff failed at every attempt, because the source's epoch never changes. |
| Deletion | Rename first, then drop. | After a crash, a repeated `DROP` of the original name could reach a new database. |

The fence and an operator both use `ALLOW_CONNECTIONS false`, so a move reopened a suspended
database. The fence now records that it closed the database, and reopens only then. A closed database
is refused: not even a superuser can connect to copy it.

## Which roles belong to a tenant

`pg_shdepend` does not show access through `PUBLIC`. Carrying every role that could connect would copy
all customers' hashes, so the agent samples `pg_stat_activity` each second and at the cutover, and the
operator can list more. Members of `pg_read_all_data` are in the catalog and need no sample.

Following memberships in both directions reached every customer through a provisioning role. The search
now stops at roles with `CREATEROLE`, at other login roles, and at groups that own another database's
objects. A first version still compared the password of a provisioning role that had been seen
connecting. Such a role is created separately on each server, so it now only has to exist.

## Passwords and leftover roles

"An existing role is never altered" made every rotation need `role sync`. The rule is now that a role
follows its tenant while no other database on the target uses it and it has no server-wide rights.
The source compares roles during the freeze, beside the last round. Role changes are not fenced, so the
handoff's transaction checks the hashes again, and a rotation in between rolls the move back.

A role whose last database has left becomes `NOLOGIN`. `DROP ROLE` fails while a schema template names
the role, and cannot be undone if the role had a use that was never seen.

## pg_hba.conf

The first check evaluated `pg_hba_file_rules`, because a real login seemed to cost a `FATAL` log line.
That view reads the file rather than the loaded rules, drops the quotes of `"all"`, and cannot resolve
a host name. Comparing the file's time with `pg_conf_load_time()` would fix only the first, to a second.

Now each PgBouncer's sidecar sends a startup message, reads the authentication request and disconnects.
That costs one backend per role and host, before the pause. The target repeats it in the pause only
after a reload. Only the logins that the source admits are required, so a role for local maintenance
blocks nothing. A test showed a fault that both versions had: the method `password` admits a role with a
SCRAM hash, but PgBouncer has no password to send.

## Roles that no catalog records

| Use | Decision | Rejected |
|---|---|---|
| A group that can log in or owns objects, or a name in code | Created as `NOLOGIN` without a hash, and recorded as disabled, so its own tenant's move replaces it | Carrying it whole copies other customers' hashes. |
| A name in a row | If any code uses roles, every role that belongs to no database is created in that form | Scanning the rows |
| Short direct sessions through `PUBLIC` | If `PUBLIC` can use data, every login role that belongs to no database is created with its hash, and never changed | `pg_stat_database.sessions` shows that a session was missed, but not whose, and every backup is one. A login trigger needs version 17 and changes the schema. |
| A parameter privilege of `PUBLIC` | Refused unless equal | A grant would reach every tenant. |
| Server-wide defaults such as `TimeZone` | A different one becomes a setting of the database, which overrides only the server's | A refusal would block every tenant of a drain. |

Another database's role that uses this one only through `PUBLIC`, in sessions that no sample sees, must
still be listed. The first version found access through `PUBLIC` in every database, because the export's
own temporary functions are granted to it.

An independent check found three leaks. Another customer's role arrived with its hash if its name was any
word in the code, or if it was only seen connecting to its own database. And two customers' groups called
`readonly` were merged, because a group that the target used counted as shared. Refusing every additional
member would stop a drain of servers with one group for all customers. So a group is shared if it has a
common member, which the first move to a server without that group creates.

## Type OIDs

Only binary upgrade mode can assign OIDs, and rewriting them means editing stored expression trees. So
a move of a tenant with its own types raises `types_epoch`, and PgBouncer disconnects older clients.
It is an epoch rather than a flag, so a PgBouncer that missed a move still notices.
Since [orm-1](../bugs/objects/orm-1-cached-type-oids.md), a move keeps every OID and leaves that epoch unchanged.

Every table has a row type. Counting those would disconnect every tenant, and ignoring them made a client
that had registered one decode its rows as text, or as another table's. If nothing uses a row type, its
OID is only in `pg_type`, `pg_class` and `pg_depend`, so one statement assigns the source's OIDs. A
whole-row reference in a view or trigger stores the OID without a dependency, and counts as a use.
So does a `regtype` value, which the first version [overlooked](postgres-assumptions.md#direct-catalog-writes-and-the-cutover).

`pg_trgm` alone disconnected its tenant, because of `gtrgm`. Such a storage type of an index has no
function that a statement can call, and its OID is in no row. Ignoring it was wrong, because a row type
may need its OID, so it is assigned too, in `pg_proc`, `pg_opclass` and the index's `pg_attribute`.
