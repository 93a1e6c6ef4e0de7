# The cutover protocol

## Problem

A cutover must leave exactly one writable copy whatever fails, pause writes for milliseconds, and
be the same code for the stand-in store and for PostgreSQL.

## Who decides

The conventional cutover commits the new route to the catalog inside the pause. A frozen source that
cannot learn that decision must stay frozen, so the pause includes every control plane failure. Here
the source's own log holds the decision. `tests/simulation/test_outages.py` cuts the power of the
catalog and both orchestrators at each of 12 steps for 200 s, and writes continue in every case.
[write-pause.md](write-pause.md) measures both designs.

## Where the rules are checked

Three structures were considered. Only the last was built.

| Option | Problem |
|---|---|
| Check a command, then commit its record | An abort and a handoff can both pass their check before either commits. |
| The same under a lock per tenant | The lock is volatile, so it does not cover a record that an earlier primary left in the log. Slots and the seal span tenants. |
| Check each record where it is applied, in log order, on every member | A refused command costs a log write. |

The third makes each rule a pure function of the ledger (`handoff/records.py`), and leaves races
with nothing to get wrong. It has one consequence that was not obvious: a deposed primary has an old
ledger, so it may answer without a commit only from facts that stay true forever. Those are exactly
the `AlreadyAppliedError` cases.

The file budget cannot be checked that way, because usage includes writes that are not committed
yet. It is checked on the primary, and a volatile hold covers the time until the reservation commits.

## Wrong guesses

- **Five attempts, with a wait proportional to the freeze, are enough.** When the target restarts
  just before `prepare`, each attempt fails in 1 ms with a refused connection. The failpoint tests
  used up all five in 240 ms and rolled back a fully copied move. There are now seven attempts with
  waits that add up to at least 15.5 s.
- **A timeout is the only way a call to a paused primary ends.** The freeze deadline cancels the call
  before its own timeout, so the client never moved on to the next member. Cancellation now also
  advances it.
- **Removing the epoch floor from an abort fails any test that replays commands.** It did not: the
  replayed export found no import and aborted again. The floor matters only while the target is
  prepared and has not yet heard of the abort, so `cancel_and_replay` builds that state.
