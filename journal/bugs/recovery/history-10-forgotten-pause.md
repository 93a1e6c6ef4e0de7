# history-10: An old catalog forgets `region pause`

Found by a model that checked histories of requests.

**Symptom.** Moves ran again, and no recovery started.

**Cause.** The pause raised no version that a server stores.

**Fix.** A change of the region's pause or windows then raises the versions of up to 16 servers. So does pausing
or cancelling an operation other than a single `move`.

**Second fix.** The servers learned that version only with their next heartbeat, so a loss within that second went unnoticed. Every
change through the admin API now raises the versions of three available servers, and is acknowledged once one has committed its version.
If the catalog restarts before that, the outcome is unknown.

**Cost and remainder.** One more commit in the catalog, and one on up to three servers. If none of them answers within 2 s, the change
succeeds without a witness, and the log has `change_not_witnessed`. Refusing it would prevent `region pause` and `declare-lost` while
servers are down.

**Failed attempt.** Answering an unwitnessed change with an unknown outcome failed `test_change_succeeds_while_no_server_answers`: no change
could succeed during an outage of the servers, although it was applied, and it could still be lost. Nothing else can help, because the
catalog's disk is then the only one that takes writes. After its rollback and a restart of the orchestrators, nothing differs from a run without the change.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`, `tests/unit/orchestrator/test_witnesses.py`.

**Outcome.** Closed: such a change takes effect, and has an unknown outcome. See [identities](../../design/identities.md).
