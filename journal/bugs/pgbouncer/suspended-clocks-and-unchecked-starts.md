# A stopped clock extends a lease, and an adopted primary starts unchecked

Found by a model that read the documents' stated limits. Both are open, and were only analyzed.

**A hypervisor stops the clock of PgBouncer's host.** The lease then outlasts a promotion, and gives old rows for up to 3 s.

- A second deadline on the wall clock does not close it. That clock is corrected only after the host runs again, and each
  ordinary forward step would kill PgBouncer.
- A promotion that waits for every PgBouncer would never end while one is suspended.
- `tests/unit/pgbouncer/test_lease_clock.py` shows it.

**An adopted primary without the admission file starts from an old disk.** It serves direct clients until an agent checks it.

- Nothing on that disk can show its age, and no process of tenantshift takes part in the start.
- Closing the databases at each start needs a change of the operator's own start command, which is the admission file.
- `test_old_disk_without_an_admission_file_is_closed_from_its_start` in `tests/postgres/cutover/test_direct_clients.py` shows it.
