# simulation-3: A diverged standby never catches up

**Found by** a model's run of the extended tests. After several promotions, a stand-in server never served again.

**Cause.** For a standby whose last entry conflicts, the primary sent one frame from the standby's applied position. If the
uncommitted entries that both logs share filled that frame, it never reached the conflict, and was repeated without end.

**Fix.** The primary sends the following frames until that standby's log changes. The standby still checks each frame's predecessor.

**Cost.** None.

**Test.** `test_standbys_that_diverge_after_a_whole_frame_catch_up` in tests/unit/replication/test_urgent_entries.py.
