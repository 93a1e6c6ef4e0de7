# Bugs

Each bug has one entry: who found it, how it showed, its cause, its fix and its test.

- [Roles and access](access/README.md)
- [Adoption and tenant lifecycle](adoption/README.md)
- [Catalog stores](catalog/README.md)
- [Intermittent test failures](ci/README.md)
- [Cutovers](cutover/README.md)
- [Dashboard](dashboard/README.md)
- [Deployment and upgrades](deployment/README.md)
- [PostgreSQL failover](failover/README.md)
- [PostgreSQL instances and their disks](instance/README.md)
- [PostgreSQL objects](objects/README.md)
- [Operations and campaigns](operations/README.md)
- [PgBouncer](pgbouncer/README.md)
- [Recovery from old or lost disks](recovery/README.md)
- [Routers and the data API](router/README.md)
- [Stand-in server](stand-in/README.md)
- [PostgreSQL copies](transfer/README.md)
