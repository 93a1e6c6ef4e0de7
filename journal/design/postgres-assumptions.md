# Assumptions about PostgreSQL, libpq and PgBouncer

A model that had written none of the driver read it against the sources of PgBouncer 1.18.0 and
1.26.2, PostgreSQL 15's `syncrep.c` and psycopg 3.3's connection code, and then partitioned the real
programs. [The copy engine](postgres-copy-engine.md) and [reads on a superseded
primary](postgres-reads.md) have their own entries. Test paths are under
`tests/postgres/`. A fault was reproduced before its fix, unless the row says "read".

## PostgreSQL and libpq

| Assumption | What happens | Fix | Test |
|---|---|---|---|
| A successful synchronous commit is on the standbys | Cancelling the wait gives success and a warning, which the agents had silenced. A handoff that no standby had activated the target, so a promotion would have made **two writers**. The data API acknowledged such a write. | That warning is an unknown outcome. It has no error code, so it is recognized by its source function. | `test_promotions.py` |
| Only a standby is a synchronous standby | With `*` in `synchronous_standby_names`, a move's walsender counts as one (read) | It reports no flush position there | `test_change_stream.py` |
| Every physical walsender flushes promptly | `pg_receivewal --slot` flushes once per segment, so ledger records waited for the next one | Wait only for receivers that replay | `test_promotions.py` |
| A connection to an old primary fails | Reads on it succeed, so the Python pool kept it. The data API gave **stale reads** without limit. | The pool asks the agents for the primary twice a second while it is in use | `test_partitions.py` |
| `target_session_attrs=primary` finds the primary | It takes the first host that is not a standby. With a superseded primary first in the list, an agent would quarantine a healthy server (read). | Try all hosts at once, and compare timelines | the same |
| An agent that can confirm its generation is the primary | A superseded primary confirms it too, so the agents would take turns in the catalog (read) | The timeline is part of the generation, and the catalog refuses a lower one | the same |
| A peer that runs as primary was promoted | A promoted instance that restarted beside the old primary cloned it. **Data loss**, apart from the `diverged-*` directory. | Supervisors compare timelines | `test_promotions.py` |
| A standby finds the new primary | It waited 60 s for the silent old one, then connected to it without a timeout. The new primary could not commit within the test's 200 s. | `wal_receiver_timeout` and `tcp_user_timeout` | `test_partitions.py` |
| The standby with the latest WAL stays the latest | A killed primary's socket delivered more WAL to the other standby when the partition healed, after the promotion. That standby never followed again, so the next promoted one could not commit. One of 341 fault cases failed this way. | The supervisor clones a diverged standby again | `test_promotions.py` |
| A client that holds a lock is alive | An app server that was paused before its `COMMIT` blocked the row and the cutover | Lock and idle timeouts in each write; TCP keepalives, which `doctor` checks | `test_data_api.py` |
| Lookups are few | Each took a connection, and a burst of 600 exhausted `max_connections` | Two at a time | `test_transactions.py` |
| Only templates have the template prefix | A tenant could be called `tenantshift_template`. The next agent would drop its database (read). | The name is refused | `test_pgbouncer.py` |
| Only a cutover sets `ALLOW_CONNECTIONS false` | A database that its operator had closed could be adopted, and a move would open it | Adoption refuses it | `test_adoption.py` |
| A connection string holds only an address and a password | `options` collided with the agent's own, and `sslpassword` reached the arguments (read) | Both are refused, as are hosts of different servers | the same |
| Database names fit 63 bytes | The retired name of a 48-character tenant did not from epoch 100,000 (read) | A shorter suffix | none |
| Moves are the only users of slots and walsenders | Standbys use them too (read) | `doctor` counts them | none |

## Direct catalog writes and the cutover

Another model read the later code against the sources of PostgreSQL 15.20 and 18.7, and of etcd 3.4 to
3.7. These faults were reproduced before their fixes. Their tests are in `objects/cases/`.

