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
