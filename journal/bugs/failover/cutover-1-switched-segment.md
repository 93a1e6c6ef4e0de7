# cutover-1: A standby that was catching up closed its healthy primary

Found by the `cutover` tester, a model.

**Symptom.** With `archive_timeout`, `status` said that a standby 128 MiB behind was ahead, and advised its promotion.

**Cause.** After a switch record, the replay position is the segment's end, although the padding has not arrived. The
comparison read the old bytes of a recycled file there.

**Fix.** At a segment's end it uses the received position if that is lower, and it never compares a segment's last page.

**Test.** `test_standby_that_lacks_a_switched_segments_padding_is_not_ahead` in tests/postgres/failover/test_external_standbys.py.
