# The catch-up and the pause of a staged tenant

## Problem

On 4-core VMs, the 48 cutovers of a server took 31 to 41 s, and their pauses had a p99 of 345 to 607 ms. A catch-up hashed every row on both servers, although
one table of 600 had changed. `experiments/postgres_trace` now reads each backend's CPU time after each statement, and its `summarize.py` adds that up.

Unless stated, the figures are CPU milliseconds for one tenant of 600 tables, from version 15 to 18, in single runs of 12 or 14 tenants. All processes shared four cores of a
machine with a load average above 100, so wall times there show little.

## Evidence that a table is unchanged

| Option | Result |
|---|---|
| Statistics counters, or the times of files | Not exact: counters are reported late and can be reset, and a page reaches its file at any later time. |
| The page LSNs or the visibility map | Each needs an extension in the tenant's database. |
| Reading the server's physical WAL in the agent | Not built. It would need no scan, but a parser for each major version, and the WAL of the whole staging. |
| **A hash of each table's `ctid` and `xmin`, with its `pg_class` version** | Built. It is what every later round of a `dump` move relies on. |

The rows that a committed transaction has written can only disappear, so equal versions mean equal rows. [The earlier objections](postgres-resumable-copies.md#who-hashes) each have an answer:

- A crash or a failover of the source reuses transaction IDs. The digests count only under the same stamp key, which has a random salt for each generation.
- The target can lose unlogged rows, or an operator can open the copy. The checkpoint has the target's generation and the `xmin` of the closed database's `pg_database` row. Any way to allow a connection changes that row.
- A target that restarts without `fsync` is erased anyway.

A skipped table was verified by reading it back when it was staged. A table with other versions is compared by its contents, so no row is selected and verified by the same mechanism.
What is lost is a second reading of the unchanged rows, which a direct move does not have either. The digests take 8 bytes for each relation, in the target's checkpoint.

| Change | Source | Target |
|---|---|---|
| No hash of unchanged rows, and no query for the target's table sizes and sequences | 210 fewer, and 50 more when staging | 270 fewer |
| An unchanged table of at most 1 MB has no recorded keys until its first change | 65 fewer | |
| No table shapes for a small catch-up; a migration then compares all tables | 30 fewer | |
| The types keep their OIDs | 4 fewer | 13 fewer |
| A round of up to 1,000 rows counts as minimal instead of 200, so the probed tenant has one round fewer | 55 fewer | |
| A short catch-up does not pass the pacer, whose gate also waited for other cutovers | | 24 fewer |
| All of these | 1,214 to 872 | 608 to 283 |
| Equal schemas share the fact that a search for rare objects finds none; the stamp hashes records instead of their text | About 90 fewer, from each query alone | |

On the VMs, the first six and overlapping cutovers shortened a server's cutovers from 41 to 26 s.

A stamp can be forged, and three of the shared searches protect the restore from injected statements. So an analysis without a fingerprint of its own repeats them before it dumps.

## The pause

Letting two cutovers overlap did not make it shorter: on the VMs the medians were 225 and 284 ms, and the longest 371 and 623. Their traces showed two causes.

- **The median.** The frozen round scanned all row versions, for 75 ms. A staged tenant with clients now gets a slot, and only its sequences are read, in 5 to 10 ms.
  The slot costs about as much CPU time as the scans of two rounds.
- **The tail.** Up to six other catch-ups used the source's cores and its agent, in bursts, because moves that end together also start together.
  They now wait before each statement while a cutover runs. The file counts and the commit that starts an export wait too.

| Where a move waits | Why not, or result |
|---|---|
| For the whole catch-up, as before staging | It serializes the catch-ups: 77 s for a server. |
| In every session's statement | A waiting move would keep a pooled session, and the frozen tenant would have to connect. |
| **Before it borrows a pooled session, and before each statement in its own database** | Built, with a context variable. One other move continues, because a cutover leaves a core idle. |

A tenant counted as idle if its rate was low when its export began, and then took no part in this. The probe's tenants were of that kind. Now any gateway session counts.

With both changes, overlapping cutovers still lost. Each row is one pair of runs of 48 tenants on the same VMs, at commit `c6558047`.

| Pause: median; p99, in ms. Then the seconds of all cutovers. | One at a time (kept) | Two at a time |
|---|---|---|
| Slow hosts | 243; 416. 55 s | 363; 725. 76 s |
| Other hosts | 108; 186. 23 s | 163; 261. 29 s |
| With at least four catch-ups at once, only in the second run | 151; 292. 35 s | 183; 321. 27 s |

We had expected a cutover to wait mostly for round trips. But the waiting moves resume together, so in three local traces every cutover overlapped another, and both queued for the agent and the ledger.
Starting them 60 ms apart did not prevent the overlap. The pause guard held in two of the three runs with one at a time.

## Staging

The target's 40 MB of WAL for each tenant were 14 MB of rows, 10 MB of index insertions, 3 MB of index builds, 3 MB of page images for hint bits, and 8 MB for the catalogs, in a sample of 19 segments.
So `full_page_writes = off` would save a tenth at most, and was not tried.

| Change, measured alone on the target | Before | After |
|---|---|---|
| The 93 small tables are loaded and read back in groups of 32, by one session: backends; agent | 270; 76 | 228; 55 |
| The statistics are one statement instead of nine, unless the target has traffic | 180 | 140 |
| They are compressed with LZ4 instead of `pglz` | 140 | 120 |

That is 3% of the target's work, and less than the difference between two runs. The rest is spread evenly: `CREATE DATABASE` 290 to 450, the large tables' `COPY` and reading back 420,
their indexes 260, the fingerprint 195, the owner 105, the types' OIDs 80 and the vacuum 70. A standby needs 600 to 1,000 for each tenant in one process, so even a free primary would at most
double the rate. The first restore delays a server's first copy by 7.6 s on the VMs: 3.4 s for the source's analysis, 3 s for the restore, and 1.2 s for its verification.

| Not built | Estimate |
|---|---|
| The servers hash the large tables, instead of the agents | 135 fewer on the target, and 150 more on the source |
| Building indexes afterwards from 48 KB instead of 128 | 60 fewer, and 3 MB less WAL |
| No fingerprint for a copy of a verified template | 195 fewer, but nothing would check the import's own catalog writes |

## Wrong guesses

- We expected the 600 sequences to dominate a round. Prepared, they take 5 ms, and no other expression for their state was more than 1 ms faster. The first read takes 47 ms, for the relation cache.
- `hash_record_extended(ROW(ctid, xmin))` was slower than converting `xmin` through its text: 42 against 35 ms for 107,000 rows. Counting alone takes 12.
