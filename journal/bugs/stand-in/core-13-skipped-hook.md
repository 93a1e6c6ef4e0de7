# core-13: After a catalog loss, a rebuild with another hook succeeded without running it

**Found by** the tester of the core, a model. The catalog was lost during `rebuild --hook first`, whose hook then succeeded.
`rebuild --hook second` exited with 0 and set its labels, but `second` never ran.

**Cause.** The ledger recorded that the incarnation's conversion had finished, but not with which hook.

**Fix.** `ConversionFinished` names the hook. A command with another one commits `ConversionStarted(is_restart=True)`, which clears that success.
The new hook then runs like a retry: on a sealed server, after the check for unmanaged databases, and after a running hook has ended.
A delayed command is refused by the seal's revision. The same hook, or a rebuild without one, runs nothing.

**Cost.** Three optional fields, without a new format version. A conversion that an earlier release finished names no hook, so it still counts for any.

**Tests.** `test_rebuild_after_catalog_loss_runs_another_hook` and the three after it in tests/simulation/operations/test_erasure_safety.py.
The tester's script passes on both drivers.
