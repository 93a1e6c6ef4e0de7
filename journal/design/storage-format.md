# Storage format of the stand-in server

## The problem

The store needs one real file per table, a restart that does not depend on the file count, a hard
bound on inodes, three members that apply one log, and a way to copy a tenant while it is written.
These interact: a standby that is catching up must follow the log for tenants whose files it lacks.

## When does a write reach its table file?

Only the last option was built. The first two were rejected on paper.

1. **At once, when the record is applied.** Every member needs the table's length and LSN to apply or
   replay a record, so a restart opens every recently written table. A member without the files
   cannot apply anything, and needs a second mechanism for the changes that it misses meanwhile.
2. **At once, at an offset that the primary logs.** Applying needs no read, but all members must have
   identical files. Compaction and `dump` both break that.
3. **Later, from memory, as in an LSM tree.** The checkpoint carries the unflushed changes. Applying
   touches no table, so a member follows the log with or without files. The files and the manifest
   are a consistent snapshot at one LSN, which makes the first copy, resume, catch-up and repair
   the same job: pull until my manifest has reached the LSN before my oldest change in memory.

The cost of 3 is that a checkpoint rewrites up to 32 MiB of changes, and that a move sends changes
after the files instead of beside them. A change needs no "previous LSN of this table": a copy's LSNs
are consecutive, and each flush checks the tables against the digest.

## Compaction without an inode

A temporary file and a rename need spare inodes, leave orphans after a crash that a restart must
find without listing directories, and cannot be atomic together with the manifest. Instead a manifest
entry has an offset, and compaction copies the live rows to the end of the file and then to its start.
That writes them twice. In exchange the budget has no compaction margin, and replacing a corrupt
table is the same append.

Readers take no lock against it. They verify each record, and treat a mismatch as corruption only if
the manifest on disk still has the same entry afterwards.

## Two checksums

XXH3 per record gives a content hash that compaction preserves. CRC-32 per file can be extended from
its last value, so a flush or a transfer of a file's tail reads nothing old, and a transfer verifies
a file without parsing its rows in Python.

## What went wrong

- The digest first omitted the name hash of a table that a write created. Moves passed, because both
  sides made the same mistake. The check at flush time failed in the first test run.
- A new table's empty file and an empty tenant's directory are not synced, since no data depends on
  them. The simulation found that they were never recreated after a power loss or a full disk.
- Throttling began after three rounds. With a writer many times faster than the stream, the lag grew by
  that factor in each round: the test took 10.8 s, and after the write path became faster it did not
  end within 40 s. Now a large backlog goes as files, throttling can start after the first round, and
  compaction waits for the export. The test takes 0.3-0.5 s.
- Reads were synchronous. On separate machines with a cold page cache, 8 moves took 32 s instead of
  5 s, and the sender's event loop missed connection handshakes. Reads now try the page cache with
  `RWF_NOWAIT`, which also starts readahead, and wait for misses in a thread.
- The result of `sync_file_range` was ignored, which hid writeback errors from the later `fsync`. And
  compacting an import made each round of a move copy whole tables. See
  [assumption-review.md](assumption-review.md).

## A large index that any read evicted

One LRU cache of 250,000 rows held a larger index only until the next insertion. Alternating reads of a table
of 300,000 rows and a small one took 500-630 ms each (one run, in process, tmpfs). Indexes above an eighth of the
cache now have their own budget of 2 million rows, and the same reads take 0.04 ms. A larger single cache was not
tried: a scan of many small tables would still evict the large index. The first read still scans the file, and
large tables that together exceed the budget still evict each other. Only an index on disk would end both.

## The formats

Integers are little-endian. A table file is a sequence of records:

| Bytes | Field |
|---|---|
| 8 | XXH3 of the rest of the record, seeded with the XXH3 of the table's name |
| 1 | format version, 1 |
| 1 | 1 for a deletion |
| 2, 4 | sizes of the key and the value |
| 8 | LSN, which is the row's ETag |
| variable | key, value |

