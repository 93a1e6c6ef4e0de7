# last-1: An index missed rows if its function read a setting in two more ways

**Found by** a model that tested finished fixes. The move succeeded, and an index scan returned no row.

**Cause.** pgcopy-10's search for settings' names omitted the defaults of parameters, and the settings of the agents' own sessions.

**Fix.** It searches the defaults too, at no further cost. The owner's `statement_timeout` would cancel a long build, so that and the
other settings of the agents' sessions become temporary `SET` clauses of the functions. The source's check and later rounds set them
after their statement's timer has started.

**Cost.** If an index reads a setting, each call of an index's function assigns about 15 settings during the build.

**Test.** `test_index_that_names_a_setting_in_a_default_keeps_its_entries`, and tests/postgres/objects/test_index_settings.py.
