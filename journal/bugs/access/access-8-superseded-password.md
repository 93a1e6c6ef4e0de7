# access-8: `tenant create --owner` restores a former password

Found by a model that tested access control.

**Symptom.** A role's tenant moved, and its password was changed. A new tenant on the first server opened with the old
password.

**Cause.** A disabled role kept its hash, and a creation or adoption only gave it `LOGIN` again.

**Fix.** A role that is disabled after a move loses its hash. A creation treats it as missing, also while the retired
copy still exists: it sets the stored password, or is refused. After a deletion the hash stays, and `role sync` updates
it.

**Cost.** The roles that an earlier version disabled lose their hashes at the upgrade, because it recorded no reason.
The erasure caused [logins-1](logins-1-second-hash.md), whose fix copies the current hash from the tenant's server.

**Test.** `tests/postgres/access/test_revocations.py`.
