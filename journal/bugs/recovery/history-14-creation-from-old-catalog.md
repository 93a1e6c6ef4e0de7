# history-14: `tenant create` succeeds from an old catalog

Found by a model that checked histories of requests.

**Symptom.** The command reported a deleted tenant as existing, and created nothing.

**Cause.** An existing placement was trusted before its server had confirmed the catalog.

**Fix.** It gives 503 until then. So does a `move` to the server that the catalog already names, and a drain
does not succeed from an unconfirmed `drained`.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