`checkpoint` has a 2-byte format version, an 8-byte XXH3 and a MessagePack body. `MANIFEST` has a
4-byte size, a header in that same encoding, and the checksummed blocks of sorted entries that the
header lists, so a request reads one block. Both are replaced by rename. A table's entry has:

| Field | Meaning |
|---|---|
| `lsn` | the table's last change |
| `offset`, `size` | where its records are in the file; other bytes are ignored |
| `crc` | CRC-32 of that range |
| `live_size` | size of the records that are still current |
| `content_hash` | XOR of the name's hash and the current records' checksums |

A copy's **digest** is the XOR of its tables' content hashes. Each write updates it, and compaction
does not change it. The target of a move must have the source's LSN and digest before it prepares.

`tenant seed` creates tables `seed-0`, `seed-1`, ... of equal size, with keys `0`, `1`, ... and values
of up to 8,192 bytes. A value is the SHAKE-128 of `TENANT/TABLE/KEY`.

### The life of a write

A copy is its table files up to some log sequence number (LSN), plus the later changes in memory.

1. The primary checks the epoch, the precondition and the budgets, and appends the change to the log.
2. Once it has committed, every member adds it to the copy's changes in memory. Reads look there
   first. A new table gets an empty file.
3. A **checkpoint** saves the changes in memory, which frees the WAL.
4. A **flush** appends a copy's changes to its table files, syncs them, and replaces the manifest.
5. **Compaction** rewrites a table once its file exceeds twice its live rows plus 64 KiB. It works in
   place: live rows go to the end of the file, then to its start, with a manifest after each step.

A primary's first write to a copy advances the LSN by a random step of 2^32 to 2^37, so an ETag does not
recur even if a disk has lost writes. A restart loads the checkpoint and replays the WAL. It opens no table file for that.

| Bound, per member | Value |
|---|---|
| Changes in memory | flushed above 16 MiB or after 5 minutes; writes wait above 32 MiB ([64 MiB](../bugs/stand-in/core-4-compaction-stall.md) while another copy is delayed) and imports above 48 MiB; none applies until a new primary's first write |
| Cached table indexes | 250,000 rows, and 2 million more for tables above 31,250 rows; a larger index is cached alone |
| Tables of one tenant | 500,000; one more answers 507 |
| Open table files | none between requests |
| Worker processes | half the cores, from 2 to 8; each exits after 60 idle seconds |

### Transfers

The receiver compares the sender's manifest with its own, and reads the tables whose LSN is lower,
or only the end of a file if it has the start. It verifies each table against checksums that were
computed when the rows were written, and saves its manifest every 10 seconds, so an interrupted
transfer resumes. Moves, standby catch-up and repair all use this.

Tables stream through a sliding window. The receiver reads up to 16 batches ahead of its writes, each
256 KiB of small tables or up to 1 MiB of one, and syncs files while it writes the next ones. A worker
has up to 1 MiB in flight from each sender, because tenants' requests queue on the network behind it.

A move runs in rounds:

1. Every in-sync member of the target pulls the files from a different member of the source, or
   from its primary if that fails. `stream` copies them as they are. `dump` copies only the live
   rows, into compact files.
2. The source sends later changes from memory through the target's log. If they exceed 8 MiB, it
   flushes them and step 1 repeats for the changed tables.
3. When at most 128 KiB of changes remain, the cutover starts.

Work on more than 32 files or 256 KiB runs in worker processes, one per core and at most 8. They use
the same tokens and TLS as members, and listen on free ports, or on `--worker-ports`.

The primary times its stationary tenants' requests, replication included, and keeps one window for
all members: the number of batches of bulk work that each may have in flight, from 0.3 to 16. The
oldest jobs get it first, and a window below 8 also slows the reads for other servers. A flush is
never delayed. `tenantshift_pacing_window` shows the current value. A server without a row request in
60 seconds, or with `[moves] pacing = false`, works at full speed.

| Allowed delay | A batch of 5 KB files | Written with |
|---|---|---|
| Below 5 ms | 9 to 36 files | One device request for each file |
| 5 ms or more, or no traffic | 130 to 1,000 files | One `syncfs`, which merges requests and halves the CPU time |
