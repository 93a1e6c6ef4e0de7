"""The settings `tenantshift.*` of a database, which its moves carry.

Only a superuser can give a database a setting that PostgreSQL does not define. Another agent keeps
them in a table, so a session in the database does not see them. The view has both kinds.
"""

from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal

OWN_SETTING_PREFIX = "tenantshift."
OWN_SETTINGS_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS tenantshift.stored_settings (
    database_oid oid, name text, value text NOT NULL, PRIMARY KEY (database_oid, name));
CREATE OR REPLACE VIEW tenantshift.own_settings WITH (security_invoker) AS
TABLE tenantshift.stored_settings UNION ALL
SELECT setdatabase, key COLLATE "default", substr(item, length(key) + 2) COLLATE "default"
FROM pg_db_role_setting, unnest(setconfig) item, split_part(item, '=', 1) key
WHERE setrole = 0 AND starts_with(key, '{OWN_SETTING_PREFIX}') AND NOT EXISTS (
    SELECT FROM tenantshift.stored_settings WHERE (database_oid, name) = (setdatabase, key))
"""
DELETE_ORPHANED_SETTINGS = """
DELETE FROM tenantshift.stored_settings WHERE database_oid NOT IN (SELECT oid FROM pg_database)
"""

_CHANGE = """
DECLARE target oid := (SELECT oid FROM pg_database WHERE datname = {database});
BEGIN
    DELETE FROM tenantshift.stored_settings WHERE (database_oid, name) = (target, {name});
    IF current_setting('is_superuser')::bool THEN
        ALTER DATABASE {identifier} {change};
    ELSIF {value} IS NOT NULL THEN
        INSERT INTO tenantshift.stored_settings VALUES (target, {name}, {value});
    END IF;
END
"""


def format_own_setting(database_oid: str, name: str) -> str:
    """Return an SQL expression for the value, or NULL. `database_oid` is an expression too."""
    return (
        "(SELECT own.value FROM tenantshift.own_settings own "
        f"WHERE own.database_oid = {database_oid} AND own.name = {quote_literal(name)})"
    )


def build_own_setting(database: str, name: str, value: str | None) -> str:
    """Return a statement for the maintenance database. None resets the setting."""
    parameter = ".".join(map(quote_identifier, name.split(".")))
    block = _CHANGE.format(
        database=quote_literal(database),
        identifier=quote_identifier(database),
        name=quote_literal(name),
        value=quote_literal(value),
        change=f"RESET {parameter}"
        if value is None
        else f"SET {parameter} = {quote_literal(value)}",
    )
    return f"DO {quote_literal(block)}"
