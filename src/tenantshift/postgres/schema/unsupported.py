"""Finds the objects that prevent a move, because the target would not behave the same."""

import contextlib
from typing import NamedTuple

import msgspec

from tenantshift.postgres.schema.differences import format_acceptance_fix
from tenantshift.postgres.schema.extract_fields import UNPRINTABLE_FIELDS_QUERY
from tenantshift.postgres.schema.index_dependencies import find_unreproducible_indexes
from tenantshift.postgres.schema.rare_objects import fetch_rare_rows
from tenantshift.postgres.schema.stamp import KNOWN_CATALOGS
from tenantshift.postgres.schema.stored_code import build_callers_query
from tenantshift.postgres.schema.type_oids import TYPE_PARTS
from tenantshift.postgres.schema.unnamed_parameters import AMBIGUOUS_PARAMETERS_QUERY
from tenantshift.postgres.schema.unquoted_names import UNQUOTED_NAMES_QUERY
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.own_settings import build_own_setting, format_own_setting
from tenantshift.protocol.change_feeds import (
    FEED_APPLICATION_NAME,
    FIRST_EPOCH_SETTING,
    SUPPORTED_PLUGINS,
)
from tenantshift.protocol.errors import FailureCause, RefusedError

ACCEPTANCE_SETTING = "tenantshift.accepted_differences"
"""A JSON list of objects. As a setting of the database, it moves with the tenant."""

_DATABASE_OID = "(SELECT oid FROM pg_database WHERE datname = current_database())"
# A subscription remembers a position in its publisher's WAL, and would skip a new server's changes
# up to that number. So it must be created again, and not only pointed at the target.
_SLOT_FIX = (
    "connect its subscriber to the tenant's replication_url, with the plugin pgoutput or "
    "test_decoding and without two_phase. Otherwise "
    "its consumer loses each change that is made while no slot exists, so either (1) stop the "
    "writes, note the result of `SELECT pg_logical_emit_message(true, 'move', '')`, wait until "
    "`SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = %L` reaches it, drop "
    "the slot with its subscription, move, and create both again WITH (copy_data = false) before "
    "the writes resume; or (2) drop both, move, empty the consumer's tables, and subscribe again "
    "with a full copy"
)
_SUBSCRIPTION_FIX = (
    "keep its slot: run `ALTER SUBSCRIPTION %1$I DISABLE`; when its worker has ended, pass the "
    "result of `SELECT pg_replication_origin_progress(%2$L, true)`, unless it is NULL or already "
    "confirmed, to pg_replication_slot_advance(%3$L, ...) on the publisher; run "
    "`ALTER SUBSCRIPTION %1$I SET (slot_name = NONE)` and `DROP SUBSCRIPTION %1$I`; move; and "
    "create it again WITH (create_slot = false, copy_data = false, slot_name = %3$L)"
)
# Once a slot may have moved, a subscriber that is absent only delays the cutover.
_IS_MOVABLE_SLOT = f"""
plugin IN {SUPPORTED_PLUGINS} AND NOT two_phase AND (
    active AND EXISTS (SELECT FROM pg_stat_get_activity(active_pid)
        WHERE application_name = '{FEED_APPLICATION_NAME}')
    OR EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) item
        WHERE setdatabase = datoid AND starts_with(item, '{FIRST_EPOCH_SETTING}=')))
"""
_SHARED_OBJECTS_QUERY = f"""
SELECT format('subscription %I would stop receiving changes', subname),
        format({quote_literal(_SUBSCRIPTION_FIX)}, subname, concat('pg_', oid), subslotname)
    FROM pg_subscription WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = {{0}})
UNION ALL SELECT format('replication slot %I would lose its position', slot_name),
        format({quote_literal(_SLOT_FIX)}, slot_name)
    FROM pg_replication_slots WHERE database = {{0}} AND NOT temporary AND NOT ({_IS_MOVABLE_SLOT})
UNION ALL SELECT format('database %I has IS_TEMPLATE true, so it could not be dropped', datname),
        format('run ALTER DATABASE %I IS_TEMPLATE false', datname)
    FROM pg_database WHERE datname = {{0}} AND datistemplate
"""

