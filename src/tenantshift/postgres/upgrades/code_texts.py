"""The text of a database's own functions, views, rules, policies and expressions."""

from typing import NamedTuple

from tenantshift.postgres.schema.sql_names import SqlName, find_names, remove_comments
from tenantshift.postgres.schema.stored_code import CODE_TEXTS_QUERY
from tenantshift.postgres.sql.session import SqlSession

_QUERY = f"""
SELECT type || ' ' || identity, text
FROM ({CODE_TEXTS_QUERY}) code(catalog, id, text), pg_identify_object(catalog, id, 0)
WHERE identity IS NOT NULL ORDER BY 1
"""


class CodeText(NamedTuple):
    subject: str  # such as "function public.get_total(integer)"
    text: str  # without comments
    names: set[SqlName]


async def read_code_texts(session: SqlSession) -> list[CodeText]:
    """Printing a definition locks its relations until the transaction ends."""
    encoding = session.info.encoding
    rows = await session.fetch_rows(_QUERY)
    texts = [(subject, remove_comments(data.decode(encoding, "replace"))) for subject, data in rows]
    return [CodeText(subject, text, find_names(text)) for subject, text in texts]
