# One stateless check of who can read a tenant

## The problem

Roles belong to a server, and a database's grants name them. After a move, the same grants apply to another server's
roles. Three rounds of fixes tried to tell a revoked role from an unrelated one by remembering the past: digests of
earlier hashes, counts of password changes, lists of former members, of suspended logins and of the tenants that had used a
group. That took four tables, five modules and three statements a second on an idle server. Each fix left a narrower
leak, because PostgreSQL keeps no trace of a role that was dropped between two samples
([access-16](../bugs/access/access-16-revoked-login.md), [leads-1](../bugs/access/leads-1-intermediate-password.md),
[pooler-2](../bugs/pgbouncer/pooler-2-revoked-owner.md), [docs 8](../bugs/access/shared-roles-and-address-rules.md)).

Those entries argue that two histories with the same catalogs need different answers. They do not: a login that can read
the tenant on the target, and cannot on the source, is a leak whatever its history is. The earlier design accepted it
because the only alternative seemed to be that such a fleet never moves. That overlooked `CONNECT`, without which no
privilege of `PUBLIC` or of a shared group is usable.

## The invariant

For each login and each tenant, the roles through which it can use the tenant's data after a move are among those through
which it can now, with the same password. That covers both directions: the target's logins and the arriving tenant, and
the arriving logins and the target's databases. The earlier checks had only fragments of the second.

`protocol/access.py` computes it from two values, without I/O:

- A **boundary**: the roles that have `CONNECT` or can grant it, and those that own or were granted anything in the database.
- A **role graph**: memberships with `INHERIT`, `SET` and `ADMIN`. A login has a role's privileges through a `SET` path followed
  by an `INHERIT` path, or because it can grant itself that role. `CONNECT` needs an `INHERIT` path.

The dry run and the import apply the planned role changes to a copy of the graph, so a refused move has changed nothing.
Just before the commit point the target reads its real graph again, and the source sends its readers again if they have changed.
The transaction of the handoff then fails if one of the tenant's logins has lost or changed anything since. `doctor` runs
the same function in the orchestrator.

## Options

| Question | Decision | Rejected |
|---|---|---|
| Who may connect? | Whoever may now. `tenant roles --all --restrict` replaces `CONNECT` of `PUBLIC` and groups with the logins that a move carries. | Restricting at the adoption or during a move. It is unattended, but silently locks out a rare client, and each login that is created later. |
| Is a connection access? | No, only the use of data is. | With `CONNECT` as the test, no database with default grants could move to a server that has another owner. |
| What counts as data? | For an ordinary role, any row of `pg_shdepend` in the database. It is conservative, and needs no session during the pause. For `PUBLIC` and predefined roles, which it omits: relations, large objects, default privileges and `SECURITY DEFINER` functions. | Comparing each object's privileges. The grants are copied exactly, so equal roles imply equal privileges. |
| A function of `PUBLIC` in a private schema | It counts only for the roles that can use the schema, unless another object refers to it. | The earlier query ignored schemas, which only carried more roles. As a refusal it would stop every tenant with a job queue's or a monitoring agent's schema. |
| A returning tenant's old memberships | A role that left with a tenant, and that no database uses, gets the source's memberships. | The earlier refusal with a `REVOKE` to run needs an operator for each tenant, and could not tell a dropped member from one that the other server never had. |
| Predicting the target's graph | In Python, from the plan | Running the changes in a transaction that is rolled back. A dry run would take locks and OIDs, with a read-only token. |
| Several tenants in one dry run | Each is checked against the roles of all of them | Checking each alone. A drain to an empty server passed, and was then refused at its second tenant, whose source had disabled the first owner. |

## Two hashes of one name

Two SCRAM hashes with different salts do not show whether their passwords are equal, and a client's proof is valid for one
salt only, so a gateway learns nothing either. A fleet whose configuration management sets one password on each server has
the same catalogs as one with a missed rotation. The first must move and the second must not, so something else has to decide:

| Evidence | Result |
|---|---|
| No database of the target uses the role | It gets the source's hash, as before. That is each rebuilt or new server. |
| The stored password matches both hashes | The move keeps both. |
| The login can replicate or read all data on both servers | Its name and access are compared, but not its password. |
| None | Refused, until one `role password` or `role sync` for the role |

A backup, monitoring or provisioning role usually has its own hash on each server. For `REPLICATION` and `pg_read_all_data` the third row
is an assumption, because the target's password already reads each database's rows. A superuser is the same
case, as is `CREATEROLE` before version 16. My first version also exempted a login that had `CREATEROLE` on a source of version 15
from every comparison. An existing test showed another customer's namesake reading through a plain membership, so only what it
administers on the target is exempt.

I then exempted each login with `CREATEROLE` or `pg_monitor`, although neither right reads a row. A second reader found that an old password
could thus use an ordinary grant. On real servers, a login with `CREATEROLE` was not refused for a grant to `PUBLIC`. The hash check of the
carried roles already refused the direct grants and the group that I tried. `has_only_server_wide_access` now requires that the right covers each data role:

| Right | Covers | Why |
|---|---|---|
| `CREATEROLE` | The roles that it administers, also through a group, and `PUBLIC` if they include the owner | A provisioning role administers each owner that it has created. |
| `pg_read_all_stats` | `PUBLIC` and the predefined monitoring roles | Otherwise one grant to `PUBLIC` blocks a move for each monitoring role, even after `--restrict`, which keeps its `CONNECT`. |

