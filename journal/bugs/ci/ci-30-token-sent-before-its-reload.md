# ci-30: A fast token rotation sent a token that the orchestrator had not yet read

**Found by** a model that read the tests for races. `test_revoked_token_is_refused` had not failed yet: a busy machine hides the race.

**Cause.** A process uses its cached credentials for up to 1 s. With `[[hosts]]`, `up` installed the added token and returned at once. If the `up` of the
next step followed within that second, its health check sent the new token, and the command failed as unauthorized.

**Fix.** `up` waits 1.5 s after it has replaced a host's secrets, as `token rotate` does without `[[hosts]]`.

**Cost.** That wait, only if the secrets have changed.

**Test.** `test_running_process_accepts_a_token_as_soon_as_it_is_installed`.
