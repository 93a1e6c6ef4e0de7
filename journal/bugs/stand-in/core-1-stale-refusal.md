# core-1: A deposed primary answers 412

Found by a model that tested the stand-in's core.

**Symptom.** A conditional PUT with the row's current ETag got 412 during a partition.

**Cause.** A refusal waited only for the row's pending commit, which acknowledgements sent before the request
could complete.

**Fix.** It waits for that commit, and then confirms the primary as a read does.

**Cost and remainder.** One more round trip to the standbys for such a refusal.

**Test.** `tests/unit/dbserver/test_data_path.py`:
`test_refusal_behind_a_pending_write_needs_a_confirmed_primary`.
