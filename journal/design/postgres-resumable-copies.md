# Continuing a PostgreSQL copy

## Problem

An import accepted one transfer in its lifetime. A restart of either agent at 80% of a 1 GB copy discarded all of it, and a
copy could not be closed and opened again, which staging needs: 4,000 staged copies per server cannot each hold a slot, a
snapshot, five sessions and the recorded row versions.

## Options

| Option | Valid after a failover, crash or old disk | Stored state | Independent verification |
|---|---|---|---|
| A permanent slot for each copy | No: slots do not fail over before version 17 | 4,000 slots that retain WAL | No |
| Row versions (`ctid`, `xmin`) on the source agent's disk | No: both are reused after a crash or failover | About 25 bytes a row | No |
| A progress record for each table and key range | Only with its snapshot, which is gone | Small | No |
| **Compare the contents** | Yes | None about rows | It is the verification |

The first three each need the fourth as a fallback, so only the fourth was built. Staging, restarts, failovers and large
transactions that the stream cannot describe are then one path.

We had planned digests of key ranges. With 1.4% of the rows changed at random, nearly every range of 100 rows differs, and a
table without a key has no ranges. So the source sends 8 bytes for each row of a table that differs, and the target answers with
a bitmap. A row is identified by its index in a sequential scan, with `synchronize_seqscans` off, and is located by a second
scan of the `ctid`s. The tables are multisets, so equal rows of a table without a key count separately.

The comparison has a random seed, and the verification has seed 0. With one hash for both, a new row that collided with any
kept row could be replaced by a second copy of that row, and the sums would still agree. For 200 million missing rows among a
billion, that has a probability of 1%. With two hashes, such a collision fails the move instead.

## The checkpoint

The target needs to know that its database has the right schema, and how to reverse a round's catalog adjustments. One row in
its maintenance database has both. It commits asynchronously like the import, and the WAL orders the two, so no crash or
promotion can separate them. The undo statements set absolute values, so they are correct however far the round got.
`lend_tables` computes its changes late, so an import that needs it has a checkpoint only while it is closed.

The row also has the greatest transfer ID. Without that, a delayed first batch could reach a restarted target and change a
prepared import while its source hands off.

An interrupted round may have stored rows without the entries of their expression indexes, so those indexes are rebuilt. So
are the indexes whose functions are not provably pure, after any resumption: the source may have changed a table that they read.

That rule was incomplete, and two moves succeeded with a stale index. A function that is provably pure can call one that a
migration has replaced, so a patched import rebuilds those indexes too. And within one transfer, no round noticed a `REINDEX` after
a change to a table that the function reads. Each round now compares the files of the indexes with tenant functions.

## Who hashes

The first version hashed each row in the agents, as the first copy does. A drain of six staged tenants of 600 tables and 107,000
rows, with 1.4% of the rows of the 12 largest tables changed, gave these CPU seconds for each cutover. They are from one run each on
a busy machine, with statement logging, from version 15 to 18.

| Version | Source's agent | Source's PostgreSQL | Target's agent | Target's PostgreSQL |
|---|---|---|---|---|
| Agents hash each row; five rounds; all statistics again | 0.66 | 2.35 | 0.51 | 1.22 |
| Servers hash, in batches; three rounds; only changed statistics | 0.41 | 2.03 | 0.26 | 1.17 |

The agents had spent 37% and 55% of their time on the rows, and an agent has one thread for all of its server's moves. The
servers pay about 0.25 s more for it, partly because a table that differs is scanned twice. The statistics saved 0.39 s on the source,
and the rounds 0.12 s. Most of the rest is the analysis of the schema and of the upgrade.

The hash is `hash_record_extended` of `record_send`, so it covers the binary form of each value. Hashing the record itself would use
each type's equality, under which `1.0` and `1.00` or `0` and `-0` are the same.

**Not built: skipping the tables whose row versions are unchanged since staging.** It would save about 0.2 s on each server. But
the copy of such a table would rest on `ctid` and `xmin` for hours, on a target that ran without `fsync`, and would need an
identifier for the source's history that also detects a crash. The comparison is the one check that depends on none of that.
[A later entry](staged-catch-up.md) builds it, with the comparison as its fallback.

**Statistics** use such a shortcut, because a miss costs only a plan. The checkpoint has a transaction ID, and a catch-up sends
the tables that were analyzed since.
