# limits-3: A source's fast restart takes 60 s if its agent is paused during a stream

**Found by** the `limits` tester, a model. `pg_ctl restart -m fast` took 60 s with a paused agent, and 0.2 s with a running one.

**Cause.** A shutdown waits until each streaming WAL sender's client has confirmed all WAL, or for `wal_sender_timeout`, which is 60 s
in an agent's sessions. PostgreSQL 15 alone, with a silent client, stopped after 4.1 s with a timeout of 4 s, and after 8.0 s with 8 s.

**Open.** Both options were measured only on PostgreSQL alone, once each, and rejected:

- A shorter timeout would roll moves back after shorter stalls of an agent.
- A slot without `START_REPLICATION` delays nothing (0.1 s). Starting it after the first copy would leave the bug in all later rounds,
  and until then `wal_sender_timeout` would not drop a paused agent's slot, which retains WAL.

**Test.** `test_paused_agent_of_a_stream_does_not_delay_a_fast_shutdown` in tests/postgres/test_open_outage_bugs.py, an expected failure.
