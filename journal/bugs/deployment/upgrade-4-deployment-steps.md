# upgrade-4: The documented hook is not found, and a new wheel is not installed

**Found by** the `upgrade` tester, a model. Under a service's `PATH`, the hook `tenantshift server reinstall` could not start.
`pip install` of the new wheel kept the old code.

**Cause.** The service runs its virtual environment without activating it. The package's version had stayed at 0.1.0.

**Fix.** A hook's `PATH` ends with that environment's script directory. The version is 0.2.0.dev0.

**Cost.** None.

**Test.** `test_hook_finds_tenantshift_with_the_path_of_a_service` in tests/unit/runtime/test_hooks.py. The version has none.
