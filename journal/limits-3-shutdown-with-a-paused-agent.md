# limits-3: A source's fast restart takes 60 s if its agent is paused during a stream

**Found by** the `limits` tester, a model. `pg_ctl restart -m fast` took 60 s with a paused agent, and 0.2 s with a running one.

**Cause.** Inferred: the shutdown waits for the stream's WAL sender, whose session has `wal_sender_timeout = 60s`.

**Open.** No fix was attempted. A shorter timeout would roll moves back after shorter stalls of an agent.
The README lists it as a known issue.

**Test.** `test_paused_agent_of_a_stream_does_not_delay_a_fast_shutdown` in tests/postgres/test_open_outage_bugs.py, an expected failure.
