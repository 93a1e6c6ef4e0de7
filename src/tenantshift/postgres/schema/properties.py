"""The properties of a database that are stored outside it."""

import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.postgres.schema.privileges import (
    Grant,
    build_annotation_statements,
    build_grant_statements,
    build_grants_query,
    build_set_clause,
)
from tenantshift.postgres.sql.catalog_text import build_restoring_statements
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.own_settings import OWN_SETTING_PREFIX, build_own_setting
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION, build_ownership_statement
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import DatabaseRole

# to_jsonb reads the locale columns, whose names depend on the server's version.
_PROPERTIES_QUERY = f"""
SELECT json_build_object(
    'creation_options', json_strip_nulls(json_build_object(
        'ENCODING', pg_encoding_to_char(encoding),
        'LC_COLLATE', datcollate,
        'LC_CTYPE', datctype,
        'LOCALE_PROVIDER',
            CASE datlocprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
        CASE datlocprovider WHEN 'b' THEN 'BUILTIN_LOCALE' ELSE 'ICU_LOCALE' END,
            coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'),
        'ICU_RULES', to_jsonb(d) ->> 'daticurules',
        'TABLESPACE', (SELECT spcname FROM pg_tablespace WHERE oid = dattablespace))),
    'owner', pg_get_userbyid({OWNER_EXPRESSION}),
    'connection_limit', datconnlimit,
    'comment', shobj_description(oid, 'pg_database'),
    'grants', {build_grants_query("coalesce(datacl, acldefault('d', datdba))")},
    'security_labels', (
        SELECT coalesce(json_object_agg(provider, label), '{{}}') FROM pg_shseclabel
        WHERE objoid = d.oid AND classoid = d.tableoid),
    'settings', (
        SELECT coalesce(
            json_object_agg(coalesce(pg_get_userbyid(nullif(setrole, 0)), ''), setconfig), '{{}}')
        FROM (SELECT setrole, array_agg(item ORDER BY is_stored, position) FROM (
            SELECT setrole, item, false, position
            FROM pg_db_role_setting, unnest(setconfig) WITH ORDINALITY items(item, position)
            WHERE setdatabase = d.oid
            UNION ALL SELECT 0, concat(name, '=', value), true, rank() OVER (ORDER BY name)
            FROM tenantshift.stored_settings WHERE database_oid = d.oid
        ) items(setrole, item, is_stored, position) GROUP BY 1) settings(setrole, setconfig)))::text
FROM pg_database d WHERE datname = %s
"""

logger = structlog.get_logger()


class DatabaseProperties(Struct, frozen=True):
    creation_options: dict[str, str]
    owner: str
    connection_limit: int
    comment: str | None
    grants: list[Grant]
    security_labels: dict[str, str]  # by provider
    settings: dict[str, list[str]]  # by role; the empty name stands for all roles

    @property
    def client_encoding(self) -> str:
        """An encoding that the server does not convert. LATIN1 decodes any SQL_ASCII byte."""
        encoding = self.creation_options["ENCODING"]
        return "LATIN1" if encoding == "SQL_ASCII" else encoding

    def collect_settings(self, roles: list[DatabaseRole]) -> set[str]:
        """Return every `name=value` that a session of one of `roles` can start with."""
        return set().union(*self.settings.values(), *(role.settings for role in roles))

    def build_create_statement(self, database: str, template: str) -> str:
        """The agent owns the new database, and only superusers can connect to it."""
        options = " ".join(f"{key} {quote_literal(v)}" for key, v in self.creation_options.items())
        return (
            f"CREATE DATABASE {quote_identifier(database)} TEMPLATE {quote_identifier(template)} "
            f"CONNECTION LIMIT 0 {options}"
        )


async def read_properties(server: PostgresServer, database: str) -> DatabaseProperties:
    for document in await server.fetch_column(_PROPERTIES_QUERY, database):
        return msgspec.json.decode(document, type=DatabaseProperties)
    raise RefusedError(f'database "{database}" does not exist')


