"""Notices an etcd member that does not serve, while the others hide its failure."""

import asyncio
from collections.abc import Sequence

from tenantshift.catalog.etcd.boot_id import has_boot_id
from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.concurrency.tasks import gather_all
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.problems import Problem

PROBE_INTERVAL_SECONDS = 3.0


class EtcdMemberMonitor:
    def __init__(self, clients: Sequence[EtcdClient]) -> None:
        self._clients = clients
        self._problems: list[Problem] = []

    async def list_problems(self) -> list[Problem]:
        return self._problems

    async def run(self) -> None:
        """Report a member after two failed probes in a row, so that an election is no problem."""
        previous: list[str | None] = [None] * len(self._clients)
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            errors = await gather_all(map(_probe_member, self._clients))
            self._problems = [
                Problem(
                    kind="catalog_member_unavailable",
                    message=f"a catalog member does not serve: {error}",
                    next_step="run `tenantshift up` on its host, and read its log if that fails",
                )
                for error, previous_error in zip(errors, previous, strict=True)
                if error and previous_error
            ]
            previous = errors


async def _probe_member(client: EtcdClient) -> str | None:
    try:
        await has_boot_id(client)
    except TenantshiftError as error:
        return str(error)
    return None
