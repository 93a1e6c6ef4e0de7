# Copying a template's files

## Problem

`CREATE DATABASE` logs each page of the template by default. On separate 4-core machines it was the largest cost of staging: 1.2 CPU-s for each
tenant on the primary, and most of the standby's 1.0 s of serial replay. `STRATEGY FILE_COPY` logs one record, but [had been rejected](postgres-rebuild.md#rejected):
a replay copies the template as it is *then*. It also syncs each file and runs two checkpoints, so it pays only with `fsync` off.

## Who replays the record late

| Replay | Why it is right |
|---|---|
| Crash recovery while `fsync` is off | There is none: the server is [erased](unsynced-staging.md). |
| A standby's crash recovery afterwards | Each instance leaves that state with a restartpoint after the last such record. The agent checks the state again after the statement, and drops a database that the sync may have overtaken. |
| A base backup or clone that ends in that state | No template is dropped before the state ends. Its counters are reset, so autovacuum does not write to it. |
| A base backup or clone that outlasts the state | Each instance terminates it after its restartpoint, so it fails with an error. |
| A backup with `pg_backup_start`, which no view shows | It needs an archive, and a server with `archive_mode` on uses the default strategy. |

## Options

| Option | Why not |
|---|---|
| Keep the template for a day | Elapsed time is no evidence, and the files count against the budget. |
| Look for a running backup before and after the statement | A backup from a standby starts at its last restartpoint, which can precede a statement that ended before the backup began. |

In memory, the statement's CPU time fell from 0.38 s to 0.23 s in a prototype, with 4.6 MB less WAL.
