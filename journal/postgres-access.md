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

The target evaluates `pg_hba_file_rules`. A real login from each PgBouncer would be exact, but costs a
backend and a `FATAL` log line per role and host. Only the logins that the source admits are required,
so a role for local maintenance blocks nothing. A rule with a host name can admit but not reject.

## Type OIDs

Only binary upgrade mode can assign OIDs, and rewriting them means editing stored expression trees. So
a move of a tenant with its own types raises `types_epoch`, and PgBouncer disconnects older clients.
It is an epoch rather than a flag, so a PgBouncer that missed a move still notices.

Every table has a row type. Counting those would disconnect every tenant, and ignoring them made a client
that had registered one decode its rows as text, or as another table's. If nothing uses a row type, its
OID is only in `pg_type`, `pg_class` and `pg_depend`, so one statement assigns the source's OIDs. A
whole-row reference in a view or trigger stores the OID without a dependency, and counts as a use.
