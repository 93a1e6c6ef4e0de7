"""Builds the queries that compare an index's entries with what its expressions return now."""

from typing import NamedTuple

from tenantshift.postgres.schema.tables import ALL_ROWS

MISMATCH = "mismatch"
LOOKUP = "lookup"
"""A query returns this value if it has looked something up, so the index must have been scanned."""
TEXT_SEARCH_OPERATOR = "OPERATOR(pg_catalog.@@)"

_ALL_LEXEMES = r"""pg_catalog.regexp_replace(
    pg_catalog.strip({})::text, '(''(?:[^'']|'''')*'') ', '\1 & ', 'g')::tsquery"""


class IndexKey(NamedTuple):
    expression: str  # with the index's collation
    is_expression: bool
    can_search_nulls: bool
    operators: list[str]  # that match a value with itself; for a B-tree `=`, `>=` and `<=`
    ordering: str  # the ORDER BY options of a B-tree column, or ""


class IndexScope(NamedTuple):
    """The rows of one index that a query checks."""

    source: str  # the FROM item of its table
    alias: str  # the table's own name, by which an expression refers to the whole row
    predicate: str
    condition: str  # on the row `t`

    @property
    def scan(self) -> str:
        """Return the clauses that select the rows without using the index."""
        positions = f"= ANY(ARRAY({self._positions}))"
        if self.condition == ALL_ROWS:
            positions = ">= '(0,0)'::pg_catalog.tid"
        return (
            f"FROM {self.source} {self.alias} WHERE {self.alias}.ctid {positions} "
            f"AND CASE WHEN {self.predicate} THEN true END"
        )

    @property
    def lookup(self) -> str:
        return f"FROM {self.source} {self.alias} WHERE {self.predicate}"

    @property
    def _positions(self) -> str:
        return f"SELECT t.ctid FROM {self.source} t WHERE {self.condition}"

    @property
    def is_in_scope(self) -> str:
        return "true" if self.condition == ALL_ROWS else f"{self.alias}.ctid IN ({self._positions})"

    def build_violation(self, expected: str) -> str:
        """Return a filter for the rows in scope for which `expected` is not true.

        The CASE keeps the planner from answering it with an index.
        """
        violation = f"CASE WHEN {expected} THEN false ELSE true END"
        return f"CASE WHEN {self.is_in_scope} THEN {violation} END"


def _build_order(keys: list[IndexKey]) -> str:
    """With sorts disabled, this leaves the planner only a B-tree with these keys."""
    items = ", ".join(f"{key.expression} {key.ordering}" for key in keys if key.ordering)
    return items and f"ORDER BY {items}"


def build_key_query(scope: IndexScope, keys: list[IndexKey], count: int, null_pattern: str) -> str:
    """Look each row up by the first `count` of `keys`, with one lookup for each distinct value.

    `null_pattern` has a 1 for each of those that is NULL, and otherwise a 0. The query checks the
    rows with that pattern, and also returns the other rows' patterns.
    """
    names = [f"tenantshift_{index}" for index in range(count)]
    conditions, guards = [], []
    for name, key, is_null in zip(names, keys, null_pattern, strict=False):
        equality, *bounds = key.operators
        value = (
            _ALL_LEXEMES.format(f"g.{name}") if equality == TEXT_SEARCH_OPERATOR else f"g.{name}"
        )
        if is_null == "1":
            conditions.append(f"{key.expression} IS NOT DISTINCT FROM NULL")
        elif key.ordering:  # An equality would make the last key's order redundant.
            operators = bounds if name == names[-1] else [equality]
            conditions += [f"{key.expression} {operator} {value}" for operator in operators]
        else:
            conditions.append(f"{key.expression} {equality} {value}")
            guards.append(f"g.{name} {equality} {value}")  # An empty value can match nothing.
    values = ", ".join(f"{key.expression} AS {n}" for n, key in zip(names, keys, strict=False))
    nulls = ", ".join(f"pg_catalog.num_nulls({name})" for name in names)
    return f"""
        WITH tenantshift_rows AS MATERIALIZED (
            SELECT *, pg_catalog.concat({nulls}) AS tenantshift_nulls,
                pg_catalog.rank() OVER w AS tenantshift_group,
                pg_catalog.row_number() OVER w AS tenantshift_number
            FROM (SELECT {scope.alias}.ctid AS tenantshift_ctid, {values} {scope.scan} OFFSET 0) k
            WINDOW w AS (ORDER BY ROW({", ".join(names)}) USING OPERATOR(pg_catalog.*<))),
        tenantshift_checked AS NOT MATERIALIZED (
            SELECT * FROM tenantshift_rows g WHERE CASE WHEN tenantshift_nulls = '{null_pattern}'
                THEN {" AND ".join(guards) or "true"} END)
        SELECT DISTINCT tenantshift_nulls FROM tenantshift_rows
        UNION ALL SELECT '{LOOKUP}' WHERE EXISTS (TABLE tenantshift_checked)
        UNION ALL SELECT '{MISMATCH}' WHERE EXISTS (
            SELECT tenantshift_group, tenantshift_ctid FROM tenantshift_checked
            EXCEPT SELECT tenantshift_group, found.ctid FROM (
                SELECT * FROM tenantshift_checked WHERE tenantshift_group = tenantshift_number
                OFFSET 0) g, LATERAL (
                SELECT {scope.alias}.ctid {scope.lookup} AND {" AND ".join(conditions)}
                    AND CASE WHEN {scope.is_in_scope} THEN true END
                {_build_order(keys[count - 1 :])} OFFSET 0) found)"""


def build_predicate_query(scope: IndexScope, keys: list[IndexKey]) -> str:
    """Compare the rows of a partial index with those that satisfy its predicate."""
    ctid, order = f"{scope.alias}.ctid", _build_order(keys)
    return f"""
        SELECT '{LOOKUP}' WHERE EXISTS (SELECT {scope.scan})
        UNION ALL SELECT '{MISMATCH}' WHERE EXISTS (
            SELECT {ctid} {scope.scan} EXCEPT (SELECT {ctid} {scope.lookup} {order} OFFSET 0))
        UNION ALL SELECT '{MISMATCH}' FROM (
            SELECT {scope.build_violation(scope.predicate)} {scope.lookup} {order} OFFSET 0
        ) entries(is_wrong) WHERE is_wrong"""


def build_stop_word_query(scope: IndexScope, key: IndexKey, stop_words: list[str]) -> str:
    """Find a row that was indexed with a stop word, and so with another configuration."""
    match = f"{key.expression} {TEXT_SEARCH_OPERATOR} '{' | '.join(stop_words)}'::tsquery"
    return f"SELECT '{MISMATCH}' {scope.lookup} AND {match} AND {scope.build_violation(match)}"
