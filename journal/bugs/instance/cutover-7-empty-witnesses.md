# cutover-7 and cutover-8: Instances that were being rewound counted as witnesses

**Found by** the `cutover` tester, a model. A lagging standby was promoted, and 20 synchronous commits were silently gone:
among three instances after one lost disk, and among four with intact disks.

**Cause.** A rewind began while only the primary had those commits. The promotion rule tolerates one witness with a bad
disk, but counted every empty instance, and an interrupted rewind is empty.

**Fix.** An intact instance is rewound or cloned only after another standby has caught up with that primary. If all have diverged,
the first by name begins. Before it gives up its data, an instance stores the primary and its position, and is then a witness only
for that instance or one that has reached the position. Other instances without data count only if there is just one. The report's
fix, that last rule alone, would have stopped a new server, and a primary that restarts while both standbys are cloned.

**Cost.** If the third instance fails before it has followed a new primary, commits wait until it returns or starts empty.

**Test.** `test_rewind_waits_until_a_lost_disk_would_lose_no_commit` in tests/postgres/instance/test_clones.py, and
`test_two_empty_peers_are_witnesses_only_if_the_candidate_has_what_they_gave_up` in tests/unit/postgres/test_promotion_rules.py.
