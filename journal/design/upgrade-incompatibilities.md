# Upgrades that succeed and then break the application

A model tried public bug reports on the product. Four moves from version 15 to 18 passed the dry run, copied every row,
and left a broken application: a published table rejected each `UPDATE`, searches missed stored vectors, `REFRESH` lost
`search_path`, and a new built-in replaced the tenant's function. The inventory proves that two databases are equal. It says
nothing about two servers treating equal databases alike.

Only one of the four is among the release notes' incompatibilities. So a list taken from the notes would have missed three.

## Mechanisms

| Mechanism | What it compares | Code in `postgres/upgrades/` |
|---|---|---|
| Names | Both servers run one query for the names in the tenant's code and objects: functions, operators, types, keywords, settings, system columns. | `built_ins.py` |
| Validators | PostgreSQL's own validators run on each SQL and PL/pgSQL body, on both servers, as the function's owner. | `function_bodies.py` |
| Trial restore | The dry run restores each distinct schema on the target. | `trial_schema.py` |
| Text | Both servers stem the stored words, and apply `unaccent` to the stored characters. | `stemmers.py`, `unaccent_rules.py` |
| Zones | Both servers parse the abbreviations of the database's time zones. | `zone_abbreviations.py` |
| Paths | Functions that maintenance calls get a `search_path`. | `maintenance_paths.py` |
| Patterns | The changes that no comparison reveals. This is the only list. | `release_changes.py` |

The target reports its version with the first round's results, so a move within one version has no additional round trip and runs none
of this. The price is that a move refuses only after its first round. The orchestrator knows the versions earlier, but from
heartbeats, which can be older than a conversion.

## Each item of the release notes

The lists are those of `release-16.sgml`, `release-17.sgml` and `release-18.sgml`. The stored copy for 18 was a draft of
June 2025, so its last item comes from a later patch to the notes. "Client" means that only a statement from a client can show it.

| Version | Item | Handling |
|---|---|---|
| 16 | A bound cursor's portal no longer has the variable's name | Pattern `bound-cursors`: opened, and returned or left open |
| 16 | No primary key on a `NULLS NOT DISTINCT` index | A query, because a newer `pg_dump` omits the clause and the trial would pass |
| 16 | `REINDEX DATABASE` skips the catalogs | No result changes |
| 16 | Parents and children must agree on generated columns | Trial restore |
| 16 | Two functions of `pg_walinspect` are removed | The extension keeps its version, and that version's objects |
| 16 | `force_parallel_mode` is renamed | Names: settings of the database, its roles and its code |
| 16 | An `ON SELECT` rule no longer makes a view | Pattern `view-rules`. Existing views are dumped as views. |
| 16 | `vacuum_defer_cleanup_age`, `promote_trigger_file`, `lc_collate` and `lc_ctype` are removed | Names |
| 16 | A membership stores its own `INHERIT` | Memberships are carried with their effect. Pattern `role-management` for code that alters roles. |
| 16 | `CREATEROLE` needs `ADMIN OPTION` | The role checks carry a role that manages the tenant's. The same pattern. |
| 16 | No `postmaster` link | Not part of a database |
| 17 | Maintenance restricts `search_path` | Paths: preserved, or refused if a name is ambiguous |
| 17 | `ago` only ends an interval, and empty units are errors | Validators for SQL bodies, pattern `interval-ago` for others. Stored values travel in binary. |
| 17 | `old_snapshot_threshold`, `db_user_namespace` and `trace_recovery_messages` are removed | Names |
| 17 | `SET SESSION AUTHORIZATION` checks the current superuser status | Client, and only a superuser who loses that status |
| 17 | `adminpack` is removed | The existing check of extension versions |
| 17 | `fsync_writethrough` on Windows is removed | Not part of a database |
| 17 | `pg_walfile_name` changes on a segment's boundary | Pattern `wal-file-names` |
| 17 | `element_types.domain_default` is removed | Names; trial restore for views |
| 17 | `pgrowlocks` renames lock modes | Pattern `row-lock-labels` |
| 17 | Columns of `pg_stat_bgwriter`, `pg_stat_progress_vacuum`, `pg_collation` and `pg_database` are removed or renamed | Names; trial restore for views |
| 17 | Columns of `pg_stat_statements` are renamed | The extension keeps its version, and so its columns |
| 17 | The default statistics target is NULL | Pattern `statistics-targets` |
| 17 | SLRU caches are renamed | Pattern `slru-names` |
| 18 | `initdb` enables checksums | Not part of a database |
| 18 | The session's zone wins for abbreviations | Zones |
| 18 | MD5 passwords are deprecated | They still work |
| 18 | `VACUUM` and `ANALYZE` include inheritance children | No result changes |
| 18 | `\.` in CSV is data | Client, or a file on the server |
| 18 | No unlogged partitioned tables | Preserved: the parent becomes logged |
| 18 | `AFTER` triggers run as the role that queued them | Query `trigger-roles`: deferred, or queued by a foreign key's action. A client's own `SET ROLE` before a commit shows only if the trigger reads the role. |
| 18 | The privilege `RULE` is removed | Pattern `rule-privilege` |
| 18 | `pg_backend_memory_contexts` loses `parent`, and `level` starts at 1 | Names; pattern `memory-context-levels` |
| 18 | Text search converts case with the database's provider | Text: a stored word for which libc and `lower` disagree. Indexes are rebuilt. |

The notes do not list these as incompatible. Comparing the catalogs of 15.18, 17.10 and 18.6 found the first three.

