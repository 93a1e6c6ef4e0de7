# last-1: An index missed rows if its function read a setting in two more ways

**Found by** a model that tested finished fixes. The move succeeded, and an index scan returned no row.

**Cause.** pgcopy-10's search for settings' names omitted the defaults of parameters, and the settings of the agents' own sessions.

**Fix.** It searches the defaults too, at no further cost. A function that reads `statement_timeout` or a similar setting stays open, with no
attempt: the owner's value would cancel long index builds.

**Test.** `test_index_that_names_a_setting_in_a_default_keeps_its_entries`, with an expected failure.
