# access-14: `tenant create --owner` ignores another owner

Found by a model that tested access control.

**Symptom.** The command succeeded for an existing tenant that the requested role could not open.

**Cause.** An existing tenant was compared only by its server.

**Fix.** The orchestrator asks that server for the owner, and refuses another or an unknown one.

**Test.** `tests/postgres/access/test_revocations.py`.