| Change | Handling |
|---|---|
| 13 keywords, of which `system_user` is reserved; about 100 function signatures, such as `any_value`, `array_sort`, `random(int, int)` and `uuidv7`; 5 system views | Names |
| Casts between integers and `bytea` | Trial restore, if the tenant has its own |
| About 1,000 new `unaccent` rules in 18, and a space before fractions in 17 | Text |
| New Snowball stemmers | Text |
| A publication must send the generated columns of a replica identity | Refused. Accepting it publishes them. |
| `NOT NULL` constraints have names | Preserved: a conflicting one is renamed |
| A foreign key's collations must agree | Trial restore |

## Decisions

**Paths.** Refusing every function without `SET search_path` would stop the most common index wrapper, `unaccent($1)`.
Always pinning the owner's path is wrong for an application with one schema per customer: its function would read another customer's table.
So a path is pinned only if each name in the body has one object in the database, which makes every working path equivalent.
An operator counts as a name, because `citext = text` silently becomes a comparison of text. The marker `pg_tenantshift`, which no schema can have,
lets a downgrade remove the path, and lets later moves keep it on an extension's function such as `ll_to_earth`.

**Stemmers.**

| Option | Result |
|---|---|
| Refuse any stored vector if the stemmers differ | Refuses every tenant with search. Equal probes would also not prove equal stemmers. |
| Compute generated columns again on the target | Keeps searches right, but not for columns that a trigger or a client fills. The row hashes of each round would have to omit the column, and the target would write rows during the pause. Not built. |
| Stem the tenant's own words on both servers | Chosen. |

A vector does not name its configuration, and trying all stemmers would refuse English text for a change in the German one. So the
dictionaries that explain the most stored lexemes count. A lexeme that no word of its table explains is refused if artificial words
show that the stemmer has changed. Each round checks its new rows. On 199,000 lines of this journal (21 MB, 4,103 distinct words), the source
took 2.9 s and the target 0.02 s, and ten late rows 14 to 19 ms (one run, on a shared machine). Two words differed on 18, and none on 17. One is `added`,
so most tenants with stored English vectors will need the acceptance and an `UPDATE`. That makes the second option the next step.

**Names.** A function counts in any schema, because a client can set any path. Comparing only names would refuse
the common aggregate `max(uuid)` for the new `max(bytea)`, so the argument types must be able to match one call.

**The trial's roles.** A dry run must not create the tenant's roles on the target, so the script loses its owners and grants.
It therefore cannot be compared with the inventory. A restore that succeeds with a different object is still found only by the move.

## What failed

- The first trial gave every extension to the substitute role, which cannot create `earthdistance`. A superuser's extension now stays its own.
- `json(geometry)` of PostGIS is named like a new keyword, which would have refused every PostGIS tenant. No server here has PostGIS before 18,
  so only reading found it. The function of a cast is now exempt.
- The differential test stores the literal vector `a b`. Its letters counted as stems of unknown words, which refused it needlessly.
- A string literal `'system_user'` counted as a use of the keyword.
- Two existing tests moved a column `system_user` and expected success. An unquoted `SELECT system_user FROM ...` returns another value on the target, so they now accept the difference.

## What cannot be detected

**Statements that clients send.** Take two applications with equal databases, of which one will send `ORDER BY name COLLATE "de-x-icu"`
tomorrow. No state of either server differs, so any rule moves both or refuses both. ICU 72 and 78 order curly quotes differently, so refusing would stop
nearly every tenant. Stock PostgreSQL changes that order too when the operating system updates ICU. Collations that a function's body names are now compared.
`doctor` warns if the libraries' versions differ, and a view that names a collation has it compared.

**Transaction IDs, OIDs and WAL positions stored as numbers or text.** A client that stores the result of `txid_current()` in a `bigint`
produces the same rows, WAL and catalogs as one that stores an invoice number of that value. So no check can refuse only the first, and no
translation can change only the first. Preserving the numbers is impossible too: all databases of a server share one counter of each kind, and another
tenant of the target may have used the same ones. Advancing the target's counters past the source's would keep their order, but not their meaning
for `pg_xact_status`, and takes `pg_resetwal` on a stopped server or consuming up to billions of them. `pg_dump` and logical replication have the same effect, and
`pg_upgrade` changes the OIDs of functions. Columns of the special types, and stored code that calls such functions, are refused.

A second reader, a model, checked both arguments. Each case is now [an assumption](../../docs/guarantees.md#what-postgresql-does-without-a-move).

## The other refusals that the dry run missed

| Input | Outcome |
|---|---|
| An SQL body with an unnamed parameter, which PostgreSQL prints as `""` | It becomes `$N`. The text does not tell two of them apart, so those are refused in advance. |
| A table with 1,600 columns | The read function no longer adds a column. |
| A temporal primary key | It identifies rows by its GiST equality operators, so the table is no longer copied in the pause. |
| Catalogs without statistics | A restore analyzes those that grew, and a template's copies inherit that. Names and bodies are left out, because another tenant can get a patched copy and read `pg_stats`. An introspection query over 600 tables took 78 ms before the move and 50 ms after, instead of about 4 s. |
| `output_plugin_libraries` without `test_decoding` | The stream's session sets it for itself. |

## The fix for a replication slot

It said "drop it, and create it again after the move", and a warehouse silently got 63 of 99 rows. No procedure without stopped writes or a new
copy can work, because nothing records the changes between the cutover and the new slot. The message now gives both. It also says to create the
subscription again: its origin keeps a position of the old server, and PostgreSQL would skip the new server's changes below that number.
The fix for a tenant that subscribes had the same flaw, since `DROP SUBSCRIPTION` drops the publisher's slot.
`test_logical_replication.py` runs the printed statements with real subscribers.
