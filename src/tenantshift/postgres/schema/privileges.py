"""Statements for the grants and settings that `pg_dump --schema-only` leaves out."""

import re

from msgspec import Struct

from tenantshift.postgres.sql.catalog_text import build_restoring_statements
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal

CATALOG_LOCK_TIMEOUT_SECONDS = 60

_QUOTED_LIST_SETTINGS = frozenset(
    ("search_path", "temp_tablespaces", "session_preload_libraries", "local_preload_libraries")
)
_LIST_ITEM = re.compile(r'"((?:[^"]|"")*)"|([^,\s]+)')


class Grant(Struct, frozen=True, array_like=True):
    grantor: str
    grantee: str | None  # None: PUBLIC
    privilege: str
    is_grantable: bool


def build_catalog_lock(catalog: str) -> str:
    """Exclude other writers of `catalog`. A waiting LOCK would make them all queue behind it."""
    return f"""DO $$ BEGIN LOOP BEGIN
        LOCK pg_catalog.{catalog} IN SHARE ROW EXCLUSIVE MODE NOWAIT; EXIT;
    EXCEPTION WHEN lock_not_available THEN
        IF clock_timestamp() > now() + interval '{CATALOG_LOCK_TIMEOUT_SECONDS} s' THEN
            RAISE 'an open transaction has changed {catalog}: end it';
        END IF;
        PERFORM pg_sleep(0.02);
    END; END LOOP; END $$"""


def build_grants_query(acl_expression: str) -> str:
    """Return a subquery for a JSON list of `Grant`, in an order in which they can be replayed."""
    return f"""(
        SELECT coalesce(json_agg(json_build_array(
            pg_get_userbyid(grantor), pg_get_userbyid(nullif(grantee, 0)),
            privilege_type, is_grantable)), '[]')
        FROM aclexplode(nullif({acl_expression}, '{{}}')))"""


def build_grant_statements(target: str, owner: str, grants: list[Grant]) -> list[str]:
    """Replace the default privileges of a new object, such as `DATABASE "name"`."""
    statements = [f"REVOKE ALL ON {target} FROM PUBLIC, {quote_identifier(owner)}"]
    for grant in grants:
        grantee = "PUBLIC" if grant.grantee is None else quote_identifier(grant.grantee)
        option = " WITH GRANT OPTION" if grant.is_grantable else ""
        statements += [
            f"SET ROLE {quote_identifier(grant.grantor)}",
            f"GRANT {grant.privilege} ON {target} TO {grantee}{option}",
        ]
    return [*statements, "RESET ROLE"]


def build_annotation_statements(
    target: str, comment: str | None, security_labels: dict[str, str]
) -> list[str]:
    return [
        f"COMMENT ON {target} IS {quote_literal(comment)}",
        *(
            f"SECURITY LABEL FOR {quote_identifier(provider)} ON {target} IS {quote_literal(label)}"
            for provider, label in security_labels.items()
        ),
        *build_restoring_statements([comment or "", *security_labels.values()]),
    ]


def parse_setting(setting: str) -> tuple[str, list[str]]:
    """Return the name and the values of an item of `pg_db_role_setting`."""
    name, _, value = setting.partition("=")
    items = _LIST_ITEM.findall(value) if name in _QUOTED_LIST_SETTINGS else []
    return name, [quoted.replace('""', '"') or bare for quoted, bare in items] or [value]


def build_set_clause(setting: str) -> str:
    name, values = parse_setting(setting)
    return f"SET {quote_identifier(name)} TO {', '.join(map(quote_literal, values))}"
