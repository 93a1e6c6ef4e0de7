# Paying for a schema once

## Problem

Tenants share a few schemas, and every move analyzed its own again. `benchmarks.postgres.move_profile` sums `log_statement_stats`.
For the tenant of 600 tables, from version 15 to 18 with a standby, a direct move cost 6.5 CPU-s without the control plane:

| Work, in CPU-ms | Source | Target |
|---|---|---|
| The inventory | 330 | 360 |
| `pg_dump`, with its backend | 350 | |
| The upgrade's plan | 250 | 30 |
| Tables, type OIDs and unsupported objects | 230 | |
| Rows, indexes and reading back | 130 | 850 |
| `CREATE DATABASE` | | 310 |
| Statistics; replacing the owner; assigning type OIDs | 80 | 190; 120; 70 |

Staging would have repeated the source's part for each cutover. All figures here are single runs on 4 cores of a shared machine,
whose load changed the same statement's CPU time by up to 60%.

## The fingerprint

An earlier hash of selected columns had missed 5 of 29 changes. So this one selects nothing. It reads the list of catalogs and columns
from the server, and omits only the 10 columns that describe data, TOAST tables and temporary objects.

- Each object's OID is replaced with its position in its catalog. That is a bijection, so equal hashes mean isomorphic catalogs, and
  any query that prints no OID has the same result. The order of creation is part of the hash, because the order of unique indexes matters.
- Types are ordered by name instead. A move gives them the source's OIDs, and a patched copy then still has the hash that it was verified with.
- Roles become their positions, as in the inventory.
- In stored expressions, known fields and the constants of `reg*` and enum types are replaced. Any other number that could be an OID,
  and any constant that could contain one, adds the actual OIDs and role names to the hash. It then matches only the same database and its clones.

`tests/postgres/schema/test_fingerprint.py` applies 108 changes on versions 15 and 18, and requires 108 different hashes.
The hash costs 150 ms in the backend and 50 in the agent, against 350 for an inventory.

| User | Saves |
|---|---|
| The source and the dry run keep the results for 16 fingerprints. | The inventory, `pg_dump`, the tables and the upgrade's plan |
| The target keeps the pairs of fingerprint and expected inventory that it has verified. | Each later inventory, and the second one of a patched copy |
| The source remembers each database's fingerprint under its schema stamp, which a round reads anyway. | The hash itself in a catch-up |
| A staged copy stores a hash of the stamp. While that is unchanged, its catch-up sends no schema. | With 48 different schemas, each was evicted before its catch-up, and the cutovers took 175 s instead of about 50. |
| The first moves of a drain wait up to 3 s for one analysis. | With 4 at a time, a third of 12 tenants had missed the cache. |

## Sharing results between tenants

- **Names are printed from the newest catalogs,** whatever the snapshot. A tenant could rename an index and rename it back during its analysis,
  and the stamp would not notice. A result is therefore shared only if no catalog row was written at all.
- **A stamp is no cryptographic hash.** An analysis that took its fingerprint from a stamp reads shared results, and adds none.
- **A dump names its roles.** It is reused with other names only if, after the roles' own positions are normalized, no quoted role name remains
  in the script. The alternative was to let the target ask for a dump when it has no template. That needed another round trip in every move.

## Smaller changes

| Change | Gain by itself |
|---|---|
| [`FILE_COPY`](file-copy.md) | See there. |
| A catch-up sends statistics only for replaced or analyzed tables. | 350 ms on the source and 290 on the target |
| An idle database is measured only if its directory has changed, or after 200 rows or 60 s. | From 17-20 measurements per move to 7 in each phase |
| The target reuses the last answer about built-in names. | 37 ms to 7 |

## Result

The target of 4.5 CPU-s for a whole move is missed. `move_profile --tenant-count 24`, on 8 quiet cores and tmpfs, one run each, before the catch-up stopped sending its schema:

| CPU-s for each tenant | Staging | Cutover | Sum | WAL |
|---|---|---|---|---|
| Equal schemas | 6.7 | 2.6 | 9.4 | 40 MB in 205,000 records |
| Differing schemas | 8.8 | 3.2 | 12.0 | |

A staged move reads every row a second time, and repeats each session's setup. With equal schemas, the target's backends take 3.4 s
of staging, and the standby's replay 0.8 s. The source's backends take 1.3 s, and 1.5 s again in the cutover, mostly to hash rows, row versions and sequences.
The first table is from another machine, so the two are not comparable.

## Index-only scans and catalog statistics

A moved table had no visibility map, so an index-only scan read 7,995 buffers instead of 11 until autovacuum arrived.
The target now vacuums each table that has 16 all-visible pages on the source, without index cleanup. For the benchmark's 27 such tables that takes about 45 CPU-ms.
It also makes their first autovacuum unnecessary. `COPY FREEZE` would need no second pass, but only one transaction could load each table.

A restore analyzes the system catalogs that have grown, once for each template. Its threshold of 16 pages had left `pg_constraint` of a schema with 120 tables
without statistics, and is now 4. Owner columns are left out, because each copy gets another owner.

## Wrong guesses and what was not built

- The first query for statistics that is safe from concurrent DDL joined two scans of one CTE, and took 350 ms instead of 60. Lateral lookups took 140 on a busier machine.
- Initial rows were hashed in scan order, and one of four equal databases missed the cache. An index scan is the likely cause. They are now sorted.
- Schemas that all differ still cost an inventory on both servers, and a dump. A fingerprint for each table would avoid that, but `pg_dump --table`
  omits what a table depends on, and reads most catalogs anyway.
- Replacing the owner still rewrites 7,000 catalog rows. A role's OID cannot be chosen, so a template cannot have it in advance.

## A vacuum that marks no page

On a busy machine, the test of index-only scans once found the target's table without an all-visible page. The probable cause is another session's older snapshot, which was not confirmed.
The target now repeats such a vacuum up to three times within 1.7 s, and then leaves the table to autovacuum.