| Assumption | What happens | Fix | Test |
|---|---|---|---|
| `pg_depend` shows every use of a row type's OID | A `regtype` value and a `regtype[]` constant have no dependency (`dependency.c`). They kept the OID from before the assignment, so a successful move left **wrong values**. | Such a database gets no assignment, and its clients reconnect | `stored_row_type_oids`, `row_type_oids_in_constants` |
| Only a whole-row reference has a type without a dependency | So does `ARRAY[]::item[]`. After the move, `pg_dump` failed on its view. | Every type field of an expression counts as a use | `row_type_in_array_constructor` |
| The list of catalogs with expressions is complete | It lacked partition keys. With a whole-row key, the move rolled back. | They are scanned too | `whole_row_partition_key` |
| Only an operator class changes the type of an index's column | So does `amkeytype` (`index.c`). A hash index's text statistics were loaded as `int4`, and planning a query **crashed the backend**. | Only a B-tree's statistics are copied | `hash_index_statistics` |

Assigning the OIDs before the rows would keep those clients connected, but would not repair constants.

These held, by reading:

| Assumption | Source |
|---|---|
| A login locks its database before it checks `datallowconn`, and until it is in `pg_stat_activity` | `postinit.c` |
| A rename is transactional, and refuses sessions and prepared transactions | `dbcommands.c` |
| Copying a template is logged in the WAL, so it needs no checkpoint | the same |
| A commit's record precedes its visibility, so the barrier message follows each commit in a snapshot | `xact.c`, `decode.c` |
| A transactional message makes its commit flush all earlier WAL | `message.c`, `xact.c` |
| `SET LOCAL synchronous_commit` lasts through the commit, and `COMMIT` in a batch reports before the next statement | `xact.c`, `postgres.c` |
| The old key is logged if it changed or is stored out of line | `heapam.c`, `test_decoding.c` |
| A receiver without a flush position is no synchronous standby | `syncrep.c` |
| Freezing does not change the `xmin` column | `heaptuple.c` |
| Updates of `pg_class`, `pg_attribute`, `pg_index` and domain constraints invalidate their caches | `inval.c`, `typcache.c` |
| `REINDEX` restores a suspended index, and a `relhasindex` that `VACUUM` has cleared | `index.c`, `vacuum.c` |
| The value types of the five copied kinds of statistics (also run: `statistics_value_types`) | `analyze.c`, `*_typanalyze.c` |
| `all` in a file that `pg_hba.conf` includes is the keyword | `hba.c` |
| An etcd transaction with a write in either branch goes through the log | `IsTxnReadonly` |

Two limits remain. A restored etcd snapshot keeps the cluster ID if the peer URLs and the token are the
same, so a running orchestrator misses a restore with `--bump-revision`; the docs say to stop it first.
Without a dependency, `pg_dump` can put an object before the row type that it names, and the move rolls back.

## PgBouncer

| Assumption | What happens | Fix | Test |
|---|---|---|---|
| A route names a primary | Until the sidecar changed it, PgBouncer used the demoted server: **stale reads** and read-only errors | A `connect_query` that is fatal on a standby | `test_promotions.py` |
| Routes of one epoch are equal | A sidecar that could not reach the agents would write the old primary back every second (read) | Routes are ordered by epoch, then generation | `test_partitions.py` |
| `RELOAD` touches only changed entries | With server TLS, before 1.24, it closes every server connection | See below | `test_several_hosts.py` |
| `PAUSE` only delays clients | It closes a connection that is logging in, which counts as a failed login. After `RESUME`, new queries were refused until the next login. | See below | measured |
| `PAUSE db` waits for that database | It waits for all paused databases, so one long transaction failed other tenants' cutovers (read) | After 50 ms, poll `SHOW SERVERS` | `test_pgbouncer.py` |
| A role that leaves the user list cannot log in | Its password becomes empty, which versions before 1.26.2 accept (read; CVE-2026-145680) | The role stays, with a hash that no password has | the same |
| Any pool mode works | In session mode, `PAUSE` waits for clients to disconnect (read) | The fleet file refuses it | the same |

