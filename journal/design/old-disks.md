# A server that returns with old state

## Problem

The catalog quarantined a server whose log ended before its last reported position. An independent
check found three gaps in that.

- **Nothing is reported while the orchestrators are down**, and a cutover needs none. A source that
  was rolled back then became a second writer: two app servers diverged by 974 writes in 90 s. A
  target that was rolled back by 0.3 s lost the tenant, because the orchestrator trusted the
  source's cached activation report and deleted the intact source.
- **"Activated" did not mean "replicated".** A move to a PostgreSQL server without its standby
  deleted the source, and a promotion then lost the whole database.
- **Quarantine was all or nothing.** One move that an asynchronous standby lacked stopped 11 other
  tenants, and the only command on offer deleted them.

## Decisions

**One rule for deletion.** `confirm_live_copy` asks the server of the tenant's current placement
whether the copy is activated and stored at the required redundancy. The move, `server remove`, the
repair and `server delete-copy` all call it. It asks about the placement and not the move's target,
because the tenant may have moved on while the source was down. The source then records the role
`deleting` before it removes a file, so that role is durable proof of a confirmation. The move frees
its outbound slot then, and its files count as usage until they are gone. If a rebuild will erase the
server, the deletion is deferred and the seal accepts the copy. An unseal, a catalog recovery or a
hook that does not erase starts it after all. Leaving the copy `retired` would have needed a second
confirmation of every tenant at the seal. The rule costs one request for each move, outside the pause.
The gain was not isolated: with three servers, the inbound limit binds and no drain waits for a slot.

**The token names the prepared LSN.** A freeze can time out after the target has prepared. The
source then takes more writes and prepares again. With one token for each copy, a target rolled back
to the first prepare was activated without those writes, and passed the confirmation. This was found
on paper, and `test_earlier_prepare_on_an_old_disk_is_not_activated` reproduces it.

**A server that may be old asks before it serves.** `CheckLedger` sends its active copies. The
orchestrator compares them with the placements, and asks the targets of open moves. A single member
does this at every start, since its promotion needs the catalog anyway. An agent does it on a new
PostgreSQL timeline. If a target does not answer, the source serves, because the bound on the write
pause forbids waiting. The source or the orchestrator fences the copy when the target answers.

**A fenced copy is kept.** It may have acknowledged writes before it was fenced: on PostgreSQL a
direct client can connect before any agent. `status` lists it until an operator deletes it.

**Who accepts the loss.** A new timeline shows that someone chose to promote or restore, so the
agent continues unattended. An old disk on the same timeline, or of a stand-in server, may be an
accident with the right disk still available. It waits for `server accept-rollback`.

After an accepted backup of an earlier timeline, generations stay in the later timeline's range. The
next promotion then looked like a restart, and was served after 0.2 s instead of the 4 s lease. The
agent now stores the timeline on which it served.

**The repair compares state, and does not replay history.** Each pass reads the server's inventory
and its placements, and takes one step for each copy that disagrees.

| Copy | Placement | Step |
|---|---|---|
| Active | A later epoch, or deleted | Fence it |
| Active | An earlier epoch | Fence that one, then publish this one |
| Retired | This server, with no later copy | Discard the target's import, then revive it |
| Retired or prepared | A confirmed live copy | Delete it |
| Importing or being created | Elsewhere | Delete it |
| Anything else | | Report it |

**Epoch floors are pruned by revision, not by age.** A server kept a floor and a redirect for every
tenant that had ever left it. A floor refuses one tenant's delayed commands. A start command now
carries the version of a ledger that holds its reservation, so once that workflow has ended, one
`pruned_revision` refuses the same commands. The latest 8,192 floors stay, for their redirects. A
recovery starts all epochs above the highest pruned floor. A timeout would have made safety depend
on a clock, and a server cannot prune alone: it does not know when the catalog has learned of an abort.

## Rejected

| Option | Why not |
|---|---|
| Run a catalog recovery, which also rebuilds from inventories | It needs every server and pauses the region |
| Keep retired copies for a fixed time | No time is long enough for a standby that stays down, and it delays every rebuild |
| Quarantine on the evidence in the `CheckLedger` request | A delayed duplicate lists copies that have since moved, and would blame an intact disk. The server reports what it has fenced instead |
| Let a restarted source revoke the target's prepare | A delayed revocation invalidates a later, legitimate token |
| Revive a fenced copy automatically when the live one is missing | It can be a day old, while a later backup of the other server exists |

## Wrong guess

A source that refuses a move, or confirms its abort, seemed to prove that the move had not happened.
In 1 of about 4,500 rollback schedules, a source with an emptied disk did both after its handoff.
The repair found the target's copy, but `status` first advised deleting the tenant. An active target
now outranks the source, and the move stays open until that copy is published or fenced.

That was still not enough. In 1 of 10,400 more, the move was cancelled while its target was down, and a
second move gave the old copy a higher epoch. The intact copy was then the one that got fenced. If a
target does not answer when its source restarts, only that target can now confirm the abort. Asking
it after every abort would let a dead target pin its tenants to a draining server.

## Delayed commands

An old disk also lacks the epoch floors that refuse the commands of ended workflows. One schedule in
102,000 delivered a delayed `StartImport` after the repair had finished, and that import held a move slot
for good. A delayed creation would have brought back a deleted tenant's copy. A repair now starts by making
the server refuse every start that is older than the catalog's current record, as pruning does.
Each pass repeats that, also while earlier problems wait for the operator, because the disk can be old
again. The server skips the commit if its `pruned_revision` is current.

## A kept copy whose name is reused

A recovery takes any later epoch of a name for a successor, so it deleted a kept copy once a new tenant had
that name. The recovery and the repair now store `is_kept` in the copy's ledger entry, and only
`server delete-copy` deletes such a copy. The recovery does so before it accepts creations. Neither does it
while a server is absent, since that one may hold the real successor.

Refusing the name would not protect a backup that is restored after the reuse. A lineage in every copy and
move would, but it must also be in the record of deletions, which grows with each reuse.

## Limits

A tenant that arrived after a restored backup, and whose source was deleted, is reported as missing.
The repair assumes a current catalog. With an old disk and an old catalog together, copies that
nothing proves obsolete are kept and reported. A recovery once took the target's epoch floor as proof
that a tenant without a live copy was deleted, but a discarded import or an onward move raises that
floor too. Servers now record deletions in `deleted_epochs`. If a rebuild or the pruning has erased
that record, the retired copy of a deleted tenant waits for `server delete-copy`.
