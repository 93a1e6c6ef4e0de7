"""Reports the members of a server's own etcd that do not serve. The others hide their failure."""

from collections.abc import Mapping

from tenantshift.catalog.etcd.rules import GetEtcdMemberStatus, MemberState
from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network
from tenantshift.protocol.problems import Problem

PROBE_TIMEOUT_SECONDS = 2.0


class PatroniEtcdMonitor:
    """`addresses` has the RPC address of each member's supervisor, by its name."""

    def __init__(
        self, network: Network, addresses: Mapping[str, str], problems: ProblemBoard
    ) -> None:
        self._network = network
        self._addresses = addresses
        self._problems = problems
        self._failed_names: set[str | None] = set()

    async def monitor_members(self) -> None:
        """Report a member after two failed probes in a row, so that an election is no problem."""
        problems = list(filter(None, await gather_all(map(self._probe_member, self._addresses))))
        repeated = [problem for problem in problems if problem.subject in self._failed_names]
        self._failed_names = {problem.subject for problem in problems}
        self._problems.set_problems("patroni_etcd", repeated)

    async def _probe_member(self, name: str) -> Problem | None:
        address = self._addresses[name]
        try:
            status = await self._network.call(address, GetEtcdMemberStatus(), PROBE_TIMEOUT_SECONDS)
        except TenantshiftError as error:
            cause = str(error)
        else:
            if status.state is MemberState.SERVING:
                return None
            cause = f"state={status.state}"
        return Problem(
            kind="server_etcd_member_unavailable",
            message=f"{name} does not serve, and Patroni needs two members for a failover: {cause}",
            next_step="run `tenantshift up` on its host, and read its log if that fails",
            subject=name,
        )
