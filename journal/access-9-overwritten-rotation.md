# access-9: The orchestrator restores an abandoned password

Found by a model that tested access control.

**Symptom.** A shared role got one password on one server, and later another on both. Both ended with the first.

**Cause.** Once every server had a new hash, the smallest was copied to all. Salted hashes cannot show whether their
passwords are equal.

**Fix.** The hash that was set last is copied, and none if the agents do not know the order. For 10 minutes, a further
change on an updated server continues that rotation. `role sync` now also compares and swaps, so a delayed request
cannot restore an older password.

**Follow-up.** With `track_commit_timestamp`, a hash's age counts from its commit. `up` does not turn that on: it needs a restart, and
adds files and a lock to every commit, which was not measured. See `tests/postgres/access/test_password_rotation.py`.

**Remainder.** Otherwise agents read the hashes once a second. Of two different passwords that are set within that time on two
servers, either can win. So it can if an agent's reply is delayed for longer than the time between them. Copying neither would stop
logins after each script that sets one password on all servers.

`test_later_of_two_passwords_is_copied`, an expected failure, passed its one run with `track_commit_timestamp = on`. That default is still to be tried
against rewinds, upgrades and the file budget.

**Test.** `tests/unit/pgbouncer/test_password_rotation.py`, and `test_late_synchronization_keeps_a_newer_password` in
`tests/postgres/access/test_revocations.py`.
