# verify-4: A member without its `tenants` directory is never repaired

Found by a model that tested the stand-in's and the dashboard's fixes.

**Symptom.** It stayed outside `in_sync`, and every pull failed.

**Cause.** The check of core-10 looked only at the WAL.

**Fix.** The member also starts over without that directory.

**Cost and remainder.** None.

**Test.** `tests/faults/test_member_disks.py`:
`test_primary_whose_directory_is_emptied_is_replaced_and_rejoins[tenants]`.
