# `force-start` loses writes with an old catalog and an old member

Found by a model that read the journal for known bugs.

**Symptom.** The server started without writes that only its absent member had.

**Cause.** The orchestrators forgot the positions that members had reported when the catalog restarted.

**Fix.** They keep those positions across catalog sessions, and refuse to promote an older log.

**Cost and remainder.** If every orchestrator has restarted too, the running processes hold exactly what they
would after a power loss, so no rule can refuse only this case.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`. The remainder is an expected failure.

**Outcome.** The absent member now archives the discarded writes, and `status` reports them. See [fencing](../../design/fencing-before-discarding.md), which also has the proof.
