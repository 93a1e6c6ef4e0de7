# ci-5: An instance that waited for a rewind blocked every promotion

**Found by** `test_resumed_primary_does_not_undo_a_promotion`, which failed once on a busy machine. All three instances ran, and
none became the primary. A model traced it in the logs.

**Cause.** Patroni had decided to rewind one instance, and the source failed. It keeps that decision for any later leader, and keeps
PostgreSQL stopped until that one's first checkpoint. But the next candidate needed this instance as a witness for its promotion.

**Fix.** The supervisor restarts Patroni, which forgets the decision, if no peer is a primary and two checks 5 s apart find
PostgreSQL stopped under a leader, with no attempt to start it. The promotion rules are unchanged. Counting the stopped instance as a
witness was rejected: if it is ahead, it has to start anyway.

**Cost.** That promotion takes about 15 s longer.

**Test.** `test_instance_whose_rewind_source_has_failed_blocks_no_promotion` in tests/postgres/failover/test_repeated_failures.py.
