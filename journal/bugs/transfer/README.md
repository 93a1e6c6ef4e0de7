# Bugs: PostgreSQL copies

- [clients-1: A cutover terminates library blocks](clients-1-terminated-blocks.md)
- [connector-5: A library block's snapshot preceded its first statement](connector-5-early-snapshot.md)
- [A superseded primary lowered an erased instance's stored position](copy-source-lowered.md)
- [A tenant stayed under its import's name](import-name-taken.md)
- [limits-1: Moves of tenants with a `CONNECTION LIMIT` make `pg_basebackup` fail](limits-1-senders-for-a-backup.md)
- [pgcheck-3: No primary after a power loss during a transaction with many savepoints](pgcheck-3-overflowed-subtransactions.md)
- [pgcheck-4: The replication block kept an intact primary closed](pgcheck-4-blocked-standby.md)
- [pgfault-9: a paused backend kept its tenant frozen](pgfault-9-paused-backend.md)
- [Direct writes to PostgreSQL's catalogs](postgres-catalog-writes.md)
- [A rewrite during a slot's creation broke its stream](postgres-ddl-during-slot-creation.md)
- [Verification omitted definitions, and trusted what it did not list](postgres-definition-inventory.md)
- [A key with an implicit cast could not move under writes](postgres-implicit-cast-of-key.md)
- [An index was rebuilt with other entries](postgres-irreproducible-indexes.md)
- [A renamed schema could hide a streamed change](postgres-renamed-schema-in-stream.md)
- [A slot kept all WAL under `synchronous_standby_names = '*'`](postgres-slot-under-wildcard-standby.md)
- [A stored OID named another object after a move](postgres-stored-oids.md)
- [recheck-2: A tenant whose OIDs span millions did not move](recheck-2-widely-spread-oids.md)
- [reports-3: one PostgreSQL instance could be added as two servers](reports-3-instance-added-twice.md)
- [restore-1: A library block that abandons a stream succeeds without a commit](restore-1-abandoned-stream.md)
- [review-3: the last copy was dropped on the ledger's evidence alone](review-3-ledger-confirms-missing-database.md)
- [trace-2: A library block succeeded although nothing was committed](trace-2-block-succeeds-without-commit.md)
