# Workflow engine

## Problem

A move must finish although its orchestrator crashes or pauses, and a step, its reservation and its
route must commit together. An external engine keeps its state in its own database, so it cannot
share that transaction.

## Design

A workflow is a record under `fleet/`, and a function that runs one step from the latest record.
Each orchestrator watches that prefix and runs a task for each open record that it owns. There is no
queue, event replay or recovery path: starting, resuming and taking over are the same code.

Owners are chosen by rendezvous hashing over lease records, which expire on the observer's clock.
Store leases were not used, since SQLite has none and no safety rule needs a single owner.

Everything cached belongs to a catalog session. A store restart or a recovery ends the session and
builds all services again, which replaces invalidation logic in each of them.

## What went wrong

- **Cancelling a task when its record is deleted.** The watch often reports a commit before its
  reply arrives, so the final step was cancelled inside its own commit. Its log line, metrics and
  failpoint were skipped. A test that waited for that failpoint found it. A deleted record now gives
  its task 2 s.
- **Judging reachability by heartbeats.** With requests from an orchestrator to a server lost, but
  heartbeats arriving, the owner kept the move and aborted it at the progress timeout, although the
  other orchestrator could have run it. Leases now also list servers whose calls keep failing.
- **Ending a session on store errors only.** A service that noticed the end of the session first
  raised an ordinary `UnavailableError`, which stopped the process (2 of the first simulated
  schedules).
- **Returning refusals through `asyncio.gather`.** With `return_exceptions`, a returned error looks
  like a raised one, so a refused creation was retried forever instead of being compensated.
- **Deleting until the name is free.** A paused orchestrator could wake and delete a later tenant of
  the same name. A deletion now names an epoch of the tenant that it means.
