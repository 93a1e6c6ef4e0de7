# operator-4: No procedure rotated the generated passwords

**Found by** the `operator` tester, a model. The changelog requires new passwords for `postgres`, `tenant_owner` and
`tenantshift_sidecar`. After `ALTER ROLE`, moves rolled back and the data API answered 503, while `status` said "No problems".
After `down` and `up`, every server stayed down.

**Cause.** Processes read these passwords from `credentials.json`, and `role password` refused to change them. The agents' open
sessions hid the change.

**Fix.** `role password` stores them, and docs/security.md has the procedure. With `[[hosts]]` it writes the secrets directory,
from which `up` copies them. It keeps the earlier passwords of `postgres`, so a mistyped one cannot lock the operator out. The agent
reports a rejected password. For its own role it logs in after each change of the hash, because a comparison would be wrong under
`trust` or certificates.

**Failed attempt.** That alone left a server down if one standby had missed `ALTER ROLE`: its supervisor could not read its position,
which the promotion needs. The supervisor now tries the earlier passwords on its own instance. It restarts such a standby
once there is a primary, because Patroni cannot log in to it.

**Cost.** The procedure is an outage. Each serving agent runs two more queries every 2 s. `credentials.json` has a new optional key.

**Tests.** tests/postgres/access/test_generated_passwords.py.
