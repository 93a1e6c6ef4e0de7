# last-3: A setting that named an absent tablespace rolled a move back

**Found by** a model that tested finished fixes. It was a regression of pgcopy-10's fix.

**Cause.** A function mentioned `temp_tablespaces`, so index builds applied it. A login ignores an absent tablespace, but `set_config` does not.

**Fix.** Index builds apply neither that setting nor `default_tablespace`.

**Cost.** An index function that reads one of them is part of last-1's remainder.

**Test.** `test_database_whose_setting_names_an_absent_tablespace_moves`.
