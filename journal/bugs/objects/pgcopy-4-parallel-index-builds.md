# pgcopy-4: A large table never moved to 16.4

Found by a model that tested PostgreSQL copies.

**Symptom.** `database ... is not currently accepting connections` during an index build.

**Cause.** An import accepts no connections, and older minor releases apply that to parallel workers.

**Fix.** An import's sessions have `max_parallel_workers = 0`, and the owner's value is no longer applied.

**Cost and remainder.** One index is built by one process. Several indexes still use several sessions.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: `test_index_build_starts_no_parallel_worker`.
