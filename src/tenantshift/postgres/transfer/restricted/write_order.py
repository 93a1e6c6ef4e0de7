"""Orders a round's writes if a check, an index or a generated column reads another table.

Such a function sees the tables as they were when its statement began.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tenantshift.postgres.schema.code_graph import CodeGraph
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.restricted.pending_rows import PendingRows


class OrderedWrites(NamedTuple):
    groups: list[list[PendingRows]]  # Each needs its own statement.
    reindexed_names: list[str]
    """The tables of the first group whose functions may have seen outdated rows."""


class WriteOrder:
    def __init__(self, session: SqlSession) -> None:
        self._session = session
        self._graph: CodeGraph | None = None

    async def _list_read_tables(
        self, reader: PendingRows, changes: Sequence[PendingRows]
    ) -> list[PendingRows]:
        if not (starts := reader.facts.code_nodes):
            return []
        graph = self._graph = self._graph or await CodeGraph.read(self._session)
        if any(body.is_dynamic for body in graph.list_bodies(starts).values()):
            return list(changes)
        nodes = graph.list_reachable_nodes(starts, lambda _: True)
        oids = {oid for catalog, oid in nodes if catalog == "pg_class"}
        return [pending for pending in changes if pending.facts.oids & oids]

    async def order_writes(self, changes: Sequence[PendingRows]) -> OrderedWrites:
        """The tables that are read come first, with those that their foreign keys refer to."""
        reads = {pending: await self._list_read_tables(pending, changes) for pending in changes}
        first, remaining = set[PendingRows](), [item for items in reads.values() for item in items]
        while remaining:
            first.add(pending := remaining.pop())
            oids = pending.facts.referenced_oids
            remaining += (item for item in changes if item.facts.oids & oids and item not in first)
        groups = ([p for p in changes if (p in first) == is_first] for is_first in (True, False))
        names = [pending.table.name for pending in changes if pending in first and reads[pending]]
        return OrderedWrites(list(filter(None, groups)), names)
