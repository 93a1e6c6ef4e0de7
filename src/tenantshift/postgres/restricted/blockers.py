"""Finds the objects that only a superuser could read, or could restore exactly."""

from tenantshift.postgres.restricted.owners import ACTING_ROLES_QUERY
from tenantshift.postgres.schema.differences import format_acceptance_fix, is_accepted
from tenantshift.postgres.schema.unsupported import (
    Blocker,
    read_accepted_differences,
    refuse_blockers,
)
from tenantshift.postgres.sql.session import SqlSession

_DATABASE = "(SELECT oid FROM pg_database WHERE datname = current_database())"
_SUPERUSERS = "(SELECT oid FROM pg_roles WHERE rolsuper)"
_IS_OWN_OBJECT = """NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid) = ({}) AND deptype IN ('e', 'i'))""".format
_TABLES = """pg_class c WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S')
    AND relpersistence <> 't'"""
_OWNER_FIX = "give it to one of the tenant's roles with ALTER ... OWNER TO"

_UNREADABLE_OBJECTS_QUERY = f"""
SELECT format('table %s has forced row security', oid::regclass),
        format('run ALTER TABLE %s NO FORCE ROW LEVEL SECURITY for the move, which lets its owner '
            'read all rows', oid::regclass)
    FROM {_TABLES} AND relrowsecurity AND relforcerowsecurity
UNION ALL SELECT format('a superuser owns %s', pg_describe_object(catalog, id, 0)), $${_OWNER_FIX}$$
    FROM (SELECT tableoid, oid, relowner FROM {_TABLES}
          UNION ALL SELECT 'pg_largeobject'::regclass, oid, lomowner FROM pg_largeobject_metadata
          UNION ALL SELECT tableoid, oid, datdba FROM pg_database WHERE oid = {_DATABASE}
    ) objects(catalog, id, owner) WHERE owner IN {_SUPERUSERS}
UNION ALL SELECT format('the owner of %s cannot read it', oid::regclass),
        format('run GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON %s TO %2$s',
            relnamespace::regnamespace, relowner::regrole, oid::regclass)
    FROM {_TABLES} AND NOT (has_table_privilege(relowner, oid, 'SELECT')
        AND has_schema_privilege(relowner, relnamespace, 'USAGE'))
UNION ALL SELECT format('the owner of large object %s cannot read it', oid),
        format('run GRANT ALL ON LARGE OBJECT %s TO %s', oid, lomowner::regrole)
    FROM pg_largeobject_metadata
    WHERE NOT lomacl @> makeaclitem(lomowner, lomowner, 'SELECT', false)
UNION ALL SELECT format('role %s cannot create temporary objects', id::regrole),
        format('run GRANT TEMPORARY ON DATABASE %I TO %s', current_database(), id::regrole)
    FROM (SELECT datdba FROM pg_database WHERE oid = {_DATABASE}
          UNION SELECT relowner FROM {_TABLES}
          UNION SELECT proowner FROM pg_proc WHERE oid >= 16384) owners(id)
    WHERE NOT has_database_privilege(id, {_DATABASE}, 'TEMPORARY')
UNION ALL SELECT format('event trigger %I cannot be suppressed', evtname), 'drop it for the move'
    FROM pg_event_trigger WHERE evtenabled <> 'D'
UNION ALL SELECT format('the user mapping of %I on server %I cannot be read', usename, srvname),
        'drop it for the move'
    FROM pg_user_mappings
UNION ALL SELECT format('replication slot %s cannot be carried', slot_name),
        'drop it, and subscribe again after the move'
    FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
UNION ALL SELECT 'extension plpgsql was dropped or is not public', 'create it again'
    WHERE NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND oid < 16384
                          AND has_language_privilege('public', oid, 'USAGE'))
"""

