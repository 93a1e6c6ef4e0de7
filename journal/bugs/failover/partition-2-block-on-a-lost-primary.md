# partition-2: A library block waited for a lost primary after the promotion (also connector-6)

**Found by** the `partition` and `connector` testers, both models. The primary's host lost power or was paused during a block. Its next statement
had not returned after 200 s, although other clients used the promoted standby.

**Cause.** The client asked the agents for the primary only at the start of a block.

**Fix.** It asks again each second while a block is open. A later primary closes the old one's connections, as before.

**Cost.** One timer for each block, and up to two requests a second to each agent while blocks last longer than a second.

**Test.** `test_library_block_on_a_paused_primary_fails_after_the_promotion` in tests/postgres/failover/test_lost_hosts.py.
