"""Counts the password changes of the roles that moves have carried for their access through PUBLIC.

Salted hashes do not show whether two passwords are equal. But if two servers once had the same
hash, the one with fewer changes since then has missed a rotation.
"""

from collections.abc import Mapping

from tenantshift.postgres.sql.server import PostgresServer

PASSWORD_DIGEST = "encode(sha256(textsend(coalesce(rolpassword, ''))), 'hex')"
PASSWORD_CHANGES_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.password_changes (
    role_oid oid, change_index int, digest text NOT NULL, PRIMARY KEY (role_oid, change_index))"""

_CHANGES_QUERY = f"""
SELECT r.oid, coalesce(change_index + 1, 0), {PASSWORD_DIGEST}
FROM pg_authid r LEFT JOIN (
    SELECT DISTINCT ON (role_oid) * FROM tenantshift.password_changes
    ORDER BY role_oid DESC, change_index DESC) latest ON role_oid = r.oid
WHERE CASE WHEN digest IS NULL THEN rolname = ANY(%s::name[]) ELSE digest <> {PASSWORD_DIGEST} END
"""
_RECORD_QUERY = f"""
INSERT INTO tenantshift.password_changes {_CHANGES_QUERY}
ORDER BY 1 ON CONFLICT DO NOTHING RETURNING 1
"""
_DIGESTS_QUERY = f"""
SELECT rolname, array_agg(digest ORDER BY change_index DESC)
FROM (TABLE tenantshift.password_changes UNION ALL {_CHANGES_QUERY}) changes
    JOIN pg_authid ON oid = role_oid
WHERE rolname = ANY(%s::name[]) AND rolcanlogin AND coalesce(rolvaliduntil > now(), true)
GROUP BY 1 ORDER BY 1
"""


async def record_password_changes(server: PostgresServer, new_names: list[str]) -> None:
    """Record the hashes of `new_names`, and of each role that an earlier call has named."""
    await server.fetch_rows(_RECORD_QUERY, new_names)


async def delete_orphaned_changes(server: PostgresServer) -> None:
    await server.execute(
        "DELETE FROM tenantshift.password_changes WHERE role_oid NOT IN (SELECT oid FROM pg_authid)"
    )


async def _read_digests(server: PostgresServer, names: list[str]) -> dict[str, list[str]]:
    return dict(await server.fetch_rows(_DIGESTS_QUERY, names, names)) if names else {}


async def read_rotations(server: PostgresServer, names: list[str]) -> dict[str, list[str]]:
    """Return the digests, latest first, of each login in `names` that has had several hashes."""
    digests = await _read_digests(server, names)
    return {name: items for name, items in digests.items() if len(items) > 1}


async def list_missed_rotations(
    target: PostgresServer, rotations: Mapping[str, list[str]]
) -> list[str]:
    """Return the logins with fewer changes on `target` than in the source's `rotations`."""
    names = []
    for name, digests in (await _read_digests(target, list(rotations))).items():
        common = next((digest for digest in digests if digest in rotations[name]), None)
        if common and digests.index(common) < rotations[name].index(common):
            names.append(name)
    return names
