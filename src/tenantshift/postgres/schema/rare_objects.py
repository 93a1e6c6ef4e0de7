"""Skips the search for objects that a schema with the same fingerprint was found to lack."""

from collections.abc import Hashable
from typing import Any

from tenantshift.postgres.sql.session import SqlSession


async def fetch_rare_rows(
    session: SqlSession, query: str, *parameters: object, variant: Hashable = None
) -> list[tuple[Any, ...]]:
    """Like `fetch_rows`, but share the fact that `query` has no rows.

    The rows may contain OIDs. Whether there are any must follow the rules of `share_result`, and
    must depend on `parameters` only through `variant`.
    """
    results, key = session.schema_results, ("has no rows", query, variant)
    if results is not None and key in results:
        return []
    rows = await session.fetch_rows(query, *parameters)
    if results is not None and not rows:
        results[key] = True
    return rows
