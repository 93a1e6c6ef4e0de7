# application-5: One tenant's move restored a login's revoked access to another tenant

**Found by** the tester of applications, a model. A login could read two tenants. One moved, the login lost the other's group, and the first then arrived on that tenant's server.

**Cause.** A move carries all groups of a tenant's logins. The copy of another tenant's group learns of no revocation, and the next move granted its memberships.

**Fix.** If no database on the source uses a group or its parents, and one on the target does, the target's members are the current ones. A move
neither grants nor compares them. If the tenant's code could test the membership, a difference refuses the move instead.

**Rejected.** Granting no membership in any group that the tenant does not name. A group that the source's other tenants share is current there,
and their moves would be refused.

**Cost.** Two more queries on the target for a tenant with such groups. A return to a server that still has the omitted membership is refused, with the `REVOKE` to run.

**Test.** tests/postgres/access/test_foreign_groups.py.