# Without pg_collation: the target may have an imported locale built in, which the inventory checks.
_NAMESPACE_COLUMN_PREFIXES = {
    "pg_class": "rel",
    "pg_conversion": "con",
    "pg_operator": "opr",
    "pg_opfamily": "opf",
    "pg_proc": "pro",
    "pg_ts_config": "cfg",
    "pg_ts_dict": "dict",
    "pg_ts_parser": "prs",
    "pg_ts_template": "tmpl",
    "pg_type": "typ",
}
_USER_OBJECTS = " UNION ALL ".join(
    f"SELECT tableoid, oid, {prefix}namespace FROM {catalog} WHERE oid >= 16384"
    for catalog, prefix in _NAMESPACE_COLUMN_PREFIXES.items()
)

# A restore puts a child's inherited columns first, in the order of its parents and their columns.
_REORDERED_CHILDREN = """
SELECT c.oid FROM pg_class c
WHERE c.oid IN (SELECT inhrelid FROM pg_inherits) AND NOT relispartition AND relpersistence <> 't'
    AND (SELECT array_agg(attnum ORDER BY attnum) <> array_agg(attnum ORDER BY position, attnum)
         FROM pg_attribute own, LATERAL (
            SELECT min(ARRAY[inhseqno, parent.attnum]) FROM pg_inherits
            JOIN pg_attribute parent ON (parent.attrelid, parent.attname) = (inhparent, own.attname)
            WHERE inhrelid = c.oid) inherited(position)
         WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
"""

# Before version 16, the range table of a view's query has the view itself as OLD and NEW.
_SELF_REFERENCING_VIEWS = """
SELECT ev_class FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
WHERE r.oid >= 16384 AND ev_type = '1' AND relkind = 'v' AND relpersistence <> 't'
    AND regexp_count(ev_action::text, concat(' :rtekind 0 :relid ', ev_class, ' '))
        > CASE WHEN current_setting('server_version_num')::int < 160000 THEN 2 ELSE 0 END
"""

_OWN_OBJECTS_QUERY = f"""
SELECT format('event trigger %I would fire during the copy', evtname),
        format('run ALTER EVENT TRIGGER %I DISABLE, and enable it after the move', evtname)
    FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') OR evtevent = 'login' AND evtenabled = 'O'
UNION ALL SELECT format('index %s is invalid', indexrelid::regclass), 'REINDEX or drop it'
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL SELECT DISTINCT format('pg_dump would enable the disabled %s',
        pg_describe_object('pg_constraint'::regclass, tgconstraint, 0)),
        format('run ALTER TABLE %s ENABLE TRIGGER ALL, or drop the constraint', tgrelid::regclass)
    FROM pg_trigger WHERE tgisinternal AND tgenabled <> 'O'
UNION ALL SELECT format('pg_dump omits %s in schema %s',
        pg_describe_object(catalog, id, 0), namespace::regnamespace),
        'move it to another schema with ALTER ... SET SCHEMA'
    FROM ({_USER_OBJECTS}) objects(catalog, id, namespace)
    WHERE namespace IN ('pg_catalog'::regnamespace, to_regnamespace('information_schema'))
    AND NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id) AND deptype IN ('e', 'i', 'a'))
UNION ALL SELECT 'extension pg_cron can exist only in the database that cron.database_name names',
        'install it in another database, and use cron.schedule_in_database'
    FROM pg_extension WHERE extname = 'pg_cron'
UNION ALL SELECT format('the DETACH of partition %s is pending', inhrelid::regclass),
        format('run ALTER TABLE %s DETACH PARTITION %s FINALIZE',
               inhparent::regclass, inhrelid::regclass)
    FROM pg_inherits WHERE inhdetachpending
UNION ALL SELECT format('pg_dump omits the privileges on the row type of %s', typrelid::regclass),
        'undo that GRANT or REVOKE, and repeat it after the move'
    FROM pg_type t JOIN pg_class c ON c.oid = typrelid
    WHERE relkind <> 'c' AND relpersistence <> 't'
        AND NOT (typacl @> acldefault('T', typowner) AND typacl <@ acldefault('T', typowner))
UNION ALL SELECT format('pg_dump would reorder the columns of table %s', oid::regclass),
        'create that inheritance child again'
    FROM ({_REORDERED_CHILDREN}) children
UNION ALL SELECT format('view %s selects from itself', ev_class::regclass), 'replace or drop it'
    FROM ({_SELF_REFERENCING_VIEWS}) views
UNION ALL SELECT format('catalog %s has objects that this release cannot verify', relname),
        'upgrade tenantshift'
    FROM pg_class WHERE oid < 12000 AND relkind = 'r' AND NOT relisshared AND CASE
        WHEN relname <> ALL('{{{",".join(sorted(KNOWN_CATALOGS))}}}')
        THEN pg_relation_size(oid) > 0 END
UNION ALL {UNPRINTABLE_FIELDS_QUERY}
UNION ALL {UNQUOTED_NAMES_QUERY}
UNION ALL {AMBIGUOUS_PARAMETERS_QUERY}
"""

