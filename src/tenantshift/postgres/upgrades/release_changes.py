"""The changes of behavior in PostgreSQL's releases that no comparison of two servers reveals.

journal/design/upgrade-incompatibilities.md has each item of the release notes.
"""

import re
from collections.abc import Container, Iterator
from typing import NamedTuple

from tenantshift.postgres.schema.differences import Difference, is_accepted
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.upgrades.code_texts import CodeText


class _CodeChange(NamedTuple):
    version: int
    name: str
    pattern: str
    effect: str
    fix: str = "change that code"


_CODE_CHANGES = (
    _CodeChange(
        16,
        "bound-cursors",
        # A cursor that the function opens, and neither names nor closes.
        r"\b(\w+)\s+(?:(?:no\s+)?scroll\s+)?cursor\s*(?:\(|for\b|is\b)"
        r"(?!.*\b\1\s*:?=)(?!.*\bclose\s+\1\b)(?=.*\bopen\s+\1\b)"
        r"(?=.*(?:\breturn\s+(?:next\s+)?\1\b|=\s*\1\s*;)|(?!.*\bfetch\b[^;]*\b\1\b))",
        "leaves a bound cursor open, whose portal no longer has the variable's name",
        "assign the name to the variable before OPEN",
    ),
    _CodeChange(16, "view-rules", r"^(?!\s*create rule).*\bas\s+on\s+select\s+to\b",
                "creates a view with a rule, which is no longer possible"),
    _CodeChange(
        16,
        "role-management",
        r"(?:^|[;'$]|\b(?:begin|then|else|loop))\s*(?:alter|drop)\s+(?:role|user)\b(?!\s+mapping)",
        "changes roles, which now needs ADMIN OPTION, and whose INHERIT affects only later grants",
        "grant that option to the role that runs it",
    ),
    _CodeChange(17, "interval-ago", r"'[\d\s.:+-]+[a-z]+\s+ago\s+[\d+-]",
                "has an interval with `ago` before its end, which is now invalid"),
    _CodeChange(17, "statistics-targets", r"\b(?:att|stx)stattarget\b",
                "reads a statistics target, whose default is now NULL instead of -1"),
    _CodeChange(17, "wal-file-names", r"\bpg_walfile_name(?:_offset)?\b",
                "names WAL files, which changes on a segment's boundary"),
    _CodeChange(17, "row-lock-labels", r"\bpgrowlocks\b", "reads lock modes, which are renamed"),
    _CodeChange(17, "slru-names", r"\bpg_stat_(?:reset_)?slru\b",
                "uses the names of SLRU caches, which have changed"),
    _CodeChange(18, "rule-privilege", r"\b(?:grant|revoke)\b[\w\s,]*\brule\b[\w\s,]*\bon\b"
                r"|\bhas_table_privilege\s*\([^;]*'rule'",
                "uses the privilege RULE, which no longer exists"),
    _CodeChange(18, "memory-context-levels", r"^(?=.*\blevel\b).*\bpg_backend_memory_contexts\b",
                "reads the level of memory contexts, which now starts at 1"),
)  # fmt: skip