An old password of such a login could still use what these rows cover (W8). The second reader, a model, accepted an assumption only for superusers, `REPLICATION`,
`pg_read_all_data`, and `CREATEROLE` before version 16. Both rows are therefore deleted, with the code that computed them. The cost is one `role password` or `role sync`
for a provisioning role whose salts differ, and for a monitoring role if a tenant grants data to `PUBLIC`.

That exposed a gap: a stored password was evidence only for the roles that a move carries, although the refusal recommended it for any. A reader now has its hash's salt, which
PostgreSQL sends to any client, so the target can compute the source's hash from the stored password and compare its digest.

## The target's own tenants

`pg_shdepend` shows at once whether an arriving login joins a group that another database uses. A grant to `PUBLIC` is visible only from
inside each database. The target therefore opens a session in each tenant to which a new login could connect. A move that adds
no login, as in a fleet with one shared role, and a server of restricted tenants need none.

No shared catalog changes with such a grant. A session costs up to 24 ms, or 96 s for 4,000 tenants.

| Option | Result |
|---|---|
| Keep a result for 0.25 s per tenant beyond 32 | It bounded the cost at four sessions a second, but a grant could be missed for 17 minutes (W19). |
| Invalidate by the tuple counters of `pg_stat_database` | I first rejected this, because a backend reports them up to 10 s late. |
| An event trigger in each tenant, or decoding the WAL | Exact, but it changes the tenant's schema, or costs as much as the server's writes. |
| **Invalidate by those counters and the list of sessions** | Chosen. A backend reports before it leaves `pg_stat_activity`, so a late report belongs to a session that is still listed, with a new `state_change`. |

The check is now exact. It reads again each tenant that has had a statement since the last check, and concurrent moves share the results. That is slower on a dense, busy target whose tenants
`PUBLIC` can connect to. A staged copy is no resident and no concurrent import: when it
resumes, it compares its own boundary with the roles that have arrived since.

The guess was that a campaign is not affected, because its roles arrive while the target is empty. One run with 1,000 active tenants refuted that. After the target's agents had changed roles,
the last 12 tenants had to enter a server with 988 active ones. The target kept inspecting grants, and finished with about one role in 19 s. Eight moves waited at once, so each reached
its 60 s without progress and rolled back, up to five times before the run was stopped. This was M19. [The measurement](../measurements/postgres-rebuild-time.md#at-the-limits) has the setup.

Each request held the role lock for 2 s of inspections, so the fourth in the queue exceeded the source's timeout of 5 s. A database that one attempt had found unchanged was also inspected
by the next, if it had been used meanwhile.

| Change | Effect |
|---|---|
| Inspections run in the background, and all imports share one queue | No lock is held, and a request ends after 2 s with a wait, which never rolls a move back. |
| An import keeps each result until its roles have changed | It inspects no database twice. |
| A session that has ended without a write is no change, and the activity is read again just before an inspection | Only the databases with a session or a write are inspected. |

So an arrival inspects at most `max_connections` databases, plus those for which a client has paid a backend start itself. The number of tenants no longer bounds that work, but it is large on a saturated server.
`benchmarks.postgres.busy_target` drains 48 tenants to 1,000 residents with 100 requests/s, on four cores that their logins nearly saturate. The old code made 32 moves in 120 s, and the first two changes 48 in 109 s.
On a much busier machine, two later runs made 16 moves in 120 s, with and without the third change. No run rolled back, so the benchmark reproduces the slowness but not the timeouts. A test with a blocked inspection covers those.

Evidence that is independent of a tenant's row writes would remove the rest. The WAL has it, but reading an import's WAL costs about as much as 100 inspections, by estimate. Dirty catalog buffers
and file times have it too, but need `pg_buffercache` and a superuser. Neither was built.

## What was removed

`role_history.py`, `password_changes.py`, `private_groups.py`, `suspended_logins.py` and `schema/groups.py`, with their four
tables, which the first start drops. An idle agent now only samples its sessions, with one index probe for each.
`tenantshift.logins` keeps the operator's `--add` and `--exclude`.

## Wrong guesses

- I expected to need no change to `--exclude`. But an exclusion counted as a use of the role, so after `--all --exclude` a disabled role
  could not get its password back. The test that shows that the oracle can fail found that. It now counts only while the role can log in.
- An earlier test expected a move to a group that only the target's provisioning role had created. That login can grant itself the group, and the
  catalogs equal those of [membership-3](../bugs/access/membership-3-member-with-createrole.md). It is now refused.
- A model that tested the check read a tenant in three ways that I had ruled out. `PUBLIC` can attach a `SECURITY DEFINER` trigger function to
  a temporary table. An SQL-standard body holds OIDs, so it reaches a private schema without `USAGE`. And `lo_compat_privileges` opens all large
  objects. All three now count, so a tenant with such an audit trigger in `public` needs `--restrict`.

## Cost

With 4,000 logins and one provisioning role, on PostgreSQL 17 and a busy machine (the minimum of 7 runs):

| Query | Time |
|---|---|
| The roles of one boundary, which each server reads once in the write pause | 1.2 ms. It was 20.5 ms while it read each role's memberships from the member's side. |
| All roles, for an import that changes one | 37 ms |
| The grants to `PUBLIC` in a database of 1,000 tables, with its login | 24 ms |
| An idle agent's sample of its sessions | 0.2 ms |

## Tests

`test_boundary.py` has the ordinary fleets and the former remainders. `test_random_role_graphs.py` changes roles at random on servers of
versions 15, 17 and 18. Its oracle shares nothing with the check: it logs in with each password, grants itself every role that it can, and
reads each table as each role. It also requires that the dry run predicts each outcome.
