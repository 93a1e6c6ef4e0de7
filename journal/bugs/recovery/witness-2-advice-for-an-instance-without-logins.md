# witness-2: `declare-lost` gave advice that did not apply

**Found by** a tester (witness), a model. The server's only instance listened but rejected all logins.
The refusal advised omitting `--api-url`, which was already omitted.

**Cause.** The local check needs a login on a primary, but the message omitted that condition.

**Fix.** The message states the condition. The refusal stays, because such an instance may accept writes later.

**No fix keeps a single writer.** An instance that rejects every login answers the command exactly as one that rejects only the agents' role or
address, and still serves its tenants. Accepting that answer was the bug [retest-2](ledger-3-running-postgres-declared-lost.md).

**Test.** `test_server_that_accepts_no_login_can_be_declared_lost` in tests/postgres/recovery/test_recovery.py, an expected failure.

**Outcome.** Closed: the hook `fence`, or the command itself, stops such an instance. See [fencing](../../design/fencing-before-discarding.md).
