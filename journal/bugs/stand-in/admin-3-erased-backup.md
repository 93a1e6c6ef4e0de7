# admin-3: After a rebuild, a stand-in member erased a lost incarnation's directory, or a restored backup

**Found by** the tester of the operator's tools, a model. The directory had a tenant's last copy.

**Cause.** A member erased every incarnation up to the last one that had ended without tenants. That included an earlier one that was lost,
and stayed valid after the new incarnation had data.

**Fix.** The catalog records the last incarnation that ended otherwise, and members erase only later ones. A sole member that has been promoted
in the new incarnation erases nothing: it had initialized its disk, so this is another.

**Failed attempt.** That rule first applied to every primary, so that one copy would stay if all members were restored. It stopped a server of two members
in a test, and one of three in the simulation: just after a rebuild, no standby was promoted without the primary's answer. One old disk is
within the promises, so replicated servers still erase such a backup.

**Cost.** A sole member with such a disk waits for an operator, even if its server has no tenants.

**Tests.** tests/faults/test_disks_before_rebuild.py, with an expected failure for three members.

**Outcome.** Closed: a member archives every copy that its own ledger has not deleted. See [identities](../../design/identities.md).
