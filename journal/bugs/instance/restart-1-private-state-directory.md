# restart-1: As root, a server with standbys never started below a directory such as /root

**Found by** the tester of the WAL and process fixes, a model. `up` timed out below a directory of mode 0700, and Patroni logged `PermissionError`.

**Cause.** Patroni runs as `postgres`, and reaches its directory through `/proc/PID/fd/N`. It resolves that to the real path when it writes a configuration file.

**Fix.** If the real path is inaccessible, Patroni runs through `private_patroni.py`, where `os.path.realpath` keeps the prefix. That alone failed, because
`multiprocessing` enters the working directory by its real path, so it also changes to `/`.

**Cost.** None for an accessible directory, where Patroni starts as before.

**Test.** tests/postgres/instance/test_private_directory.py.
