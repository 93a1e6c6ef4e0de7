"""Compares what a database needs from its server with what another server has."""

from tenantshift.postgres.schema.collations import USED_COLLATIONS
from tenantshift.postgres.schema.corrections import NULLABLE_INHERITED_COLUMNS
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

_NULLABLE_INHERITANCE = "'support for dropping an inherited NOT NULL'"
_PARTITION_IDENTITY = "'per-partition identity'"
_FEATURES_QUERY = f"""
SELECT format('extension %s %s', name, version) FROM pg_available_extension_versions
UNION SELECT 'collation ' || collname FROM pg_collation
UNION SELECT 'locale ' || lower(replace(collcollate, '-', '')) FROM pg_collation
    WHERE collprovider = 'c'
UNION SELECT 'tablespace ' || spcname FROM pg_tablespace
UNION SELECT 'superuser ' || rolname FROM pg_roles WHERE rolsuper
UNION SELECT {_NULLABLE_INHERITANCE} WHERE current_setting('server_version_num')::int < 180000
UNION SELECT {_PARTITION_IDENTITY} WHERE current_setting('server_version_num')::int < 170000
"""
_REQUIRED_FEATURES_QUERY = f"""
SELECT format('extension %s %s', extname, extversion) FROM pg_extension
UNION SELECT 'collation ' || collname FROM pg_collation
    WHERE collnamespace = 'pg_catalog'::regnamespace
        AND (oid >= 16384
            OR oid IN (SELECT attcollation FROM pg_attribute UNION {USED_COLLATIONS}))
UNION SELECT 'locale ' || lower(replace(unnest(ARRAY[datcollate, datctype]), '-', ''))
    FROM pg_database WHERE datname = current_database()
UNION SELECT 'tablespace ' || spcname FROM pg_tablespace WHERE oid IN (
    SELECT reltablespace FROM pg_class
    UNION SELECT dattablespace FROM pg_database WHERE datname = current_database())
UNION SELECT 'superuser ' || rolname FROM pg_roles r, pg_database d
    WHERE rolsuper AND datname = current_database()
        AND (r.oid = datdba OR r.oid IN (SELECT refobjid FROM pg_shdepend WHERE dbid = d.oid))
UNION SELECT format('%s (%s.%I)', {_NULLABLE_INHERITANCE}, child, attname)
    FROM ({NULLABLE_INHERITED_COLUMNS}) columns
    WHERE current_setting('server_version_num')::int < 180000
-- Since version 17, all partitions share the identity of their root.
UNION SELECT format('%s (%s.%I)', {_PARTITION_IDENTITY}, c.oid::regclass, own.attname)
    FROM pg_class c JOIN pg_attribute own ON own.attrelid = c.oid
    WHERE current_setting('server_version_num')::int < 170000 AND relispartition
        AND relpersistence <> 't' AND NOT own.attisdropped AND CASE WHEN own.atthasdef THEN (
            SELECT attidentity FROM pg_attribute
            WHERE (attrelid, attname) = (pg_partition_root(c.oid), own.attname))
        ELSE own.attidentity END <> ''
"""


async def read_features(server: PostgresServer) -> list[str]:
    return await server.fetch_column(_FEATURES_QUERY)


async def read_required_features(session: SqlSession) -> list[str]:
    return [feature for (feature,) in await session.fetch_rows(_REQUIRED_FEATURES_QUERY)]
