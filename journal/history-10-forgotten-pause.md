# history-10: An old catalog forgets `region pause`

Found by a model that checked histories of requests.

**Symptom.** Moves ran again, and no recovery started.

**Cause.** The pause raised no version that a server stores.

**Fix.** A change of the region's pause or windows then raises the versions of up to 16 servers. So does pausing
or cancelling an operation other than a single `move`.

**Cost and remainder.** One more commit. The servers learn the version with their next heartbeat, so a loss
within that second is not detected.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
