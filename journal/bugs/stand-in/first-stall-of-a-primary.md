# A stall of 0.8 s replaces a healthy primary (journal 32)

Found by a model that read the journal. No code was tried.

**Symptom.** The first long stall of a primary causes a failover, and the writes in flight get 504. Nothing is lost.

**No fix.** For its first 0.8 s, a stall of 1 s and a pause without end give the standbys the same messages: none. The
[documented](../../../docs/stand-in.md) failover time requires a replacement in the second case. Any longer timeout has the same failure at a longer stall.

**Test.** `test_first_stall_of_a_busy_primary_changes_no_role` in `tests/unit/replication/test_failover.py`, an expected failure.
