# docs 4: An adopted server's old disk serves direct clients until an agent checks it

**Found by** a model that compared the documents with the promises.

**Symptom.** A primary that starts from a backup answers direct clients with old rows, and acknowledges their writes to a tenant that
has moved away.

**Cause.** PostgreSQL admits clients from its first moment, and no process of tenantshift starts an adopted server.

**Fix.** A quarantine closes the databases, and the admission file covers the time before it. `up` sets that file up for its own
servers. On an adopted server the operator must, and `doctor` says so.

**Why the remainder has no fix.** Stop the agents and PostgreSQL, and copy its disk.

1. PostgreSQL starts from that disk.
2. PostgreSQL starts, acknowledges a write, and then starts from the copy.

Both starts read the same bytes, and no other process runs. Whatever the agents wrote beforehand, either both admit direct clients or
neither does. The admission file is the second choice. Imposing it would keep every database of an adopted server, also the unmanaged
ones, closed after each restart until an agent runs. It would also need a change to the service that starts PostgreSQL.

**Test.** tests/postgres/cutover/test_direct_clients.py. `test_old_disk_without_an_admission_file_is_closed_from_its_start` runs both
histories, and is an expected failure.

**Outcome.** Fixed by [closed starts](../../design/closed-starts.md). No start script is needed, because PostgreSQL itself rewrites two files that a rule can include.
