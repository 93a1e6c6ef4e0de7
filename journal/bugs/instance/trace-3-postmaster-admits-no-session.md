# trace-3: A postmaster admits no session after SIGTERM or SIGSTOP

**Found by** the `trace` tester, a model. After one signal to only the primary's postmaster, every login failed without
limit, no standby was promoted, and `status` printed "No problems". On a standby, it blocked a later promotion.

**Cause.** The supervisor, the agents and Patroni check an instance through sessions that they keep open. Those continue in both
states, and a smart shutdown waits for them.

**Fix.** The supervisor samples the postmaster's process state and `postmaster.pid` twice a second. After six equal samples, it sends
SIGCONT to a suspended postmaster and its children, or SIGINT to one that is shutting down, and its `/healthz` reports the state while it lasts.
SIGINT turns a smart shutdown into a fast one, which the usual failover or restart follows. It does not affect a shutdown's checkpoint.
A login probe was rejected without a trial: it also fails on a busy host, with full connections, and during a start.

**Cost.** A smart shutdown waits 3 s for its sessions.

**Adopted servers** have no supervisor, and SIGCONT does not end a debugger's stop. So the primary agent reads `postmaster.pid` and the
postmaster's `/proc` entry through an open session, at a cost of two queries every 2 s. `status` reports the state after three samples. The agent sends
no signal, and does not sample standbys.

**Test.** tests/postgres/instance/test_postmaster_signals.py.
