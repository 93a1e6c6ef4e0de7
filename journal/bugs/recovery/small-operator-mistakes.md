# Restores, webhooks, removals and revocations that did the wrong thing

Found by models that tested the operator's tools, as leads from reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `catalog restore` pinned or cordoned again what an operator had since released. | An absent pin looked like a lost one. | Records mark such a decision until the next recovery. | `tests/unit/orchestrator/test_old_catalogs.py` |
| A webhook that redirected counted as delivered. | The client followed with a GET. | Only a 2xx reply to a POST counts. | `tests/operator/test_admin_api.py` |
| `server remove` stopped the members of a server that an empty catalog lacked. | It trusted the 404. | It sends the removal, which gives 503 while the catalog is incomplete. | `tests/unit/orchestrator/test_old_catalogs.py` |
| `token revoke` before `--activate` revoked the new token, and kept the old one. | It kept the first token. | It is refused. | `tests/unit/launcher/test_token_revocation.py` |
