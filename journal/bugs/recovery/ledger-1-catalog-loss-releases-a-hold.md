# ledger-1: A lost catalog released a copy that had been handed off

Found by a model, as a lead from the code. It is a remainder of [record-1](../cutover/record-1-restarted-postgres-source.md).

**Symptom.** A source's old disk lacked a handoff, and its target was down, so it held the tenant. Once the catalog was lost or
restored, it served that copy, and acknowledged writes that the target's return then discarded. Both drivers did.

**Cause.** A verdict that named no undecided copy counted as proof, also from a catalog that had forgotten the move.

**Fix.** A verdict has `may_lack_moves` while the catalog is older than the server's disk, is being rebuilt, or lacks a server.
Such a verdict releases no copy, and a stand-in member that starts with one holds the copy of each open export.

**Incomplete at first.** The `retest` tester, a model, restarted the stand-in source once more (retest-1). The recovery had
closed the export, and the hold was only in memory. A held copy's aborted export now stays open until its handoff is decided.
It must close once the copy is known to be superseded, because the move's workflow fences the copy only then.

**Rejected.** `check_catalog_complete` would hold a tenant after each restart of the catalog while any unrelated server is down.

**Cost.** One more field in an RPC reply. Such a tenant is down until the rebuild has every server, or until
`region resume --forget-absent-servers`.

**Third fix.** A source held nothing if it started after the catalog's loss and its disk had no open export. Nothing that runs then
knows of the move, so such a verdict now holds every active copy, on both drivers. A PostgreSQL agent that has seen the latest state is
exempt. Storing the holds in the ledger would have covered only a source that had held the copy before.

That first held a real PostgreSQL disk forever if the catalog had confirmed an empty one with a lower generation, because an agent's first
request starts no rebuild. An agent whose ledger has not adopted the confirming catalog now makes the full check.

**Its cost.** A server that restarts during a catalog rebuild serves nothing until that has every server. Meanwhile it asks only about
its exported copies, so that the polls do not read its whole index.

**Remainder.** If the catalog and the source are both from before the move, and no server has exposed the catalog yet, every running process
is in the state of a plain power loss with one server down. Holding there would let any dead server stop all restarted ones.

**Test.** `tests/unit/orchestrator/test_held_copies.py`, where the remainder is an expected failure, and the tests of a catalog loss in
`tests/postgres/cutover/test_unknown_handoffs.py`.

**Outcome.** A restarted source now holds its tenants until every server has confirmed a restarted catalog. Only a target that no reachable disk knows remains. See [identities](../../design/identities.md).
