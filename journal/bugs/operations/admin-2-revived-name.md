# admin-2: `revive-copy` gave a tenant's name to a second region

**Found by** the tester of the operator's tools, a model. A tenant had been released and adopted in another region, and its first server was restored.
`status` advised `revive-copy`, after which both copies took writes.

**Cause.** Only creation and adoption asked the other regions for the name.

**Fix.** The revival reserves the name in the same way, unless this region already has the tenant. The advice now excludes a released tenant.

**Cost.** One request to each other region. The limits of recovery-4 apply.

**Test.** tests/operator/test_revived_names.py.
