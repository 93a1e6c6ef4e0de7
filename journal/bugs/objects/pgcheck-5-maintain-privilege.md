# pgcheck-5: The privilege `MAINTAIN` refused moves, and an upgrade took it from owners

**Found by** the `pgcheck` tester, a model. The search for the same mistake found the second and third case.

| Symptom | Cause | Fix |
|---|---|---|
| From version 17, an extension's view with `MAINTAIN` from default privileges never moved. | The corrections omitted the privilege for every target, and the inventory compared it. | They include it. |
| A downgrade failed with `unrecognized privilege type "maintain"`. | After `GRANT ALL` and one `REVOKE`, `pg_dump` lists the rest. | A target before 17 removes it from each statement. |
| After an upgrade, an owner that had revoked any of its own privileges could not refresh its materialized view. | Version 17 checks the privilege instead of the ownership. | An upgrade grants it to the owner. |

**Cost.** As with `pg_upgrade`, a role with all privileges on a table gains `MAINTAIN` in an upgrade. A downgrade loses it.

**Test.** tests/postgres/objects/test_maintain_privilege.py.
