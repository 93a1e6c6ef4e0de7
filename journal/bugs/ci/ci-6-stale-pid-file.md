# ci-6: A crashed postmaster's PID kept its instance from starting

**Found by** CI, where five tests failed that restart a killed instance. A model traced it in the logs. The instance exited with
`lock file "postmaster.pid" already exists`, and its server stayed down.

**Cause.** PostgreSQL refuses to start while the PID in that file exists for its user. A postmaster that dies with its supervisor is a
zombie until init reaps it. CI's init does so every 2 s, and a container's first process may never do it. Earlier runs passed because their
PID namespaces reaped at once. A PID that another instance's process gets after a reboot has the same effect, as has a file that a crash left empty.

**Fix.** Before it starts PostgreSQL or Patroni, the supervisor replaces that PID with an unused one, unless the process's working directory is
the data directory or cannot be read. It removes a file without a PID. Removing every stale file was rejected: it names the shared memory
by which PostgreSQL finds surviving backends, and it tells the other supervisors that the instance may be a primary.

**Cost.** One flushed file after such a crash.

**Test.** tests/postgres/instance/test_pid_file.py.
