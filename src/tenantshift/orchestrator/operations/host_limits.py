"""Limits the moves of the servers whose leading agents share a host.

An agent copies its server's rows itself. Too many moves for the host's cores time each other out,
so that none finishes. See journal/design/host-limit.md.
"""

from collections import Counter

from tenantshift.catalog.keys import SERVERS
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.types import MovePhase

MOVES_PER_CORE = 4
MIN_DEFAULT_MOVE_COUNT = 16


class HostLimits:
    """Copies and cutovers count against a copy, but only cutovers against a cutover.

    Otherwise queued copies would take each free slot, and no staged tenant would leave its source.
    """

    def __init__(self, core: OrchestratorCore) -> None:
        self._fleet = core.fleet
        self._configured_limit = core.settings.max_moves_per_host
        self._hosts: dict[str, str] = {}  # by server
        self._servers: dict[str, set[str]] = {}  # by host
        self._admitting = Counter[tuple[str, str, bool]]()  # by source, target and `is_cutover`
        for name, server in core.fleet.servers.items():
            self._observe_server(name, None, server)
        core.catalog.mirror.subscribe(SERVERS, self._observe_server)

    def find_limit(self, server: str) -> tuple[str, int] | None:
        """Return the host and its limit. By default, a server alone has only its own limits."""
        core_count, host = self._fleet.get_resources(server).core_count, self._hosts.get(server)
        if core_count is None or host is None:
            return None
        if self._configured_limit:
            return host, self._configured_limit
        default_limit = max(MOVES_PER_CORE * core_count, MIN_DEFAULT_MOVE_COUNT)
        return (host, default_limit) if len(self._servers[host]) > 1 else None

    def count_moves(self, host: str, *, is_cutover: bool = False) -> int:
        """Count the moves that work on `host` or are being admitted, or only such cutovers."""
        view = self._fleet
        ids = {i for name in self._servers[host] for i in view.get_capacity(name).workflow_ids}
        moves = filter(None, map(view.running_moves.get, ids))
        count = sum(self._is_working(m) and (m.run_number > 0 or not is_cutover) for m in moves)
        return count + sum(
            admitting_count
            for (source, target, is_resumed), admitting_count in self._admitting.items()
            if (is_resumed or not is_cutover)
            and not self._servers[host].isdisjoint((source, target))
        )

    def explain_wait(self, source: str, target: str, *, is_cutover: bool) -> str | None:
        for host, limit in filter(None, dict.fromkeys(map(self.find_limit, (source, target)))):
            if self.count_moves(host, is_cutover=is_cutover) >= limit:
                return f"max_moves_per_host={limit} on {host}"
        return None

    def count_admission(
        self, source: str, target: str, count: int, *, is_cutover: bool = False
    ) -> None:
        """Add `count` to the moves that are being admitted, which the mirror may not have yet."""
        self._admitting += Counter({(source, target, is_cutover): count})

    def _is_working(self, move: MoveRecord) -> bool:
        """A stalled move counts, because overload stalls moves."""
        is_running = move.phase is MovePhase.COPYING and not move.pause.is_paused
        return is_running and not self._fleet.find_unavailable_server(move)

    def _observe_server(self, name: str, _: object, server: ServerRecord | None) -> None:
        if (host := self._hosts.pop(name, None)) is not None:
            self._servers[host].remove(name)
        if server and (address := server.member_addresses.get(server.configuration.primary or "")):
            host = self._hosts[name] = address.rpartition(":")[0]
            self._servers.setdefault(host, set()).add(name)
