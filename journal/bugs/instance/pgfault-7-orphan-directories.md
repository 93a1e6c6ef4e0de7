# pgfault-7 and cutover-3: files that the measurement missed, or could not read

- **Found by** the pgfault and cutover testers, both models.
- **Symptom.** A crash during `CREATE DATABASE` left 1,000 files that no budget counted. A tablespace with `lost+found` failed every measurement, and after a restart no agent served.
- **Cause.** The measurement followed `pg_database`, and entered every entry of a tablespace's location. A takeover needed it to succeed.
- **Fix.** Each generation counts the directories without a database, and `status` lists them once they outnumber the files that the budget still allows. Only this version's directory of a tablespace is read. A failed measurement stops imports (`usage_unknown`), not the server.
- **Rejected.** Deleting the directories: after damage to `pg_database`, a tenant's only copy looks the same.
- **Remainder.** A standby's directories are counted only after its promotion.
- **Test.** `tests/postgres/instance/test_crash_leftovers.py`.
