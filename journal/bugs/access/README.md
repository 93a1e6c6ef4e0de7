# Bugs: Roles and access

- [access-1: a tenant reopened its import and became a superuser](access-1-owner-reopens-import.md)
- [access-2 and pgfault-8: a lock from another database held a cutover](access-2-lock-blocks-handoff.md)
- [access-3](access-3-connect-query.md)
- [access-4](access-4-superuser-session.md)
- [access-5: one name from a LATIN1 database ended both agents](access-5-foreign-encoding.md)
- [access-6: A revoked membership returns with its tenant](access-6-revoked-membership.md)
- [access-7: One open migration stops the data API's new tables](access-7-table-creation.md)
- [access-8: `tenant create --owner` restores a former password](access-8-superseded-password.md)
- [access-9: The orchestrator restores an abandoned password](access-9-overwritten-rotation.md)
- [access-11: A hook whose path contains `=` never runs](access-11-hook-path.md)
- [access-13: a rollback's reason had the values of settings](access-13-settings-in-reason.md)
- [access-14: `tenant create --owner` ignores another owner](access-14-existing-owner.md)
- [access-15: a tenant edited the template of other tenants](access-15-owner-alters-template.md)
- [access-16: A revoked login returns with its tenant](access-16-revoked-login.md)
- [access-17: A move drops a suspended role's new password](access-17-suspended-role.md)
- [application-1: After a move, a tenant's `REVOKE` of a membership revoked nothing](application-1-lost-grantor.md)
- [application-2: A login with `CREATEROLE` regained a revoked membership](application-2-member-with-createrole.md)
- [application-4: `PostgresClient` failed every block with `namedtuple_row` or `scalar_row`](application-4-row-factories.md)
- [application-5: One tenant's move restored a login's revoked access to another tenant](application-5-stale-foreign-group.md)
- [closing-1: A tenant cannot return to a shared group whose only member is its creator](closing-1-self-granted-creator.md)
- [grants-1 and 2: One tenant's owner blocked the moves of others](grants-1-2-owner-counted-as-revoked.md)
- [grants-3: A paused library client kept the cutover's lock while idle](grants-3-idle-cutover-lock.md)
- [grants-4 and 5: A private group counted as shared, and a shared one as private](grants-4-5-shared-group-evidence.md)
- [leads-1: A superseded password read a tenant after its return](leads-1-intermediate-password.md)
- [logins-1: `tenant create --owner` gave a role a second hash](logins-1-second-hash.md)
- [logins-2: The target of a rolled-back move refused `tenant create --owner`](logins-2-creation-after-rollback.md)
- [logins-3: A role that was dropped after a rotation read its tenant again](logins-3-dropped-after-rotation.md)
- [logins-4: A shared owner's last revoked member regained access](logins-4-shared-owners-member.md)
- [logins-5: `tenant adopt` left the owner without a password](logins-5-adopted-owner.md)
- [logins-6: Writes failed without `UPDATE` on the LSN sequence](logins-6-sequence-privilege.md)
- [logins-7: A paused watchdog blocks PgBouncer](logins-7-paused-watchdog.md)
- [membership-1: A return replaced a correct grantor with the superuser](membership-1-replaced-grantor.md)
- [membership-2: An administrator that owned a database blocked an upgrade from version 15](membership-2-administrator-owns-a-database.md)
- [membership-3: Another customer's login with `CREATEROLE` read an arriving tenant](membership-3-member-with-createrole.md)
- [membership-4: A lost grantor in a nested group, and two unhelpful errors](membership-4-smaller-cases.md)
- [operator-2: No tenant could return to a server whose roles `pg_dumpall` had restored](operator-2-restored-disabled-roles.md)
- [operator-4: No procedure rotated the generated passwords](operator-4-generated-passwords.md)
- [recheck-3: A creation while a server is down gives a role a second hash](recheck-3-creation-during-an-outage.md)
- [review-4: An uncommitted password change blocks a server's imports](review-4-locked-role.md)
- [docs 8, 10 and 24: Shared groups, address rules and one hash for each role name](shared-roles-and-address-rules.md)
