# Cutovers and servers that waited beyond their bound

Found by models that read the journal and the documents, and by the cutover tester, a model.

## Fixed

| Symptom | Cause | Fix | Test in `tests/postgres` |
|---|---|---|---|
| The death of the source's asynchronous standby paused a tenant for 2 minutes. | The token waited until the standby had the handoff. | The standby already has the freeze, which a promotion keeps, so nothing waits. | `test_standby_count.py` |
| That inherited freeze never ended if the target was declared lost. | Only the target's answer ended it. | `AbortExport` says that the target is lost. | `test_standby_count.py` |
| It could end although the target had been activated. | A copy that had moved on, or was deleted, looked discarded. | The target also checks its handoffs and deletions. | `../unit/handoff/test_revocation.py` |
| An agent that was cut off from its server blocked a cutover for 5.8 s. | Its peer waited until it stepped down, after 5 s. | After 2 s without an answer it lets the peer ask the server. | `../unit/postgres/test_silent_server.py` |
| cutover-2: two paused moves stopped every import of their target. | Each catch-up suspended both servers' other work for 1 s. | A move that is paused, or whose last check failed, suspends nothing. | `test_waiting_moves.py` |
| cutover-6: a recovered server reopened a departed tenant. | A prepared transaction made the fence's rename fail, and the freeze was then undone. | The fence updates `pg_database`, and nothing reopens a copy that is known to be superseded. | `test_copy_identity.py` |

The first costs an operator's step after a second failure: a standby that is promoted without the handoff
keeps a fenced copy until `server delete-copy`.

## No fix exists

**The target fails after the handoff.** The source has sent the token, and gets no answer. In one execution the
target died before it activated. In another it activated, acknowledged a write, and was then cut off. The source and
the catalog see the same in both. Resuming the source loses that write in the second, and gives two writers if the
target is only cut off. A compare-and-swap on the activation does not help: the target can fail just after winning it.
The tenant is then in the position of any tenant whose server is down, and `server declare-lost` returns it to the source.
`test_source_never_resumes_during_a_long_target_outage_after_the_commit_point` checks that choice.

**A member and the control plane fail together, or a member stays down after a power loss.** [autonomy.md](../../design/autonomy.md)
shows that a design must accept one of two stalls while it tolerates an old disk. A timeout before `force-start` would lose
acknowledged writes in exactly the executions that the wait is for. The launcher already chooses the other stall for a
member that shares a host with the control plane.

**Copies that nothing proves obsolete.** With an old disk and an old catalog, a deleted tenant's copy and a live tenant's last
copy are the same bytes and the same records. Deleting one deletes the other, so the drain names the copy and waits.
Other servers now [record each deletion](../recovery/recovery-2-disk-before-recovery.md), so that needs the loss of their records too.

## Open

- **Steady two-phase commits through PgBouncer:** see [cutover-4](../cutover/cutover-4-two-phase-commits.md).
- **A tenant's own DDL exceeds the file budget.** PostgreSQL has no quota. An event trigger in each tenant's database would change
  its schema, and would miss the files that rows and `VACUUM` create. None was built.

`tests/postgres/known_issues/test_open_bugs.py` shows both.
