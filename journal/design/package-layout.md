# The layout of `postgres/` and `orchestrator/`

**Problem.** Each fix had added a module, a polling loop or a write to the system catalogs. `postgres/` had 74 top-level
files and `orchestrator/` 31. The driver kept five dictionaries of state for each move, and an agent ran 21 polling
actions that each slept inside its own body. Nothing told a newcomer which file could import which.

| Option | Result |
|---|---|
| Rewrite the package | Rejected. The core had no import cycle between files, and each module encodes a past bug. |
| Group the files, without a check | Rejected. The next fix would again add a top-level file. |
| **Ordered packages with exhaustive import contracts** | Chosen. A new module fails the lint until it has a package. |

A script made the move in one commit. The same 8,211 tests were collected before and after it. Three imports pointed
upward: `PostmasterFault` moved to `sql/`, and the operations' records to `core/`.

## Interfaces

- **`OutgoingMove` and `IncomingMove`** replace the five dictionaries. They reach the copy engine only through `CopySource` and
  `CopyTarget`, so another engine needs one factory on each side.
- **`PeriodicTask`** has a name, an interval and a function that runs once. The table is in `generation.py`. Two monitors did not fit a
  fixed interval: the assignment follower got a `wakeup`, and the resource monitor skips calls while no import runs.
- **The files that write to system catalogs** were not hidden behind one interface. The 29 files wrote to different catalogs for different
  reasons, so an interface would only have passed SQL through. A test lists them instead. Its pattern can miss a catalog whose name is built at run time.

## What went wrong

- A test imported an interval constant that the table replaced, and its module no longer loaded. Neither ruff nor mypy checks the imports of tests.
- The names `CopySource`, `Election` and `Lease` already existed in other packages. The test for unique class names found all three.
