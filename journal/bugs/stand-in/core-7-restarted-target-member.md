# core-7: A target standby's restart rolls a move back

Found by a model that tested the stand-in's core.

**Symptom.** A move that was copying at full speed failed with "no progress for 60 s".

**Cause.** The member began its table again, and only bytes above the earlier maximum counted as progress.

**Fix.** A pull takes over the bytes that an interrupted run left in the file, except the last 8 MiB. The table's
checksum verifies them, so no format changes. The maximum is reset when the target's in-sync members change. Counting
every increase was rejected: a pull that never verifies would then never time out.

**Cost and remainder.** Resuming reads the partial table once. If its bytes are wrong, the table is copied twice.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_interrupted_table_is_resumed_and_verified` and
`test_repeated_bytes_are_progress_only_for_a_new_member`.
