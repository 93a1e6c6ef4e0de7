"""Turns a schema's script into two that write to no system catalog.

The first creates the tables. The second follows their rows, as in an ordinary restore, so no
trigger, rule or foreign key has to be suppressed. The inventory verifies the result.
"""

import re
from typing import NamedTuple

from tenantshift.postgres.restricted.foreign_key_order import FOREIGN_KEY, sort_foreign_keys
from tenantshift.postgres.schema import amendments, corrections
from tenantshift.postgres.schema.foreign_keys import TRIGGER_ORDER_PATTERN
from tenantshift.postgres.schema.script import (
    IDENTIFIER,
    QUALIFIED_NAME,
    STATEMENT_PREFIX,
    find_entry_address,
    find_index_name,
    is_setting,
    split_statements,
)

PINNED_PATH_MARKER = "pg_tenantshift_import"
"""Ends a `search_path` that a function has only during a restore. No schema can have this name."""

NEEDS_INLINING = "prolang = 14 AND provolatile <> 'i'"
"""An index can call such an SQL function only if it has no setting, and is therefore inlined."""

# pg_constraint, pg_trigger, pg_rewrite, pg_policy, pg_statistic_ext, pg_publication
_LATER_CATALOGS = {2606, 2620, 2618, 3256, 3381, 6104}
_LITERAL = rb"E?(?:'[^']*')++"


def _compile(pattern: bytes) -> re.Pattern[bytes]:
    return re.compile(STATEMENT_PREFIX + pattern, re.DOTALL)


_STUB = _compile(amendments.STUB_PATTERN % _LITERAL)
_SETTINGS = _compile(corrections.SETTINGS_PATTERN % (_LITERAL, _LITERAL))
_LOST_IDENTITY = _compile(corrections.LOST_IDENTITY_PATTERN % _LITERAL)
_OMITTED = _compile(b"(?:%s|%s)" % (amendments.ACTIVATION_PATTERN, TRIGGER_ORDER_PATTERN))
_AUTHORIZATION = _compile(rb"(?:RE)?SET (SESSION AUTHORIZATION)")
_SCHEMA_CREATION = _compile(rb"CREATE SCHEMA (%s);" % IDENTIFIER)
_PRIVILEGE = _compile(rb"(?:GRANT|REVOKE|ALTER DEFAULT|SET SESSION|SET ROLE) ")
_TABLE_CORRECTION = _compile(rb"ALTER (?:SEQUENCE|TABLE ONLY|DOMAIN) ")
_INDEX = _compile(rb"CREATE (?:UNIQUE )?INDEX ")
_USES_FUNCTIONS = _compile(
    rb"(?:CREATE (?:UNIQUE )?INDEX|CREATE STATISTICS|ALTER (?:TABLE|DOMAIN)) "
)

_PROCEDURES = f"""
CREATE OR REPLACE PROCEDURE pg_temp.tenantshift_pin_path(id regprocedure) LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_catalog.pg_proc WHERE oid = id AND pg_has_role(proowner, 'USAGE')
            AND NOT ({NEEDS_INLINING})
            AND NOT EXISTS (SELECT FROM unnest(proconfig) item WHERE item ^@ 'search_path=')) THEN
        EXECUTE format('ALTER ROUTINE %s SET search_path = public, {PINNED_PATH_MARKER}', id);
    END IF;
END $$;
CREATE OR REPLACE PROCEDURE pg_temp.tenantshift_set_path(items text[], id regprocedure)
LANGUAGE plpgsql SET search_path = '' AS $$
DECLARE statement text := format('ALTER ROUTINE %s SET search_path FROM CURRENT', id);
BEGIN
    PERFORM set_config('search_path', substr(item, 13), true)
    FROM unnest(items) item WHERE item ^@ 'search_path=';
    IF FOUND THEN EXECUTE statement; END IF;
END $$;
CREATE OR REPLACE PROCEDURE pg_temp.tenantshift_lose_identity(id regclass) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE (SELECT format('CREATE UNIQUE INDEX tenantshift_identity ON %s (%I);
            ALTER TABLE %1$s REPLICA IDENTITY USING INDEX tenantshift_identity;
            DROP INDEX %3$s.tenantshift_identity', id, attname, relnamespace::regnamespace)
        FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
        WHERE attrelid = id AND attnum > 0 AND attnotnull ORDER BY NOT attbyval, attnum LIMIT 1);
END $$;
""".encode()
_PROCEDURE_REMOVAL = b"""
DROP PROCEDURE pg_temp.tenantshift_pin_path, pg_temp.tenantshift_set_path,
    pg_temp.tenantshift_lose_identity;"""


