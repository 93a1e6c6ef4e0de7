# recovered-1: A rebuild during a rolling restart split a stand-in replica group

**Found by** the tester of the recovery fixes, a model. The member that was upgraded last never rejoined, and after a restart the server had no primary.

**Cause.** The fix of recovery-8 added an initialization ID to a ledger record, and kept the RPC version. A member without that fix wrote a
checkpoint without the ID, and so later counted as foreign. No release had that RPC version.

**Fix.** The RPC version is 4, so such members cannot form a group.

**Cost.** An upgrade from a commit with version 3 needs `down` and `up`, as one from a release does.

**Test.** `test_unsupported_version_is_refused_with_both_versions` in tests/unit/runtime/test_rpc.py.
