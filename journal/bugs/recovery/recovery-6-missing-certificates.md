# recovery-6: The upgrade left PostgreSQL down

**Found by** the `recovery` tester, a model. `up` failed for lack of `ca.pem`.

**Cause.** Only `up FLEET.toml` created local secrets.

**Fix.** Every `up` creates the missing ones. The test deletes the certificates; the original case, with
version 0.1.0, passes too.

**Test.** `test_up_without_a_fleet_file_creates_missing_certificates` in
tests/postgres/operations/test_reinstallation.py.
