# schema-3: A function in a default argument lost its path during an index build

**Found by** the tester of schema fixes, a model. A move to version 17 rolled back, or succeeded with wrong index entries.

**Cause.** The fix of [nested-path](nested-path-in-index-builds.md) took it for a nested call. But the build evaluates default arguments itself.

**Fix.** Such a function gets the owner's settings too. That costs one more scan of `pg_proc`.

**Test.** `test_function_in_a_default_argument_gets_the_path_of_the_owner` in tests/postgres/objects/test_index_settings.py.
