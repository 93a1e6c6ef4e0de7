# access-1: a tenant reopened its import and became a superuser

- **Found by** the access tester, a model.
- **Symptom.** The owner set `ALLOW_CONNECTIONS true` on its import and added a check, which the agent's next insert ran as a superuser.
- **Cause.** The tenant owned the import from its creation.
- **Fix.** A superuser owns imports and retired copies. The activation's transaction restores the owner (`postgres/state/ownership.py`).
- **Side effect.** Index functions lost the privileges of `pg_database_owner`. `cases/database_owner_privileges.sql` covers that.
- **Cost.** One more statement in the handoff and in the activation. Both agents of a server need this version before a move.
- **Test.** `tests/postgres/access/test_ownership.py`.