async def apply_properties(
    server: PostgresServer, database: str, properties: DatabaseProperties, defaults: list[str]
) -> None:
    """Give a new database `properties` and verify them. It then accepts no new connection.

    Its owner gets it at the activation.
    `defaults` has the `name=value` items of the source server that become its own settings.
    """
    if defaults:
        names = [setting.partition("=")[0] for setting in defaults]
        logger.info("server_defaults_kept", database=database, names=names)
        own_settings = properties.settings.get("", []) + defaults
        properties = replace(properties, settings=properties.settings | {"": own_settings})
    target = f"DATABASE {quote_identifier(database)}"
    statements = [
        f"ALTER {target} ALLOW_CONNECTIONS false CONNECTION LIMIT {properties.connection_limit}",
        f"ALTER {target} RESET ALL",  # An extension's script can add settings.
        f"ALTER {target} OWNER TO {quote_identifier(properties.owner)}",
        *build_annotation_statements(target, properties.comment, properties.security_labels),
        *build_grant_statements(target, properties.owner, properties.grants),
    ]
    for role, settings in properties.settings.items():
        subject = f"ROLE {quote_identifier(role)} IN {target}" if role else target
        for name, _, value in (setting.partition("=") for setting in settings):
            if name.startswith(OWN_SETTING_PREFIX) and not role:
                statements.append(build_own_setting(database, name, value))
            else:
                statements.append(_build_setting_change(subject, f"{name}={value}"))
        statements += build_restoring_statements(settings)
    await server.execute(*statements, build_ownership_statement(database, is_active=False))
    if "ICU_LOCALE" in properties.creation_options:
        # Since version 16 the name is canonicalized. `CollationCheck` compares its effect.
        actual_options = (await read_properties(server, database)).creation_options
        locale = {"ICU_LOCALE": actual_options.get("ICU_LOCALE", "")}
        properties = replace(properties, creation_options=properties.creation_options | locale)
    await check_properties(server, database, properties)


async def reset_properties(server: PostgresServer, database: str) -> None:
    """Reverse `apply_properties`, except for the owner and the security labels.

    Only superusers can then connect, as to a new database. No command restores the default ACL.
    """
    oid = f"(SELECT oid FROM pg_database WHERE datname = {quote_literal(database)})"
    await server.execute(
        f"DELETE FROM pg_db_role_setting WHERE setdatabase = {oid}",
        "DELETE FROM pg_shdepend WHERE (dbid, classid, objid, deptype) = "
        f"(0, 'pg_database'::regclass, {oid}, 'a')",
        "UPDATE pg_database d SET datallowconn = true, datconnlimit = 0, datacl = NULL "
        f"WHERE oid = {oid}",
    )


async def revoke_properties(server: PostgresServer, database: str) -> None:
    """Remove the grants and the roles' settings with commands, which need no superuser."""
    properties, target = (
        await read_properties(server, database),
        f"DATABASE {quote_identifier(database)}",
    )
    grantees = {grant.grantee and quote_identifier(grant.grantee) for grant in properties.grants}
    await server.execute(
        *(f"REVOKE ALL ON {target} FROM {name or 'PUBLIC'} CASCADE" for name in grantees),
        "DELETE FROM tenantshift.stored_settings WHERE database_oid = "
        f"(SELECT oid FROM pg_database WHERE datname = {quote_literal(database)})",
        *(
            f"ALTER ROLE {quote_identifier(r)} IN {target} RESET ALL"
            for r in properties.settings
            if r
        ),
    )


def _build_setting_change(subject: str, setting: str) -> str:
    """SET would normalize the spaces and quotes of a path that was stored with FROM CURRENT."""
    name, _, value = setting.partition("=")
    if name != "search_path":
        return f"ALTER {subject} {build_set_clause(setting)}"
    return (
        f"SELECT set_config('search_path', {quote_literal(value)}, true); "
        f"ALTER {subject} SET search_path FROM CURRENT; RESET search_path"
    )


def _collect_role_settings(properties: DatabaseProperties) -> set[tuple[str, str]]:
    return {(role, item) for role, items in properties.settings.items() for item in items}


async def check_properties(
    server: PostgresServer, database: str, expected: DatabaseProperties
) -> None:
    actual = await read_properties(server, database)
    for field in DatabaseProperties.__struct_fields__:
        actual_value, expected_value = getattr(actual, field), getattr(expected, field)
        if actual_value != expected_value and field == "settings":  # A value can be a secret.
            if not (changed := _collect_role_settings(actual) ^ _collect_role_settings(expected)):
                continue  # Without a superuser, the settings `tenantshift.*` come last.
            names = sorted({setting.partition("=")[0] for _, setting in changed})
            raise RefusedError(f'database "{database}" has settings={names} with unexpected values')
        if actual_value != expected_value:
            raise RefusedError(
                f'database "{database}" has {field}={actual_value}, expected {expected_value}'
            )
