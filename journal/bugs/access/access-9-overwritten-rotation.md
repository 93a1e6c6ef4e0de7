# access-9: The orchestrator restores an abandoned password

Found by a model that tested access control.

**Symptom.** A shared role got one password on one server, and later another on both. Both ended with the first.

**Cause.** Once every server had a new hash, the smallest was copied to all. Salted hashes cannot show whether their
passwords are equal.

**Fix.** The hash that was set last is copied, and none if the agents do not know the order. For 10 minutes, a further
change on an updated server continues that rotation. `role sync` now also compares and swaps, so a delayed request
cannot restore an older password.

**Follow-up.** Agents read the hashes once a second, so either of two passwords within that second could win. A hash's age now counts from
its commit. Without `track_commit_timestamp`, the agent searches the WAL backwards for the commit record of the role's row, once for
each conflicting change. The orchestrator also corrects each age for the time of its reply.

**Rejected.** `track_commit_timestamp = on` by default. By computation, it adds up to 2 GB and 7,600 files to each instance, against the file budget.
Copying neither hash would stop logins after each script that sets one password on all servers.

**Cost.** The search reads at most 256 MiB, for at most 0.5 s.

**Remainder.** Either password can win if they are closer than the delay of an agent's reply. The uncertainty of a second remains if the search
fails: under very heavy writes, or after a change in a subtransaction. `test_later_of_two_passwords_is_copied` sets them milliseconds apart.
It failed before and passes now, but stays an expected failure, because a busy machine can delay a reply for that long.

**Test.** `test_password_rotation.py` in `tests/unit/pgbouncer` and `tests/postgres/access`, and `test_late_synchronization_keeps_a_newer_password` in
`tests/postgres/access/test_revocations.py`.

**Outcome.** Fixed by removal: the [gateway](../../design/gateway-control-plane.md) needs no common hash, so no password is copied without `role sync`.
