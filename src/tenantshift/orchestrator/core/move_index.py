"""Separates running moves from staged ones, which can be thousands for each server."""

from collections.abc import Mapping

from tenantshift.catalog.keys import OPEN_MOVES
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import MoveRecord


class StagedMoves:
    """The moves with `MoveRecord.is_idle`. Each result is by move ID, and valid until an await."""

    def __init__(self) -> None:
        self._groups: dict[tuple[str, str | None], dict[str, MoveRecord]] = {}

    def get_by_source(self, server: str) -> Mapping[str, MoveRecord]:
        return self._groups.get(("source", server), {})

    def get_by_target(self, server: str) -> Mapping[str, MoveRecord]:
        return self._groups.get(("target", server), {})

    def get_by_operation(self, operation_id: str | None) -> Mapping[str, MoveRecord]:
        return self._groups.get(("operation", operation_id), {})

    def get_blocked(self) -> Mapping[str, MoveRecord]:
        """Return the moves that were staged because of a blocker, and resume by themselves."""
        return self._groups.get(("blocked", None), {})

    def add_move(self, move: MoveRecord) -> None:
        for key in _list_group_keys(move):
            self._groups.setdefault(key, {})[move.id] = move

    def remove_move(self, move: MoveRecord) -> None:
        for key in _list_group_keys(move):
            del self._groups[key][move.id]
            if not self._groups[key]:
                del self._groups[key]


def _list_group_keys(move: MoveRecord) -> list[tuple[str, str | None]]:
    keys = [("source", move.source), ("target", move.target), ("operation", move.operation_id)]
    return keys if move.is_stage_only else [*keys, ("blocked", None)]


class MoveIndex:
    """Each open move is in either `running` or `staged`."""

    def __init__(self, mirror: Mirror) -> None:
        self.running: dict[str, MoveRecord] = {}
        self.staged = StagedMoves()
        for move in mirror.get_records(OPEN_MOVES).values():
            self._observe_move(move.id, None, move)
        mirror.subscribe(OPEN_MOVES, self._observe_move)

    def _observe_move(
        self, move_id: str, previous: MoveRecord | None, current: MoveRecord | None
    ) -> None:
        if previous and previous.is_idle:
            self.staged.remove_move(previous)
        if current and not current.is_idle:
            self.running[move_id] = current
            return
        self.running.pop(move_id, None)
        if current:
            self.staged.add_move(current)
