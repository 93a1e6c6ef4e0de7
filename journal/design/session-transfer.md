# Moving a session to another backend

## The problem

With `session` pooling, the default, every cutover disconnected every client. That crashed graphile-worker and stranded its jobs, and gave
asyncpg's pool an error after a successful commit. `transaction` pooling avoided the disconnection, but broke migrations and `LISTEN`.

The rule is that a session moves only if each kind of state is carried or shown absent. One mechanism serves both a cutover and the connection budget:
the gateway probes an idle backend, and returns it to the pool if nothing else is there. The session takes it back for free if it still exists, so a
cutover that is called off before its fence costs nothing. The probe uses a named statement, because a simple query destroys the client's unnamed one.

## Custom settings

`pg_settings` omits placeholders such as `app.user_id`, and no function, error or `EXPLAIN` option lists them. `current_setting` reads one by
name. So the question is how to get a superset of the names.

| Option | Result |
|---|---|
| Ignore them, or follow only `SET` | A function's `set_config` is lost silently, and row-level security then reads another value. |
| Keep every session whose database can set one | Sound, but the applications with row-level security are the ones that never move. |
| Carry the names that are read, and end a moved session when it first reads an unknown one | It covers computed names. But a first `current_setting('app.x', true)` after a move cannot be told from a lost value, so ordinary clients would get errors. Not built. |
| **Collect the literal names from the client's text and the database's code, and keep the session if any text can compute one** | Built. |

The patterns also match in strings, which covers function bodies and templates. A spurious name costs one lookup.

**Wrong guesses.**

- That any dynamic SQL can count as able to set a name. pg-boss creates its partitions with `EXECUTE format(...)`, so no session of it would move.
- That accepting `%I` and `%L` is enough. pg-boss names its indexes with `%1$s_i1`. A value that touches a name, or follows `TABLE` or `INTO`, now counts as a name.
- That the data plane's tests covered a move. All passed, while no session survived a real one: the move's own temporary function has an `EXECUTE`.
  Other sessions' temporary functions are now skipped, and a client's `CREATE FUNCTION` is scanned when it is sent.
  A test that expected a disconnection had kept passing for that reason.
- That `pg_settings` and the text cover all settings. A tester, a model, found two losses. A library's setting becomes a hidden placeholder on a backend that has not
  loaded the library, and was lost at the second move. And a default that was added to the database after the login took effect at a move. Each carried name is now read by name,
  and so is each default's name at the login, at the probe and on the new backend.

The code is scanned before the pause. In the pause, one session for all compares the count and the `xmin` sum of the catalogs' rows.

The first version ran every pattern on any text with `set`, so a 1 KB `UPDATE` took 143 µs of CPU time on a loaded machine. One pattern that skips a plain
assignment brought that to 10 µs, and a short statement takes 1 µs.

### What leaves no evidence

The catalogs show only today's code, and a deployment can replace a function that a session has called. So the code is also read at a login, at most once a minute,
each `CREATE FUNCTION` of a gateway's clients is recorded, and the findings accumulate. The names that are only read are collected too.

Take two runs in which a direct connection creates a function, a session calls it, and it is dropped, all between two reads. In one it sets `app.x`, in the
other nothing. The gateway sees the same messages and the same catalogs, and only `current_setting('app.x')` differs, for a name that it has never seen.
It would have to end every moved session at its first read of an unknown name. The counters of deleted `pg_proc` rows lag, and each move's temporary functions raise them.
An extension's C code is invisible in the same way. Its dynamic SQL is trusted, because otherwise no session of a PostGIS database would move.
Only the C code is an assumption. Nothing proves that the other cases have no fix, so they are the known issue W21.

## Prepared statements

The gateway used to recognize a deallocation by the start of a query's text. That was wrong for one that failed, was only prepared, or came second.

| Option | Result |
|---|---|
| Parse the SQL, and match each command tag to its statement | It needs a parser, and still misses a `DO` block. |
| Prepare everything on the new backend at once | Exact, but Rails keeps 1,000 statements, and a statement whose table is gone cannot be prepared. |
| **An empty placeholder for each name, replaced at the first use** | Built. The server applies every `DEALLOCATE` and refuses every duplicate. A command tag only says that the list must be read before the backend is released. |

The first use waits for a check: a Describe of the placeholder, which fails with `26000` if it is gone, and a trial Parse under another name.
Replacing the placeholder directly would save one Parse, but a failure would leave the name undefined for the next pipelined batch. The check's round trip
also lets a changed result fail with `0A000` before the statement runs; the earlier pipelined comparison could only end the session.

A function's `PREPARE` or `DEALLOCATE` has no command tag. A `session` client is always listed before it leaves its backend, but a `transaction` client was not, so it could execute a definition that its
function had replaced (W22). Now it is listed after each transaction while it has a statement from `PREPARE`. Listing every client would add a round trip to each transaction, and reading the
database's code at each login would miss a function that is created later. Other clients have declared that they keep no such state.

