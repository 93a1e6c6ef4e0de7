# limits-3: A source's fast restart takes 60 s if its agent is paused during a stream

**Found by** the `limits` tester, a model. `pg_ctl restart -m fast` took 60 s with a paused agent, and 0.2 s with a running one.

**Cause.** A shutdown waits until each streaming WAL sender's client has confirmed all WAL, or for `wal_sender_timeout`, which is 60 s
in an agent's sessions. PostgreSQL 15 alone, with a silent client, stopped after 4.1 s with a timeout of 4 s, and after 8.0 s with 8 s.

**Fix under `up`.** After 3 s of a shutdown, the supervisor ends the superuser's logical WAL senders. A restart rolls those moves back anyway.
A subscriber that connects as `postgres` is disconnected too. Test: `test_shutdown_does_not_wait_for_the_stream_of_a_paused_agent` in
tests/postgres/instance/test_postmaster_signals.py.

**Open on an adopted server.** The shutdown first ends every session through which the other agent could act.
Two options were measured only on PostgreSQL alone, once each, and rejected:

- A shorter timeout would roll moves back after shorter stalls of an agent.
- A slot without `START_REPLICATION` delays nothing (0.1 s). Starting it after the first copy would leave the bug in all later rounds,
  and until then `wal_sender_timeout` would not drop a paused agent's slot, which retains WAL.

**Test.** `test_paused_agent_of_a_stream_does_not_delay_a_fast_shutdown` in tests/postgres/known_issues/test_open_outage_bugs.py, an expected failure.
