# restart-2: An instance that waited for a peer ignored a restored `installation.json`

**Found by** the tester of the WAL and process fixes, a model, who damaged that file on every instance. They still waited after the files were restored.

**Cause.** The fix of final-1 read the file only once.

**Fix.** The wait ends when the file changes, and the instance reads it again. No cost.

**Left.** A waiting instance does not listen, so `up` only reports a refused connection. The instance's log names the file.

**Test.** `test_instance_that_waits_for_a_peer_loads_a_restored_file` in tests/postgres/instance/test_damaged_installation.py.
