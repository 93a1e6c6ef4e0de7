# tools-3: After `catalog restore`, a member from before a rebuild stops its server

**Found by** the tester of the operator's tools, a model. The catalog was lost and restored while a rebuilt stand-in server was down, and one of its
three members had a disk from before the rebuild. That member kept its directory, and the two others waited for it, as did the region's recovery.

**Cause,** by reading. A backup lacks `erasable_incarnation`, `erasure_identity` and `kept_incarnation`. For the same incarnation, `adopt_assignment`
does not copy them from the members, and it returns early if the versions are equal.

**No fix was tried.** It would change what members may erase, and the bug loses nothing.

**Test.** `test_member_from_before_a_rebuild_rejoins_after_a_catalog_restore` in tests/unit/orchestrator/test_open_bugs.py is an expected failure.
It passes if the server starts before the restore.

**Outcome.** Closed: those fields are gone, and the member archives its directory. See [identities](../../design/identities.md) and `tests/unit/orchestrator/test_set_aside.py`.
