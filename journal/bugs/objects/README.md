# Bugs: PostgreSQL objects

- [differential-1: Two equal databases ran their foreign keys in different orders](differential-1-trigger-name-order.md)
- [drivers-1: The field of `EXTRACT` lost its case, and could run statements as a superuser](drivers-1-extract-field.md)
- [drivers-2: The `regclass` value of a dropped table looked like corruption](drivers-2-dropped-table-oid.md)
- [drivers-3: A partition with its own identity failed each upgrade, after a clean dry run](drivers-3-partition-identity.md)
- [drivers-4: An array whose NULL element was replaced kept its tenant from moving](drivers-4-array-null-flag.md)
- [drivers-5: After a move, JDBC updated the wrong column](drivers-5-reassigned-table-oid.md)
- [drivers-6: Two unnamed foreign keys to a partitioned table never moved](drivers-6-foreign-key-names.md)
- [drivers-7: A move failed a migration with a short `lock_timeout` (partly open)](drivers-7-short-lock-timeout.md)
- [drivers-8: A move's sessions counted toward a database's `CONNECTION LIMIT` (partly open)](drivers-8-connection-limit.md)
- [drivers-9: A move changed the JSON keys of a view](drivers-9-whole-row-of-join.md)
- [dropped-plpgsql: A database without PL/pgSQL never moved](dropped-plpgsql.md)
- [last-1: An index missed rows if its function read a setting in two more ways](last-1-settings-in-defaults.md)
- [last-2: A view with `SEARCH` before its `CYCLE` marks never moved](last-2-search-before-cycle.md)
- [last-3: A setting that named an absent tablespace rolled a move back](last-3-absent-tablespace-in-a-setting.md)
- [last-4: Moves roll back after `plpgsql` is dropped from a maintenance database](last-4-plpgsql-dropped-later.md)
- [leads-3: Values and a view that PostgreSQL cannot restore rolled a move back](leads-3-rejected-input.md)
- [nested-path: An index got wrong entries if one function set the path for another](nested-path-in-index-builds.md)
- [orm-1: After a move, Django and SQLAlchemy misread `hstore`](orm-1-cached-type-oids.md)
- [pgcheck-1: A move ran a tenant's cast to `json` as a superuser](pgcheck-1-cast-to-json.md)
- [pgcheck-2: A rolled-back export left its views in the source database](pgcheck-2-leftover-read-views.md)
- [pgcheck-5: The privilege `MAINTAIN` refused moves, and an upgrade took it from owners](pgcheck-5-maintain-privilege.md)
- [pgcheck-6: An intact index on `citext` was refused](pgcheck-6-citext-index.md)
- [Copied statistics of a hash index crashed the target](pgcopy-1-hash-index-statistics.md)
- [VACUUM FULL during a dump emptied large objects](pgcopy-2-large-object-rewrite.md)
- [Moved regtype values named other tables](pgcopy-3-regtype-values.md)
- [pgcopy-4: A large table never moved to 16.4](pgcopy-4-parallel-index-builds.md)
- [pgcopy-5 and access-10: A move or dry run aborted a migration](pgcopy-5-migration-deadlock.md)
- [Tables that swapped names lost later writes](pgcopy-6-swapped-tables.md)
- [pgcopy-7: Temporary views filled the source's lock table](pgcopy-7-read-views-fill-lock-table.md)
- [A moved jsonpath changed its meaning](pgcopy-8-jsonpath-text.md)
- [A temporary table's comment rolled moves back](pgcopy-9-temporary-comments.md)
- [pgcopy-10: `temp_buffers` prevented a move](pgcopy-10-owner-settings.md)
- [pgcopy-11: `ICU_LOCALE 'en_US'` prevented an upgrade](pgcopy-11-icu-locale-name.md)
- [pgcopy-12: Ordinary schemas never moved](pgcopy-12-ordinary-schemas.md)
- [A downgrade made an infinite interval finite](pgcopy-13-infinite-interval.md)
- [Unique indexes changed their order](pgcopy-14-index-order.md)
- [pgcopy-15: `VACUUM FULL` counted as a schema change](pgcopy-15-rewrite-clears-missing-value.md)
- [A tenant got another tenant's definitions](pgcopy-16-replaced-template.md)
- [pgcopy-17: A type change crashed the source](pgcopy-17-stale-read-view.md)
- [pgcopy-18: A superuser's table with a function index never moved](pgcopy-18-superuser-table-grants.md)
- [A patched template kept a dropped table's OID](pgcopy-19-oid-array-constants.md)
- [pgcopy-20: A rewrite during a round caused a duplicate key](pgcopy-20-rewrite-during-round.md)
- [pool-reset: asyncpg raised an error after a successful commit](pool-reset-after-commit.md)
- [private-type-schema: A superuser's table with a type in a private schema never moved](private-type-schema.md)
- [A move rounded seg values](reports-1-lossy-extension-text.md)
- [schema-1: A geography with an SRID other than 4326 no longer moved](schema-1-emptied-reference-systems.md)
- [schema-2: An index that read no setting was refused for reading one](schema-2-false-setting-readers.md)
- [schema-3: A function in a default argument lost its path during an index build](schema-3-path-of-default-arguments.md)
- [schema-4: The search for readers of settings took minutes](schema-4-cubic-search.md)
- [schema-5: A cyclic array constant with a repeated name rolled a move back](schema-5-adjacent-placeholders.md)
- [types-1: A table without privileges could not be used or granted after a move](types-1-empty-acl.md)
- [types-2: Keeping type OIDs changed the data in constants](types-2-data-in-constants.md)
- [types-3: A view with `CYCLE ... TO 'Y' DEFAULT 'N'` never moved](types-3-cycle-marks.md)
- [types-4: Every move to a server with an old minor release of `psql` failed](types-4-old-psql.md)
- [types-5: Types got new OIDs if an extension's script stored a value](types-5-values-of-extensions.md)
- [unquoted-names: On an old minor release, an XML namespace ran statements as a superuser](unquoted-names.md)
