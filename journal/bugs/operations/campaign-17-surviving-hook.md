# campaign-17: A failed hook's background step erases a refilled server

Found by a model that tested campaigns.

**Symptom.** Two live databases were dropped after a resumed rebuild had succeeded.

**Cause.** The process group was killed only while its leader ran.

**Fix.** The group is killed unless the hook exits with 0.

**Cost and remainder.** A process that must survive its hook's failure needs `setsid`.

**Test.** `tests/unit/runtime/test_hooks.py`: `test_background_step_ends_with_its_failed_hook`.