`pg_prepared_statements` has the whole query string of an SQL `PREPARE`, and running it again would repeat an `INSERT` beside it. A small lexer cuts out the one statement.

Seeded random pipelines are compared with a direct connection, with a change of backend after each. They found one fault in the new code: a batch index of the former backend was compared with the new one's.

A reset cannot release temporary buffers, after which `SET temp_buffers` fails. The reset now tries that statement itself, and the backend is closed if it fails.
Testing for a temporary schema instead would also close backends whose temporary tables were empty.

## Notifications

A listener can miss a notification at both ends. On the source, a direct client or another gateway can commit after the listener's probe, and a terminated backend exits before it delivers.
On the target, another client can commit before the `LISTEN`.

| Option | Result |
|---|---|
| Subscribe before the same gateway resumes | Silent loss with two gateways, or with a direct client. |
| The agents listen too, and the gateway fetches the gap between two marker notifications | No client would wait or be disconnected. But the activation's rename needs a database without sessions. Not built. |
| **Fence twice, and prove on the target that nobody came first** | Built. |

The first fence spares the listeners. Each gateway then sends a Sync, before whose reply PostgreSQL delivers everything, and the second fence is the usual one.
The target delays its location for other clients until the listeners have subscribed. The proof does not depend on that delay: `pg_stat_database.sessions`
must have grown by exactly the listeners since the database was closed, and nobody else may be connected. The source keeps the same record, so listeners also
outlast a cutover that is called off after its fence. A tenant without listeners pays one empty request, beside the fence.

## State that goes away by itself

Django's `iterator()` keeps a cursor `WITH HOLD` between transactions. The pause treats such a cursor, or a temporary object, like an open transaction, and lets its session continue.
The oldest object's identity shows when it has lasted 10 s, after which the cutover ends the session instead.

`currval` cannot be set without `setval`, which changes the sequence. Ending each session that has used it would fail PHP's clients at every move. The pause
lets such a read pass for 25 ms, and a later one gets PostgreSQL's own error, never a wrong value.

A lock's holder that the operator lets a cutover end may protect work on other connections, so those end with it, as before.

## Applications and drivers

Each application worked through 20 moves between two PostgreSQL 15 servers without standbys, with default settings and one gateway. None had an error.
The scripts are outside the repository.

| Application | What was checked |
|---|---|
| asyncpg 0.32, a pool and a listener | 5,911 rows with an enum, a composite type and a custom setting, each notified once. It also passed between versions 15 and 18, with a standby each. |
| Django, persistent connections | 4,397 requests with a session time zone, transactions and `iterator()` |
| graphile-worker 0.16, with polling off in effect | 3,215 jobs each ran once, and none stayed locked. |
| pg-boss 10 | 3,325 jobs each ran once and completed. |
| pgjdbc 42.5 with HikariCP 2.7 | 29,268 rows from batches, with server-side statements, a custom setting and an isolation level |
| Redmine 5.0 | 256 issues through its API, beside four runs of `rake db:migrate` with a 2 s backfill |
| `pg_dump` in a loop, beside a writer | 246 dumps and 3,918 writes |

The drivers' suites ran against the data plane alone, as a role that is no superuser, and each session changed its backend after every transaction.

| Suite | Direct | With transfers | Transfers |
|---|---|---|---|
| psycopg 3.3.11, 28 files without the slow tests | 1,901 of 1,902 | The same | 1,265 |
| asyncpg 0.32, 15 files | 247 of 256; the rest need to create a database or role | 246; the further one terminates a PID from an earlier transaction | 5,785 |

The loop of dumps, and ten stateful clients on five backends through hundreds of cutovers, found three faults that no ordered test had.

- A login that finished after the gateway had answered the pause kept its backend, and the fence ended it: 1 of 283 dumps.
- A fence's error could arrive with the last reply of a restoration, and reached the client: 4 errors in 224 cutovers.
- A cutover can cancel a connection attempt after uvloop has called `connection_made`, and no `connection_lost` follows. That backend occupied the budget for good, until every client queued.
  The first fix asked `is_closing`, which is false for such a transport.

Afterwards 686 cutovers and 41,666 actions had no error.

## The write pause misses its target

The target is a median of 40 ms. On a quiet machine, 20 moves of one writer had 63 ms with `session` pooling and 58 ms with `transaction`, of which the source's freeze took 56 and 53 ms.
That was before the check of a new backend's defaults, which adds one query.

On a loaded machine, the shortest times of 12 moves were 2 ms until the pause request, 7 ms for the probe, 3 ms for the lock holders, 9 ms for the fence, 15 ms for the last round,
24 ms to prepare and hand off, 7 ms for the activation, and 10 ms for the admission and the new backend. So no change of the probe alone reaches the target. The four queries about locks were
then reduced to one after the pause and one beside it; the load hid that gain. There, a listener added 27 ms to a median of 136 ms, and 20 idle sessions nothing, because they are probed before the pause.