_OWNED_OBJECTS = " UNION ALL ".join(
    f"SELECT tableoid, oid, {column} FROM {catalog} WHERE oid >= 16384"
    for catalog, column in {
        "pg_class": "relowner",
        "pg_collation": "collowner",
        "pg_conversion": "conowner",
        "pg_default_acl": "defaclrole",
        "pg_extension": "extowner",
        "pg_namespace": "nspowner",
        "pg_operator": "oprowner",
        "pg_proc": "proowner",
        "pg_publication": "pubowner",
        "pg_statistic_ext": "stxowner",
        "pg_ts_config": "cfgowner",
        "pg_ts_dict": "dictowner",
        "pg_type": "typowner",
    }.items()
)
_SUPERUSER_OBJECTS = " UNION ALL ".join(
    f"SELECT tableoid, oid FROM {source} oid >= 16384"
    for source in (
        *(f"pg_{name} WHERE" for name in ("am", "opfamily", "opclass", "transform", "language")),
        *(f"pg_{name} WHERE" for name in ("ts_parser", "ts_template", "event_trigger")),
        *(f"pg_{name} WHERE" for name in ("foreign_data_wrapper", "publication_namespace")),
        "pg_publication WHERE puballtables AND",
        "pg_cast WHERE (castmethod = 'b' OR greatest(castsource, casttarget) < 16384) AND",
        """pg_proc WHERE prokind <> 'a'
            AND (proleakproof
                OR prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)) AND""",
    )
)
_UNRESTORABLE_OBJECTS_QUERY = f"""
SELECT format('extension %I is not trusted', extname), 'drop it for the move'
    FROM pg_extension
    JOIN pg_available_extension_versions ON (name, version) = (extname, extversion)
    WHERE superuser AND NOT trusted
UNION ALL SELECT format('only a superuser can create %s', pg_describe_object(catalog, id, 0)),
        'drop it for the move'
    FROM ({_SUPERUSER_OBJECTS}) objects(catalog, id) WHERE {_IS_OWN_OBJECT("catalog, id")}
UNION ALL SELECT format('a superuser owns %s', pg_describe_object(catalog, id, 0)),
        CASE catalog WHEN 'pg_extension'::regclass THEN 'create it again as a role of the tenant'
        WHEN 'pg_default_acl'::regclass THEN 'revoke them' ELSE $${_OWNER_FIX}$$ END
    FROM ({_OWNED_OBJECTS}
          UNION ALL SELECT tableoid, oid, nspowner FROM pg_namespace WHERE oid = 2200
    ) objects(catalog, id, owner)
    WHERE owner IN {_SUPERUSERS} AND {_IS_OWN_OBJECT("catalog, id")}
        AND (pg_identify_object(catalog, id, 0)).identity !~ '^pg_(toast|temp)'
UNION ALL SELECT format('only a superuser can store the setting %s', key),
        'reset it for the move, in the database or for its role'
    FROM pg_db_role_setting, unnest(setconfig) item, split_part(item, '=', 1) key
    WHERE setdatabase = {_DATABASE} AND key !~ '^tenantshift\\.' AND NOT EXISTS (
        SELECT FROM pg_settings WHERE lower(name) = lower(key) AND context = 'user')
        AND key <> 'role'
"""
# On a restricted source, a trial restore finds these. A vendor's own grants are on both servers.
_SUPERUSER_GRANTS_QUERY = f"""
SELECT format('only a superuser can repeat the grants on %s',
        pg_describe_object(catalog, id, part)), 'undo them for the move'
FROM (SELECT tableoid, oid, 0, proowner, proacl, 'f' FROM pg_proc WHERE proacl IS NOT NULL
      UNION ALL SELECT tableoid, oid, 0, typowner, typacl, 'T' FROM pg_type WHERE typacl IS NOT NULL
      UNION ALL SELECT tableoid, oid, 0, relowner, relacl, 'r' FROM pg_class
      WHERE relacl IS NOT NULL
      UNION ALL SELECT c.tableoid, oid, attnum, relowner, attacl, 'c'
      FROM pg_attribute JOIN pg_class c ON oid = attrelid WHERE attacl IS NOT NULL
) objects(catalog, id, part, owner, acl, kind)
LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (catalog, id, part),
    coalesce(initprivs, acldefault(kind::"char", owner)) initial
WHERE owner IN {_SUPERUSERS}
    AND (pg_identify_object(catalog, id, 0)).schema !~ '^(pg_temp|information_schema$)'
    AND NOT (nullif(acl, '{{}}') @> initial AND nullif(acl, '{{}}') <@ initial)
"""
# A function of `weak` runs in a session that has the rights of `strong`. Those are more than the
# tenant's if `strong` has server-wide rights, or owns something in another database.
_SHARED_OWNERS_QUERY = f"""
WITH acting AS (SELECT oid, rolname FROM pg_roles WHERE rolname IN ({ACTING_ROLES_QUERY}))
SELECT DISTINCT strong.rolname::text FROM acting strong, acting weak
WHERE NOT pg_has_role(weak.oid, strong.oid, 'SET')
    AND weak.oid IN (SELECT proowner FROM pg_proc WHERE pronamespace <> pg_my_temp_schema()
                     UNION SELECT relowner FROM pg_class UNION SELECT typowner FROM pg_type)
    AND EXISTS (
        SELECT FROM pg_roles r
        WHERE pg_has_role(strong.oid, r.oid, 'MEMBER')
            AND NOT pg_has_role(weak.oid, r.oid, 'MEMBER')
            AND r.rolname <> 'pg_database_owner' AND (
                rolsuper OR rolcreaterole OR rolreplication OR rolbypassrls OR r.rolname ~ '^pg_'
                OR r.oid IN (
                    SELECT refobjid FROM pg_shdepend WHERE deptype = 'o' AND dbid NOT IN (
                        SELECT 0 UNION ALL SELECT oid FROM pg_database
                        WHERE oid = {_DATABASE} OR NOT datallowconn))))
"""
_VIEWS_QUERY = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' AND relispopulated"
# An index method's storage type, such as `gtrgm`, never reaches a client.
_EXTENSIONS_WITH_TYPES_QUERY = """
SELECT DISTINCT extname::text FROM pg_extension e
JOIN pg_depend ON (refclassid, refobjid, deptype) = (e.tableoid, e.oid, 'e')
JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid)
WHERE typtype = 'b' AND typarray <> 0 AND t.oid NOT IN (SELECT opckeytype FROM pg_opclass)
"""
_DIFFERENCES = (
    (
        _EXTENSIONS_WITH_TYPES_QUERY,
        "types",
        "the types of extension {} get other OIDs, which some clients cache across connections",
        "its clients look them up on each connection, or you restart them at the cutover",
    ),
    (
        _VIEWS_QUERY,
        "refresh",
        "materialized view {} cannot be copied, and is refreshed instead",
        "it may get newer rows",
    ),
    (
        _SHARED_OWNERS_QUERY,
        "owner",
        "the code of another owner would run with the rights of role {}, which exceed the tenant",
        "you trust all of the tenant's code",
    ),
)


