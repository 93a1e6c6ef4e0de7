# schema-2: An index that read no setting was refused for reading one

**Found by** the tester of schema fixes, a model. Its function called `log(x)` beside a trigger function `log()`, or had "show" in a comment.

**Cause.** The search of [pgcopy-10](pgcopy-10-owner-settings.md) matched parts of names, trigger functions, and that word anywhere.

**Fix.** It compares whole names, omits trigger functions, and requires the form of a `SHOW` statement.

**Cost and remainder.** No cost. An overloaded name or a comment can still cause a refusal, which `tenant accept-difference` lifts.

**Test.** `test_index_that_only_resembles_a_reader_of_a_setting_moves` in tests/postgres/objects/test_index_settings.py.
