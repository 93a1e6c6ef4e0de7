# history-5: `tenant show` names the wrong server for a time

Found by a model that checked histories of requests.

**Symptom.** After the orchestrators were paused during a cutover, the history named the source for writes that
the target had acknowledged. A tenant's 33rd move erased its first.

**Cause.** An entry had the time of the catalog's transaction, and one of 32 slots.

**Fix.** The source stores the time with its handoff, and reports it, at the latest when its copy is deleted.
Entries are named by epoch, and expire by age beyond the latest 32. An entry for a revival now names the copy
that it replaced.

**Cost and remainder.** The handoff record has one more field. If the source is lost first, the entry has the
time at which the catalog learned of the handoff.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