def _explain(rows: list[tuple[str, str]]) -> list[Blocker]:
    return [Blocker(f"{problem}, and the agent is no superuser", fix) for problem, fix in rows]


async def find_read_blockers(session: SqlSession) -> list[Blocker]:
    """Return what prevents a move from or to a server whose agent is no superuser."""
    return _explain(await session.fetch_rows(_UNREADABLE_OBJECTS_QUERY))


async def find_restore_blockers(session: SqlSession) -> list[Blocker]:
    """Return what else prevents a move to such a server. `session` is on the source."""
    rows = await session.fetch_rows(_UNRESTORABLE_OBJECTS_QUERY)
    if session.is_superuser:
        rows += await session.fetch_rows(_SUPERUSER_GRANTS_QUERY)
    accepted_names = await read_accepted_differences(session)
    for query, kind, problem, condition in _DIFFERENCES:
        if session.major_version < 16:  # It has no SET option.
            query = query.replace("'SET'", "'MEMBER'")
        for (subject,) in await session.fetch_rows(query):
            if not is_accepted(name := f"{kind}:{subject}", accepted_names):
                rows.append((problem.format(subject), format_acceptance_fix(name, condition)))
    return _explain(rows)


async def refuse_restricted_copy(session: SqlSession, is_target_restricted: bool) -> None:
    """`session` is on the source."""
    if is_target_restricted or not session.is_superuser:
        refuse_blockers(await find_read_blockers(session))
    if is_target_restricted:
        refuse_blockers(await find_restore_blockers(session))
