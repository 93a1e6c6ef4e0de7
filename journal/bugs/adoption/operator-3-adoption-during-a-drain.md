# operator-3: The adoption that a blocked drain asks for was refused

Found by the tester of the operator's tools, a model.

**Symptom.** `status` said to adopt an unmanaged database, and `--dry-run` agreed, but `tenant adopt` answered "is draining and accepts no
tenants". Separately, `tenant release` succeeded for a database that had been dropped.

**Cause.** An adoption was admitted like a creation, and its plan ignored the server's state. A release did not look for its database.

**Fix.** Draining and cordoned servers admit adoptions, and the plan uses the same rule. The server's seal still refuses a late one.
A release is refused if the database does not exist.

**Cost.** One catalog commit for each adoption's plan, and one query for each release.

**Test.** `test_adoption_unblocks_a_drain` and the two tests after it, in `tests/postgres/adoption/test_adoption.py`.
