# Servers without a superuser

## Problem

The agents needed a superuser, which no managed service grants. This entry covers everything but the copy: the ledger, the fence, roles,
passwords, usage and failovers. The test role is `tests/postgres/support/managed_role.sql`. No cloud account was available.

`ServerCapabilities` has two fields. A probe for each right was rejected: a role with only some of them, such as `pg_authid` on Cloud SQL,
would add combinations that no test covers.

## What became the only way

| Step | Before | Now |
|---|---|---|
| Closing and opening a database | `UPDATE pg_database` | `ALTER DATABASE`. It skips the rest of an interrupted `DROP`, and repeats after a concurrent change of the row. |
| Waiting for an uncommitted `ALTER DATABASE ... SET` | `SET` and `RESET` of a custom parameter | `SET` of a built-in one, rolled back |
| Reading roles | `pg_authid` in about 50 queries | The view `tenantshift.authid`, which the planner flattens to the same scans |
| `tenantshift.*` settings | `pg_db_role_setting` | A view over that and a table, because only a superuser can store an unknown parameter |

The view also shows the agent's role and the vendors' logins as superusers. Every query of the role graph already ignored superusers, so only two needed a change.

A superuser still updates rows in three places, because no command is as exact: a rename despite a prepared transaction, closing a stale primary without
waiting for a locked row, and storing a verifier without hashing an empty password at the tenant's iteration count.

## Passwords

| Option | Result |
|---|---|
| Store each password | The fleet's credentials would hold every tenant's secret. |
| Set a new verifier from the supplied password | It changes the role, and silently undoes a rotation. |
| **Derive the server's verifier from its salt** | Chosen. The first SCRAM reply has the salt, and a login checks the password. |

The first design stored the verifier once. After a rotation, a move would then have revived the old password on the target, and a pooled
backend would have accepted it. `pg_roles` has no `xmin`, but each new password has a new salt. So the agent reads the salt again at logins, before each
comparison of roles, and directly before the handoff. The last probe was added after a test changed the password during the freeze, and the move succeeded.
A change in the few milliseconds after that probe is not seen.

The admin API's event log stores each request's arguments, and would have stored the password. It now omits that field.

## Failovers

No `pg_hba.conf` gate is possible. None is needed for the gateways: each new backend already compares `pg_postmaster_start_time()` with the value
that a serving agent has reported. A promoted standby has another start time too.

What was missing is the agent's side. It resolves the host once for each generation, so it would stay on an earlier primary that still runs. It
now connects through the endpoint every 2 s. A list of hosts is refused, because each comparison of standbys reads their WAL files.

The agent cannot end a superuser's backend. A vendor's session is therefore reported like a prepared transaction, before any client is disconnected.
An autovacuum worker is left to `RENAME`. A stalled WAL sender counts as disconnected until it has caught up, or each ledger record would wait 2.5 s.

## Accepted gaps

- **Statements that are about to change the database.** A superuser's handoff reads each active backend's CPU time in `/proc`. Without that, any busy query of
  another tenant would have rolled the move back after 3 s. The agent now waits only for statements whose text has `database`. A function that is
  suspended in the microseconds between resolving the name and locking it, for the whole handoff, is missed.
- **Ownership of inactive copies.** `ALTER DATABASE ... OWNER` rewrites the grants, which the handoff compares, and hides the owner from the search for departed roles.
- **File counts.** `pg_relation_size` is exact, but waits for the tenant's locks. The estimate assumes both maps for each table with rows. In the test it is at most 10% above the directory's count.

## A new endpoint

The hook writes it to a file, because its standard output is a log. The catalog stores it with the next incarnation, since both agents need it after
a restart. A record in the earlier instance was rejected, because the operator deletes that. The endpoint replaces only the hosts that were configured when the hook ran, so a later edit of the fleet file wins.

## The vendors' documentation

| Assumption | Evidence |
|---|---|
| The administrator has `CREATEDB` and `CREATEROLE`, but not `REPLICATION` | RDS's and Cloud SQL's manuals. RDS has `rds_replication`, and Cloud SQL's role can create replication users. |
| Invisible standbys are synchronous | RDS's manual, for Multi-AZ instances. Azure's uses synchronous streaming replication, and claims no data loss. |
| A failover changes the endpoint's DNS record | Only secondary sources, for RDS |
| A precomputed verifier is accepted | A user's report for RDS (pgbouncer#787). Nothing was found for the others. |
| WAL functions work | On Aurora only with `wal_level = logical` (pg_gather#9) |
| Users of Cloud SQL's console have `CREATEROLE` | Its manual. A move never grants that, so they must exist on the target. |
| The names of reserved logins, and the rule about `rds_iam` | From memory, and not confirmed |

## Speed

The target was the script's time, and it is missed. One server of 12 tenants with 600 tables moved to a spare, under 100 requests/s. All processes shared 4 cores
and a disk with other work, at a load average of 130 to 200. The runs alternated, and a third pair did not finish in time.

| Seconds | Moves | Conversion | All, with the last checkpoint |
|---|---|---|---|
| tenantshift | 90, 58 | 119, 28 | 249, 95 |
| The plain script, as a superuser | 41, 33 | 15, 8 | 74, 70 |

A restricted target [uses no template](postgres-restricted-copies.md), so each move runs the script's restore, and also verifies it. The hook removes the
moved databases, which the script has dropped during its moves. Neither cause was measured by itself.

## The fault matrix

The 154 cases ran once, six at a time on 4 overloaded cores. No write was lost, and no case had two writers. Ten failed:

- Six rolled back after a paused agent of the target had timed out for 60 s. The standby check used a new `ServerClient` for each attempt, so it never tried the other
  agent. That bug did not depend on the role. The six pass since its fix.
- Three exceeded the 5 s bound for a paused agent, with 5.1 to 5.4 s. In a second run two passed, and one took 5.6 s. With a superuser that case took 3.8 s in one run. The cause is not known.
- One rolled back twice, and passed in a third run. In the run that was examined, the test took 85 s to replace the target's synchronous standby, and a move ends after a minute.

## Found by the tests

- PostgreSQL 18.6 has `output_plugin_libraries`, which only a superuser can set. Each streamed move off such a server rolled back. Its default lists `test_decoding`.
- After a crash of a target, the temporary tables of its import's login stayed in `pg_shdepend`. The tenant's next move carried that login, and its target then dropped it as unused.
- Reading `doctor`'s defaults from a new session, for both kinds of server, missed an `ALTER SYSTEM` before its reload. A superuser reads the files again.
