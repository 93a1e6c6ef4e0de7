# Moving a tenant that always has a report open

## The problem

A cutover needs an instant without open transactions. A tenant that starts its next 30 s report as soon as one ends never has one, and a pause that waits for the report stops every write for that long.

| Option | Result |
|---|---|
| End the report | It fails. |
| Let the report finish on the retired copy | Its snapshot would be valid, and nothing would wait. But a `SELECT` can write, so the fence could no longer end every session, and the rename needs an empty database. Not built. |
| Hold the next transaction of each connection that has run a report | With a shared pool, that transaction can be a write, and the next report arrives on another connection. |
| Hold every read-only transaction | A web application's reads stop for 30 s, and its writes follow them. |
| **Hold a transaction whose first statement is that of a report** | Built. |

The source lists the transactions that are older than its grace and have no transaction ID. From then on each gateway records the first statement of every
transaction, without its values, and whether the transaction has written. Recording always would save the wait for one report, but cost every query of every tenant. So a gateway that has not
seen a report start asks the cutover to wait 1 s for the next one. With only that, a move beside 30 s reports took 60 s, so the source also sends the text of each slow query.

A wrong guess costs only time. A statement that has also started a write is never held, so the move waits rather than the write. A hold ends 10 s after the source's last request.

**`BEGIN` comes first.** psycopg sends it by itself, so the report is recognized inside a transaction, which would block the pause. Answering `BEGIN` in the gateway would
need every form of it in both protocols. Instead a transaction that has run only `BEGIN` and `SET` is rolled back, and opened again later. The server confirms first that it has no transaction ID.

**Varied reports.** The queries of an analyst never repeat. After two reports with new first statements, the application's unknown queries are held too if they are provably read-only, and otherwise only that connection's.

An escalated move uses the same hold for the statements that take advisory locks, so that other clients keep writing while the present holders finish.

## Results

Each tenant moved twice between PostgreSQL 15 and 18 with default settings, beside reports of 30 s and a writer on the same pool. No report failed or missed an acknowledged write. The machine was
overloaded, and a move without reports paused writes about as long.

| Reports | Both moves | Longest hold of a report | Longest write |
|---|---|---|---|
| One after another, `BEGIN READ ONLY` | 63 s | 1.6 s | 272 ms |
| Three overlapping, autocommit | 61 s | 21 s | 272 ms |
| Two overlapping, plain `BEGIN`, on rotating connections | 62 s | 16 s | 222 ms |

Before the source sent the slow queries' text, the same runs took 121, 101 and 106 s between two servers of version 15.
