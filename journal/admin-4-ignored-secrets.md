# admin-4: With `[[hosts]]`, a plain `up` ignored new secrets

**Found by** the tester of the operator's tools, a model, who followed the rotation steps. A revoked token kept working, a renewed certificate
was not served, and a password rotation left PostgreSQL down.

**Cause.** Only `up FLEET.toml` installed a host's secrets, and the state directory did not record where they were.

**Fix.** It records that directory, and every `up` installs from it while it exists. After an upgrade, that needs one `up FLEET.toml`. No cost.

**Test.** tests/operator/test_host_secrets.py.
