# A failed writeback is invisible before Linux 5.8

Found by a model that read the journal's stated limits. It was not reproduced, because no such kernel was available.

**Symptom.** A copy could count as durable after an I/O error.

**Cause.** `syncfs` reports writeback errors only since Linux 5.8, and nothing checked the version.

**Fix.** On an older kernel, each file is synced by itself.

**Cost and remainder.** Large copies are slower there.

**Test.** `tests/unit/dbserver/test_os_disk.py`: `test_old_kernel_syncs_each_file`.