_POSITION_CALLERS_QUERY = build_callers_query(
    (
        *("txid_current", "txid_current_if_assigned", "txid_current_snapshot", "txid_status"),
        *("pg_current_xact_id", "pg_current_xact_id_if_assigned", "pg_current_snapshot"),
        *("pg_current_wal_lsn", "pg_current_wal_insert_lsn", "pg_current_wal_flush_lsn"),
        *("txid_visible_in_snapshot", "pg_visible_in_snapshot", "pg_xact_status"),
        *("pg_xact_commit_timestamp", "pg_xact_commit_timestamp_origin", "pg_last_committed_xact"),
    ),
    ":varattno -[24] :vartype 28 ",  # the columns xmin and xmax
    r"\mxm(in|ax)\s*::\s*text",
)
_POSITION_USERS_QUERY = f"""
SELECT CASE catalog WHEN 'pg_attrdef'::regclass THEN (
        SELECT format('%s.%I', adrelid::regclass, attname) FROM pg_attrdef d
        JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE d.oid = callers.oid AND attinhcount = 0)
    ELSE (pg_identify_object(catalog, oid, 0)).identity END,
    CASE catalog WHEN 'pg_attrdef'::regclass THEN 'column'
    ELSE (pg_identify_object(catalog, oid, 0)).type END
FROM ({_POSITION_CALLERS_QUERY}) callers
"""
_SERVER_POSITION_COLUMNS_QUERY = f"""
WITH RECURSIVE {TYPE_PARTS},
types AS (
    SELECT unnest('{{xid, xid8, pg_snapshot, txid_snapshot, pg_lsn}}'::regtype[]::oid[]) AS oid
    UNION SELECT whole FROM parts JOIN types ON oid = part)
SELECT format('%s.%I', attrelid::regclass, attname), 'column'
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't'
    AND attnum > 0 AND attinhcount = 0
    AND atttypid IN (TABLE types)
"""
# An index is built in one time zone. Its entries may have been computed in each writer's own.
_TIME_ZONE_INDEXES_QUERY = f"""
SELECT DISTINCT indexrelid::regclass::text
FROM pg_depend JOIN pg_proc p ON p.oid = refobjid JOIN pg_index ON indexrelid = objid
WHERE (classid, refclassid) = ('pg_class'::regclass, 'pg_proc'::regclass)
    AND 'timestamptz'::regtype = ANY(proargtypes)
    AND NOT EXISTS (SELECT FROM unnest(proconfig) item WHERE item ILIKE 'timezone=%')
    AND 1 < (
        SELECT count(DISTINCT coalesce((
            SELECT lower(item) FROM pg_db_role_setting, unnest(setconfig) item
            WHERE setdatabase IN (0, {_DATABASE_OID}) AND setrole IN (0, r.oid)
                AND item ILIKE 'timezone=%'
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1), ''))
        FROM pg_roles r WHERE r.oid = (SELECT relowner FROM pg_class WHERE oid = indrelid)
            OR rolcanlogin AND NOT rolsuper
                AND has_any_column_privilege(r.oid, indrelid, 'INSERT, UPDATE'))
"""
# An import has another name while its indexes are built.
_DATABASE_NAME_INDEXES_QUERY = r"""
SELECT DISTINCT indexrelid::regclass::text
FROM pg_depend JOIN pg_proc p ON p.oid = refobjid JOIN pg_index ON indexrelid = objid
WHERE (classid, refclassid) = ('pg_class'::regclass, 'pg_proc'::regclass)
    AND (prosrc ~* '\mcurrent_(database|catalog)\M' OR prosqlbody::text ~ concat(
        ':funcid ', 'current_database'::regproc::oid, ' |SQLVALUEFUNCTION :op 13 '))
"""
# Only the objects that the scripts of initdb create can be dropped. Their OIDs are equal in all
# databases of a server, so the maintenance database shows what is missing.
_BUILT_IN_OBJECTS = " UNION ALL ".join(
    f"SELECT tableoid, oid FROM {catalog} WHERE oid BETWEEN 12000 AND 16383 AND {condition}"
    for catalog, condition in {
        "pg_class": "relkind IN ('r', 'v')",
        "pg_proc": "prolang = 14",  # SQL. A move repeats DROP EXTENSION plpgsql.
        "pg_ts_config": "true",
        "pg_ts_dict": "true",
    }.items()
)
_BUILT_IN_OIDS_QUERY = f"SELECT ARRAY(SELECT oid FROM ({_BUILT_IN_OBJECTS}) objects)::text"
_DROPPED_OBJECTS_QUERY = f"""
SELECT DISTINCT CASE schema WHEN 'information_schema' THEN schema ELSE identity END
FROM (SELECT * FROM ({_BUILT_IN_OBJECTS}) objects WHERE oid <> ALL(%s::oid[]) OFFSET 0)
    dropped(catalog, id), pg_identify_object(catalog, id, 0)
"""
_ACCEPTANCE_QUERY = f"""
SELECT {format_own_setting("d.oid", ACCEPTANCE_SETTING)} FROM pg_database d WHERE datname = %s
"""