class RestoreScripts(NamedTuple):
    """Both must run in one session, apart from the statements of their parallel stages."""

    before_rows: list[bytes]
    after_rows: list[bytes]
    called_names: set[bytes]  # at least those of the functions that `after_rows` evaluates
    indexed_names: set[bytes]  # the same for its indexes


def _replace_statement(statement: bytes) -> bytes:
    if match := _STUB.match(statement):  # The planner inlines no function that has a setting.
        return b"\nCALL pg_temp.tenantshift_pin_path(%s);" % match[1]
    if match := _SETTINGS.match(statement):
        return b"\nCALL pg_temp.tenantshift_set_path(%s, %s);" % match.groups()
    if match := _AUTHORIZATION.match(statement):
        return statement[: match.start(1)] + b"ROLE" + statement[match.end() :]
    if match := _SCHEMA_CREATION.match(statement):  # A new owner needs CREATE on the schema.
        return statement + b"\nGRANT ALL ON SCHEMA %s TO PUBLIC;" % match[1]
    return b"" if _OMITTED.match(statement) else statement


def _follows_rows(statement: bytes) -> bool:
    address = find_entry_address(statement)
    if address is None:
        return False
    is_index = find_index_name(statement) is not None
    return address[0] in _LATER_CATALOGS or is_index or bool(_PRIVILEGE.match(statement))


def _order_foreign_keys(statements: list[bytes], ending: bytes) -> list[bytes]:
    others, keys, end_index = list[bytes](), dict[str, list[bytes]](), 0
    group = others
    for statement in statements:
        if (address := find_entry_address(statement)) and FOREIGN_KEY.match(statement):
            group, end_index = keys.setdefault(str(address[1]), []), len(others)
        elif address and (address[0] or _PRIVILEGE.match(statement)):
            group = others
        group.append(statement)
    groups = sort_foreign_keys([keys[oid] for oid in sorted(keys)], ending)
    ordered = [statement for group in groups for statement in group]
    return [*others[:end_index], *ordered, *others[end_index:]]


def build_restore_scripts(dump: bytes, ending: bytes) -> RestoreScripts:
    """`ending` is the last entry of a `SchemaDefinition`, and `dump` has the others."""
    statements = list(split_statements(dump))
    first_index = next((i for i, s in enumerate(statements) if _follows_rows(s)), len(statements))
    before, after = statements[:first_index], _order_foreign_keys(statements[first_index:], ending)
    schemas = [match[1] for match in map(_SCHEMA_CREATION.match, before) if match]
    privilege_index = next(
        (i for i, s in enumerate(after) if find_entry_address(s) and _PRIVILEGE.match(s)),
        len(after),
    )
    after[privilege_index:privilege_index] = [
        corrections.MULTIRANGE_OWNER_SCRIPT.encode(),
        b"\nREVOKE CREATE ON SCHEMA public FROM PUBLIC;",
        *(b"\nREVOKE ALL ON SCHEMA %s FROM PUBLIC;" % name for name in schemas),
    ]
    for statement in split_statements(ending):
        if match := _LOST_IDENTITY.match(statement):
            before.append(b"\nCALL pg_temp.tenantshift_lose_identity(%s);" % match[1])
        else:
            (before if _TABLE_CORRECTION.match(statement) else after).append(statement)
    users = b"".join(filter(_USES_FUNCTIONS.match, after))
    return RestoreScripts(
        [
            _PROCEDURES,
            b"\nGRANT CREATE ON SCHEMA public TO PUBLIC;",
            *map(_replace_statement, before),
        ],
        [*filter(is_setting, before), *map(_replace_statement, after), _PROCEDURE_REMOVAL],
        set(QUALIFIED_NAME.findall(users)),
        set(QUALIFIED_NAME.findall(b"".join(filter(_INDEX.match, after)))),
    )
