"""The primary's side of changes to the in-sync set."""

from collections.abc import Callable, Sequence

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.membership import ProposeInSync, ReplicaConfiguration
from tenantshift.replication import rules
from tenantshift.replication.autonomy import Autonomy, AutonomyStage
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.standby_link import StandbyLink
from tenantshift.replication.states import FileState

logger = structlog.get_logger()


class InSyncTracker:
    """Decides which standbys a commit waits for, and keeps the catalog in step.

    A standby joins in two steps. First commits start to wait for it. It is proposed once it has
    applied all that was appended before, and holds the files that those records refer to.

    After a catalog restart, a proposal also confirms the configuration, even an unchanged one.
    """

    def __init__(
        self,
        group: ReplicaGroup,
        log: LocalLog,
        links: Sequence[StandbyLink],
        on_change: Callable[[], None],
        step_down: Callable[[], None],
    ) -> None:
        self._group = group
        self._log = log
        self._links = links
        self._on_change = on_change
        self._step_down = step_down
        self._configuration = group.configuration
        self._proposals: list[tuple[str, ...]] = []  # sent for the version of `_configuration`
        self._join_indexes: dict[str, int] = {}
        self._is_serving = False
        self._wakeup = Wakeup()
        self.required_links = self._select_required_links()
        self.autonomy = Autonomy(group, log, links)

    def observe_serving(self) -> None:
        """The generation record has committed, so every member of `in_sync` has the log."""
        self._is_serving = True
        self._wakeup.notify()

    def review_links(self, last_queued_index: int) -> None:
        """React to the standbys' health. Call it after each tick."""
        for link in self._links:
            if link.get_failures():
                self._join_indexes.pop(link.name, None)
            elif link not in self.required_links and link.is_healthy():
                self._join_indexes.setdefault(link.name, last_queued_index)
        self._update_required_links()
        self.review_autonomy()
        if self._choose_in_sync() is not None:
            self._wakeup.notify()

    def review_autonomy(self) -> None:
        if self.autonomy.update_stage() or self.autonomy.can_announce():
            self._wakeup.notify()

    def is_blocked(self) -> bool:
        return any(link.is_blocking() for link in self.required_links)

    async def run(self) -> None:
        while True:
            await self._wakeup.wait()
            if self.autonomy.can_announce():
                self._configuration = rules.build_revocation(self._get_newest_configuration())
                self._group.observe_configuration(self._configuration)
                self.autonomy.announce_revocation(self._configuration)
            if (in_sync := self._choose_in_sync()) is None:
                continue
            if self.autonomy.stage is AutonomyStage.GRANTED:
                self._change_in_sync(in_sync)
            else:
                await self._propose_in_sync(in_sync)

    def _get_newest_configuration(self) -> ReplicaConfiguration:
        """Return the primary's configuration, with the highest version that it has seen."""
        version = max(self._configuration.version, self._group.configuration.version)
        return replace(self._configuration, version=version)

    def _change_in_sync(self, in_sync: tuple[str, ...]) -> None:
        """Change the configuration without the catalog, which takes it over later."""
        current = self._get_newest_configuration()
        changed = rules.apply_in_sync_proposal(current, current, in_sync, None)
        self._group.observe_configuration(changed)
        self._proposals.append(in_sync)
        self.autonomy.has_unreported_change = True
        self._adopt_configuration(changed)

    def _choose_in_sync(self) -> tuple[str, ...] | None:
        """Return the set to propose, or None if no proposal is needed or possible."""
        names = [
            self._group.own.name,
            *(link.name for link in self._links if self._is_in_sync(link)),
        ]
        in_sync = tuple(name for name in self._group.members if name in names)
        if not self._links or len(in_sync) < rules.count_majority(len(self._group.members)):
            return None
        is_settled = (
            in_sync == self._configuration.in_sync
            and self._configuration == self._group.configuration
            and not self._proposals
        )
        return None if is_settled and not self._can_confirm(in_sync) else in_sync

    def _can_confirm(self, in_sync: tuple[str, ...]) -> bool:
        """Return whether a proposal of `in_sync` should make a restarted catalog trust it."""
        group = self._group
        return (
            self._is_serving
            and group.may_be_stale(self._configuration)
            and all(
                link.confirmed_boot_id == group.catalog_boot_id
                and self.autonomy.is_withdrawn_from(link)
                for link in self._links
                if link.name in in_sync
            )
        )

    def _is_in_sync(self, link: StandbyLink) -> bool:
        if link.name not in self._join_indexes:
            return link in self.required_links and not link.get_failures()
        state, join_index = link.state, self._join_indexes[link.name]
        if state is None:
            return False
        if self.is_blocked():  # Nothing more is applied until this standby replaces a failed one.
            has_files = state.file_state is not FileState.INCOMPLETE
            return has_files and link.acknowledged_index == self._log.end.index
        return state.is_complete and state.applied.index >= join_index

    async def _propose_in_sync(self, in_sync: tuple[str, ...]) -> None:
        group = self._group
        request = ProposeInSync(
            server=group.server,
            incarnation=group.incarnation,
            expected=self._configuration,
            in_sync=in_sync,
            confirmed_boot_id=group.catalog_boot_id if self._can_confirm(in_sync) else None,
        )
        if in_sync not in self._proposals:
            failures = {link.name: [f.name for f in link.get_failures()] for link in self._links}
            logger.info("proposing_in_sync", in_sync=in_sync, failures=failures)
            self._proposals.append(in_sync)
            self._update_required_links()
        try:
            reach_failpoint("replication.before_in_sync_change")
            assignment = (await group.call_orchestrator(request)).assignment
            reach_failpoint("replication.after_in_sync_change")
        except TenantshiftError as error:
            logger.warning("in_sync_proposal_failed", in_sync=in_sync, error=str(error))
        else:
            if assignment.incarnation == group.incarnation:
                self.autonomy.has_unreported_change = False
                self._adopt_configuration(assignment.configuration)

    def _adopt_configuration(self, configuration: ReplicaConfiguration) -> None:
        """Take the catalog's reply to the latest proposal, which voids all proposals.

        A configuration from any other message may be of a catalog boot that has since been lost.
        """
        previous = self._configuration
        if not rules.can_adopt(configuration, previous, self._proposals):
            self._step_down()
            return
        if configuration.in_sync != previous.in_sync:
            logger.info("in_sync_changed", in_sync=configuration.in_sync)
        self._configuration = configuration
        self._proposals.clear()
        for name in configuration.in_sync:
            self._join_indexes.pop(name, None)
        for link in self._links:
            link.observe_configuration_change()
        self._update_required_links()

    def _select_required_links(self) -> list[StandbyLink]:
        required = rules.get_required_members(
            self._configuration.in_sync, self._proposals, self._join_indexes
        )
        return [link for link in self._links if link.name in required]

    def _update_required_links(self) -> None:
        self.required_links = self._select_required_links()
        self._on_change()
