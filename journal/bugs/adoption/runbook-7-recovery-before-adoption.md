# runbook-7: A recovery to before `tenant adopt` left a departed tenant's database open

**Found by** the `runbook` tester, a model. The restored database acknowledged direct writes, and `status` had no problem.
A tenant that had stayed was reported as absent.

**Cause.** The repair compared only the ledger's copies, and the restored disk had the database as an unmanaged one.

**Fix.** A placement records the server, system identifier and OID of its adopted database. The repair repeats the adoption of an
unmanaged database that matches. If the tenant has left, the copy goes from `creating` to `fenced`, because an old route could
reach an active one. If the server refuses, `status` names the database. Matching by name alone was rejected: it would close
a released or unrelated database.

**Incomplete at first.** A rebuilt catalog, and an adoption by 0.1.0, lack that field. So a tenant's first move now gives the target
the server, identity and epoch of its source, and each later move passes them on. Without the field, the repair asks the tenant's
server for this origin. While that server does not answer, the repair stays open and `status` names the tenant.

**Cost.** One field in each adopted tenant's placement, the column `origin` in `tenantshift.databases`, and one request in each repair
pass, plus one for each unmanaged database that has a tenant's name.

**Remainder.** If an earlier release made the first move, only the placement can have the identity. Without it, the restored database
looks the same as a released one whose name another tenant has taken, which must stay open. The same holds until the tenant's server answers.

**Test.** tests/postgres/adoption/test_lost_adoptions.py.

**Outcome.** On a disk that is known to be old, the agent now closes each unmanaged database with a tenant's name before it admits clients, unless that tenant's origin is another database. A creation records its origin too, so an absent origin no longer counts as evidence. The database stays closed while the tenant's server is down, and for an earlier release's tenant until the operator decides.
