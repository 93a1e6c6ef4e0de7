# conversion-1: The rewrite of an unlogged GiST index stopped a server's writes

**Found by** the `conversion` tester, a model, in the fix of [pgfault-11](pgfault-11-unlogged-tables.md). With two instances, data
checksums and an index of 316 MB, `restart` stopped writes for 43 s. With three instances and 1 GB, `up` took 162 s.

**Cause.** The former primary rewrote each page before its start, also after another instance's promotion had made that useless.
Commits waited for it as the only standby. Two checksums took over 1 ms for each page.

**Fix.** The rewrite ends once another instance is the primary, and the checksum processes 32 words in each step. With 316 MB, the longest pause
in `restart` is now 8 s, and `up` takes 14 s.

**Cost.** After `down`, the promotion still waits for the rewrite.

**Test.** `test_superseded_primary_starts_without_rewriting_a_gist_index` in tests/postgres/operations/test_reinstallation.py.

**Outcome.** The rewrite and this test are gone. Only the instance that is promoted rebuilds such an index, with `REINDEX`: see [pgfault-11](pgfault-11-unlogged-tables.md#outcome).
