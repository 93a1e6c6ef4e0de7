# admin-3: After a rebuild, a stand-in member erased a lost incarnation's directory, or a restored backup

**Found by** the tester of the operator's tools, a model. The directory had a tenant's last copy.

**Cause.** A member erased every incarnation up to the last one that had ended without tenants. That included an earlier one that was lost,
and stayed valid after the new incarnation had data.

**Fix.** The catalog records the last incarnation that ended otherwise, and members erase only later ones. The member that the catalog names
as the primary erases nothing: it had initialized its disk, so this is another. If other members have the data, they replace it, and then it
catches up. If all have the backup, one copy of it stays.

**Failed attempt.** With two members, that rule stopped the server: the standby is not promoted without the primary's answer. One old disk is
likelier than two, so two members still erase such a backup.

**Cost.** A primary of three members with such a disk needs both others, or an operator who moves the directory aside.

**Tests.** tests/faults/test_disks_before_rebuild.py, with an expected failure for two members.