### Rejecting a standby

PgBouncer logs and ignores an error of `connect_query`, so the query has to end its own session.
`pg_terminate_backend(pg_backend_pid())` needs a privilege that a hardened database may have revoked.
`SET LOCAL exit_on_error = on; SET TRANSACTION READ WRITE` needs none. A faster sidecar would only have
shortened the window.

### TLS and RELOAD

Only the last option was built.

| Option | Drawback |
|---|---|
| Require 1.24 | Debian 12 has 1.18, so a fleet with hosts would not work there |
| A local TLS tunnel for each server | Another process and hop for every query |
| After start-up, make the TLS settings in the file invalid. A `RELOAD` then keeps the old ones. | Two error lines per `RELOAD`, and new certificates need a restart |

It also made `server_tls_sslmode = prefer` safe as the default, so servers that require TLS need no setting.

### PAUSE during a login

Four tenants with six clients each made 160 moves, with `server_lifetime = 0.1` so that logins were
frequent. Before, 36 of 5,601 inserts failed. With a wait for logins before `PAUSE`, and
`server_login_retry` lowered from 0.2 to 0.05 s, 0 of 5,720 did. That is one run each, and the two changes
were not measured separately.

Clients that connect for each query still failed, with default settings. Three tenants had four each.

| Sidecar | Moves | Failed queries |
|---|---|---|
| As above | 120 | 2 of 6,582 |
| `RELOAD` and `RESUME` in one write. Between them, a client's login starts a server login even while paused. | 120 | 2 of 5,575 |
| Also `max_db_connections=1` on the route before the check, so that no login starts before `PAUSE` | 420 | 0 of 19,736 |

The first cause was the wrong guess for these errors, but a test reproduces each of the two. The limit
costs a second `RELOAD`. `pool_size=0` would replace `PAUSE` altogether, but later versions read it as
no limit. A global `SET` needs no `RELOAD`, but a paused sidecar would leave every tenant limited.

## A paused standby

A review paused one of two standbys before a freeze. Writes stopped for `wal_sender_timeout`: 5.0 s with
the instances of `up`, and 60.0 s by default. The agent now ends a walsender that makes no progress for
2.5 s, and both cases take 2.6 s (one run each). A slow standby is still waited for.

## Wrong guesses and rejected fixes

- The first fix of the Python pool dropped its connections when the server's generation changed in the
  route cache. The test still read stale data, because the feed carries endpoints only with changed routes.
- `KILL db` would free the clients that wait for a lost primary. Before 1.26.2 it can leave a client with
  a freed pool, and clients reconnect most during an outage. `DISABLE` does not help, because a client gets
  its pool before that check. `tcp_user_timeout` was first rejected too, because it ends a client that
  stops reading. It is now 30 s: such a client also holds a server connection and blocks cutovers.
- The first packet filter selected by the sending socket's group. A killed primary's sockets have none,
  so its last WAL reached one standby after the other had been promoted.

## Not fixed

- A commit whose backend is terminated while it waits for a standby becomes visible, and a promotion can
  then undo it. Its client got no acknowledgement, but an open SQL transaction may have read it.
- A query through PgBouncer that commits on a reachable superseded primary waits until that is stopped.
  `KILL_CLIENT` could end it, but PgBouncer 1.18 lacks that.

## Rollbacks after agent restarts

A move cannot resume, because its snapshot and slot end with the agent's sessions. A drain always
retries, but a rebuild stopped at the fifth rollback of one tenant. A rollback that overlaps
a change of either server's generation now counts only toward a limit of 15. A flag from the agent would
be more exact, but the agent that died cannot set it.

With a random server's primary agent restarted about once a second, a drain of 24 tenants finished
through 65 restarts and 15 rollbacks, and a rebuild through 29 restarts and 40 rollbacks (one run each).
