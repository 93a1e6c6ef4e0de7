# access-17: A move drops a suspended role's new password

Found by a model that tested access control.

**Symptom.** A `NOLOGIN` owner got a new password, and moved back. After `LOGIN`, only the old one worked.

**Cause.** Passwords were compared only for login roles. A role that arrived suspended also stayed recorded as disabled
by an agent, so `tenant create` gave it `LOGIN`.

**Fix.** Every role of the tenant gets the source's password, and an import removes that record. `role sync` includes
roles without `LOGIN` that have a password.

**Test.** `tests/postgres/access/test_revocations.py`.
