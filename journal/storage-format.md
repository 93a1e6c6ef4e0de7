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
