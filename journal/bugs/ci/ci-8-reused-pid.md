# ci-8: An agent survived a test's kill

**Found by** a full test run. A model traced it in the logs.

**Cause, inferred.** PIDs had wrapped. `psutil.process_iter` caches processes by PID, and a cached one refuses signals once its PID is reused.

**Fix.** Each search clears that cache, also in the launcher, and so reads every process's start time again.

**Test.** tests/unit/launcher/test_reused_pids.py caches a process with another start time, as a reused PID has.
