# history-12: A resumed primary undid a promotion

**Found by** the `history` tester, a model. After a pause and two crashes, synchronous commits were rewound.

**Cause.** Patroni records a timeline only after the promotion, and runs no `pre_promote` on a primary.

**Fix.** An approval first reserves the timeline in etcd, under the leader lock. A rewind needs a source with
all commits. A leader whose peers have a later timeline is stopped. A first attempt stopped every such
primary: one with a paused Patroni then stayed down, and blocked a promotion. Cost: an etcd write for each
promotion.

**Test.** `test_resumed_primary_does_not_undo_a_promotion` in tests/postgres/failover/test_repeated_failures.py.
