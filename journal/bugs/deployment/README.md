# Bugs: Deployment and upgrades

- [deploy-1: Hosts disagree on ports](deploy-1-ports.md)
- [deploy-2: A waiting command blocks `supervise`](deploy-2-blocked-supervise.md)
- [Edits of the fleet file that were misapplied](fleet-file-edits.md)
- [ops-1: After a move, the data API logs in as a superuser](ops-1-router-as-superuser.md)
- [ops-2: A catalog on an existing etcd is never rebuilt](ops-2-etcd-operation-limit.md)
- [ops-3: "Add an orchestrator" cannot finish](ops-3-added-orchestrator.md)
- [ops-4: `supervise` stays on the old release](ops-4-outdated-supervisor.md)
- [ops-5: The upgrade's `region pause` is refused](ops-5-pause-before-upgrade.md)
- [ops-6: The webhook skips final states](ops-6-webhook-skips-states.md)
- [ops-7: A replaced host leaves PostgreSQL without a primary](ops-7-replaced-host.md)
- [ops-8: A capital letter in a host's name prevents every promotion](ops-8-upper-case-host.md)
- [ops-9: No instance could start while the first etcd member was down](ops-9-first-etcd-member.md)
- [ops-10: An old catalog leaves a refilled server `rebuilding`](ops-10-old-catalog-strands-server.md)
- [ops-11: A silent region delays tenant commands by 20 s](ops-11-silent-region.md)
- [An additional orchestrator moves PgBouncers](pgbouncer-hosts.md)
- [upgrade-1: An upgraded agent could not read its ledger](upgrade-1-replay-with-newer-checks.md)
- [upgrade-2: A catalog backup brought back a deleted tenant](upgrade-2-backup-restores-deleted-tenant.md)
- [upgrade-3: A drained PostgreSQL server was quarantined after its erasure](upgrade-3-erased-server-is-quarantined.md)
- [upgrade-4: The documented hook is not found, and a new wheel is not installed](upgrade-4-deployment-steps.md)