class Blocker(NamedTuple):
    problem: str
    fix: str


async def find_blockers(server: PostgresServer, session: SqlSession) -> list[Blocker]:
    rows = await session.fetch_rows(_SHARED_OBJECTS_QUERY.format("current_database()"))
    blockers = [Blocker(*row) for row in rows + await fetch_rare_rows(session, _OWN_OBJECTS_QUERY)]
    if differences := await find_unavoidable_differences(server, session):
        for name in sorted(differences.keys() - await read_accepted_differences(session)):
            problem, condition = differences[name]
            blockers.append(Blocker(problem, format_acceptance_fix(name, condition)))
    return blockers


async def refuse_unsupported_objects(server: PostgresServer, session: SqlSession) -> None:
    refuse_blockers(await find_blockers(server, session))


async def refuse_unsupported_schema(session: SqlSession) -> None:
    refuse_blockers([Blocker(*row) for row in await fetch_rare_rows(session, _OWN_OBJECTS_QUERY)])


async def refuse_shared_objects(server: PostgresServer, database: str) -> None:
    """Look only for the objects that the schema stamp does not cover."""
    rows = await server.fetch_rows(_SHARED_OBJECTS_QUERY.format(quote_literal(database)))
    refuse_blockers([Blocker(*row) for row in rows])


def refuse_blockers(blockers: list[Blocker]) -> None:
    for problem, fix in blockers:
        raise RefusedError(
            f"the database cannot move, because {problem}: {fix}", cause=FailureCause.TENANT
        )


async def find_unavoidable_differences(
    server: PostgresServer, session: SqlSession
) -> dict[str, tuple[str, str]]:
    """Return the objects whose meaning no move can preserve, and which an operator can accept.

    Each has its problem, and the condition under which that is harmless.
    """
    differences = {}
    query = f"{_SERVER_POSITION_COLUMNS_QUERY} UNION ALL {_POSITION_USERS_QUERY}"
    for name, kind in await session.fetch_schema_rows(query):
        if name:  # An inherited column has none.
            differences[name] = (
                f"{kind} {name} {'stores' if kind == 'column' else 'uses'} transaction IDs or "
                "WAL positions, which are not comparable with those of another server",
                "nothing compares stored ones with new ones",
            )
    for (name,) in await session.fetch_rows(_TIME_ZONE_INDEXES_QUERY):
        differences[name] = (
            f"index {name} calls a function of a timestamptz, "
            "and the roles that can write its table have different time zones",
            "the function does not depend on the session's time zone",
        )
    for (name,) in await session.fetch_schema_rows(_DATABASE_NAME_INDEXES_QUERY):
        differences[name] = (
            f"index {name} calls a function that reads the name of the database, "
            "which differs while the target builds it",
            "the function's result does not depend on that name",
        )
    differences |= await find_unreproducible_indexes(session)
    oids = await session.fetch_value(_BUILT_IN_OIDS_QUERY)
    for name in await server.fetch_column(_DROPPED_OBJECTS_QUERY, oids):
        differences[name] = (
            f"the built-in {name} was dropped in whole or in part, and would exist again",
            "the tenant's roles may use it",
        )
    return differences


async def read_accepted_differences(session: SqlSession) -> set[str]:
    for (value,) in await session.fetch_maintenance_rows(_ACCEPTANCE_QUERY, session.info.dbname):
        with contextlib.suppress(msgspec.DecodeError):
            return msgspec.json.decode(value or "[]", type=set[str])
    return set()


async def store_accepted_differences(
    server: PostgresServer, database: str, names: set[str]
) -> None:
    value = msgspec.json.encode(sorted(names)).decode() if names else None
    async with server.borrow_session() as session:
        await session.commit_durably(build_own_setting(database, ACCEPTANCE_SETTING, value))
