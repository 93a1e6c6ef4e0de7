# admin-1: A backup from before a rebuild stayed open, if the catalog had been recovered since

**Found by** the tester of the operator's tools, a model. The departed tenant's database acknowledged direct writes after the agents' check,
and `status` said that the server belonged to another fleet.

**Cause.** Agents close only their own fleet's old disks, and recognized one by the catalog's identity. Each recovery replaces that.

**Fix.** A server's assignment also has the first identity that confirmed it. Members store it, so it outlasts a recovery. The identity that ended
the incarnation counts too, which covers most backups of earlier releases. Revisions were no evidence: another fleet's can be lower as well.

**Left.** A backup of an earlier release is not recognized if the catalog was recovered before both the upgrade and the rebuild.

**Cost.** One optional field in the server's record and assignment.

**Test.** tests/postgres/recovery/test_disks_before_rebuild.py, with an expected failure for such a backup.

**Outcome.** Fixed. A disk without an identity counts as the server's own once this fleet has served that connection string. The identity only had to protect another fleet from a mistaken `server add`.
