# ledger-1: A lost catalog released a copy that had been handed off

Found by a model, as a lead from the code. It is a remainder of [record-1](record-1-restarted-postgres-source.md).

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

**Remainder.** A source holds nothing if it starts after the catalog's loss and its disk has no open export. Nothing that runs
then knows of the move, so it would have to hold all of its tenants while any server is absent. That includes a stand-in member
that had held the copy before its restart: storing a hold without an export needs a new record type, which was not built.

**Test.** `tests/unit/orchestrator/test_held_copies.py`, and `test_catalog_loss_releases_no_copy_without_its_target` in
`tests/postgres/test_unknown_handoffs.py`.
