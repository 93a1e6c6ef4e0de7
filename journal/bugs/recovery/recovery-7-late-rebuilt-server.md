# recovery-7: A rebuilt PostgreSQL server that starts late never rejoins

Found by a model that tested the recovery tools.

**Symptom.** After a catalog loss its agents refused it, and advised dropping the only record of its tenants.

**Cause.** `up` had registered it anew with incarnation 1, and an agent read the stored assignment only while it
had none.

**Fix.** At a takeover, an agent whose assignment no catalog has confirmed adopts the stored one, unless that is
of an earlier incarnation. Its next heartbeat starts a recovery.

**Test.** `tests/postgres/recovery/test_recovery.py`.
