# campaign-5: A second reinstallation kept the first one's version

**Found by** the `campaign` tester, a model. The hook reported version 15 while 17 ran.

**Cause.** Only incarnations were compared.

**Fix.** The supervisor and the hook also compare versions.

**Test.** `test_second_reinstallation_changes_the_version` in tests/postgres/operations/test_reinstallation.py.