# Before version 18, such a trigger ran as the role that was active when it fired. The action of a
# foreign key runs as the table's owner, and queues the table's triggers for the outer statement.
_QUEUED_TRIGGERS_QUERY = r"""
WITH definers AS (
    SELECT prosrc FROM pg_proc
    WHERE oid >= 16384 AND (prosecdef OR concat(prosrc, proconfig) ~* '\mset\s+(\w+\s+)?role\M'
        OR EXISTS (SELECT FROM unnest(proconfig) item WHERE starts_with(item, 'role='))))
SELECT format('trigger %I on %s', tgname, tgrelid::regclass)
FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid,
    LATERAL (SELECT prosrc ~* '\mcurrent_(user|role)\M|[^\w."]user\M(?!["_.])'
        OR EXISTS (SELECT FROM pg_attrdef JOIN pg_class written ON written.oid = adrelid
            WHERE adbin::text ~ 'SQLVALUEFUNCTION :op (9|10|11) '
                AND strpos(lower(prosrc), lower(written.relname)) > 0)) uses(reads_role)
WHERE NOT tgisinternal AND tgenabled <> 'D' AND NOT prosecdef AND tgtype & 66 = 0 AND (
    tgdeferrable AND (reads_role OR EXISTS (
        SELECT FROM definers WHERE strpos(lower(definers.prosrc), lower(relname)) > 0))
    OR reads_role AND EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = tgrelid AND contype = 'f' AND (
            confdeltype = 'c' AND tgtype & 8 <> 0 OR tgtype & 16 <> 0
                AND (confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd')))))
ORDER BY 1 LIMIT 1
"""
# Since version 18, a publication must send each generated column of the replica identity.
_PUBLICATIONS_QUERY = """
SELECT DISTINCT ON (1) quote_ident(p.pubname), c.oid::regclass::text, attname
FROM pg_publication p, pg_get_publication_tables(p.pubname::text) published,
    LATERAL (SELECT published.relid UNION SELECT relid FROM pg_partition_tree(published.relid)
    ) tables(id) JOIN pg_class c ON c.oid = id JOIN pg_attribute ON attrelid = c.oid
WHERE (pubupdate OR pubdelete) AND published.attrs IS NULL AND relkind = 'r'
    AND attgenerated = 's' AND NOT attisdropped AND (relreplident = 'f' OR EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid
            AND attnum = ANY((indkey::int2[])[:indnkeyatts - 1])
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))
ORDER BY 1, 2, 3
"""
# A newer pg_dump omits the clause, so a trial restore would succeed.
_NULLS_NOT_DISTINCT_KEYS_QUERY = """
SELECT indexrelid::regclass::text FROM pg_index WHERE indisprimary AND indnullsnotdistinct
"""
_GENERATED_COLUMN_PUBLICATIONS_QUERY = """
SELECT quote_ident(pubname) FROM pg_publication p WHERE to_jsonb(p) ->> 'pubgencols' = 's'
"""


def _find_code_changes(texts: list[CodeText], versions: range) -> Iterator[Difference]:
    for change in _CODE_CHANGES:
        pattern = re.compile(change.pattern, re.IGNORECASE | re.DOTALL)
        subjects = (code.subject for code in texts if pattern.search(code.text))
        if change.version in versions and (subject := next(subjects, None)):
            problem = f"{subject} {change.effect} (a change in version {change.version})"
            yield Difference(f"release:{change.name}", problem, change.fix)


async def plan_release_changes(
    session: SqlSession, target_version: int, texts: list[CodeText], accepted_names: Container[str]
) -> tuple[list[str], list[Difference]]:
    """Return the statements that accepted differences need on the target, and the differences."""
    versions = range(session.major_version + 1, target_version + 1)
    statements: list[str] = []
    differences = list(_find_code_changes(texts, versions))
    if 16 in versions:
        for (name,) in await session.fetch_rows(_NULLS_NOT_DISTINCT_KEYS_QUERY):
            problem = f"primary key {name} has NULLS NOT DISTINCT, which the target rejects"
            differences.append(Difference(None, problem, "create it again without that clause"))
    if target_version < 18:
        for (name,) in await session.fetch_rows(_GENERATED_COLUMN_PUBLICATIONS_QUERY):
            problem = f"publication {name} sends generated columns, which the target cannot"
            differences.append(Difference(None, problem, "reset its publish_generated_columns"))
    if 18 not in versions:
        return statements, differences
    if trigger := await session.fetch_value(_QUEUED_TRIGGERS_QUERY):
        problem = f"{trigger} would run as the role that queued it (a change in version 18)"
        fix = "make its function SECURITY DEFINER"
        differences.append(Difference("release:trigger-roles", problem, fix))
    for name, table, column in await session.fetch_rows(_PUBLICATIONS_QUERY):
        if is_accepted(f"publication:{name}", accepted_names):
            statements.append(f"ALTER PUBLICATION {name} SET (publish_generated_columns = stored)")
        differences.append(
            Difference(
                f"publication:{name}",
                f"publication {name} omits the generated column {column} of the replica identity "
                f"of {table}, so the target would reject each UPDATE and DELETE",
                "give the table another replica identity, or drop the publication",
                "its subscribers may also receive stored generated columns",
            )
        )
    return statements, differences
