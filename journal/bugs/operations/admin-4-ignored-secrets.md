# admin-4: With `[[hosts]]`, a plain `up` ignored new secrets

**Found by** the tester of the operator's tools, a model, who followed the rotation steps. A revoked token kept working, a renewed certificate
was not served, and a password rotation left PostgreSQL down.

**Cause.** Only `up FLEET.toml` installed a host's secrets, and the state directory did not record where they were.

**Fix.** It records that directory, and every `up` installs from it if its files have changed. After an upgrade, that needs one `up FLEET.toml`. No cost.

**Failed attempt.** Installing at every `up`. A tester saw that this reverted a later `role password`, and failed once the files were removed. A digest of only two files then missed a key that was copied last.

**Test.** tests/operator/test_host_secrets.py.
