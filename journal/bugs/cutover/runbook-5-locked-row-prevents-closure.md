# runbook-5: One prepared `GRANT` kept a quarantine from closing any database

**Found by** a model, as a lead, and by the `runbook` tester, also a model. An adopted server started from an old backup and was
quarantined, but a departed tenant's copy acknowledged a direct write.

**Cause.** One transaction ran `ALTER DATABASE` for every database, so one failure closed none. A prepared or open `GRANT`, the rest
of an interrupted `DROP DATABASE`, and a name in another encoding each caused that.

**Fix.** An `UPDATE` of `pg_database` skips the locked rows. Each of those databases gets the
[login block](restore-2-prepared-grant-of-a-held-copy.md), for each login role if its own settings are locked too. The end of a closure
removes only its own blocks.

A second lead also reproduced: each new generation of the agent ended the superuser's session that had overridden a held copy's block
to resolve the transaction. A block now records that the earlier sessions were terminated, and later ones stay.

**Rejected, without an attempt.** A subtransaction for each database would [overflow](../transfer/pgcheck-3-overflowed-subtransactions.md).

**Incomplete at first.** If the transaction has also changed a role's settings in that database, both catalogs are locked. The agent
now puts a `reject` rule for that database first in `pg_hba.conf`, and removes it when it admits clients. The rule is found in the
file itself, because that can outlast the disk with the closure's table. It first omitted the Unix socket, where a local client could still write.
The same edit now adds a `local` rule.

**Cost.** One more query for each closure, and one for each locked database. Each takeover and unfreeze reads `pg_hba.conf`.
To resolve such a transaction during a closure, the operator must add a rule above the agent's.

**Remainder.** The rules need a writable file. Without one, the agent only terminates that database's sessions at each check. What is left
to change is server-wide, and would also exclude the agents, the failover manager and the operator.

**Test.** tests/postgres/cutover/test_database_closure.py, with an expected failure for a read-only file.

**Outcome.** Fixed by [closed starts](../../design/closed-starts.md). A quarantine closes the gate, which needs neither a catalog row nor a writable `pg_hba.conf`.
