"""Lets a server survive the failure of a member while its control plane is unreachable.

A restarted member relies on the catalog's configuration, so nobody may change that configuration
unseen. The primary therefore first has every member store a revocation of the catalog's trust.
They are then autonomous: they change `in_sync` and elect primaries among themselves, under the
rules for an old catalog. The primary withdraws autonomy before it confirms `in_sync` again.

That takes all members, so it is too late if one fails together with the control plane. A server
that shares a host with its control plane is therefore always autonomous. See
journal/design/autonomy.md.
"""

from collections.abc import Sequence
from enum import Enum, auto

import structlog

from tenantshift.protocol.membership import ReplicaConfiguration
from tenantshift.replication import rules
from tenantshift.replication.group import ReplicaGroup
from tenantshift.replication.local_log import LocalLog
from tenantshift.replication.messages import AutonomyNotice
from tenantshift.replication.standby_link import StandbyLink

logger = structlog.get_logger()


class AutonomyStage(Enum):
    WITHDRAWN = auto()
    ANNOUNCED = auto()  # Some member has not stored the revocation yet.
    GRANTED = auto()


class Autonomy:
    """The primary's side, for one generation."""

    def __init__(self, group: ReplicaGroup, log: LocalLog, links: Sequence[StandbyLink]) -> None:
        self.stage = AutonomyStage.GRANTED if group.is_autonomous else AutonomyStage.WITHDRAWN
        self.has_unreported_change = group.is_autonomous  # of the primary or of `in_sync`
        self._group = group
        self._log = log
        self._links = links
        self._sequence = 0

    def build_notice(self) -> AutonomyNotice:
        group = self._group
        granted = group.configuration if self.stage is AutonomyStage.GRANTED else None
        return AutonomyNotice(
            self._sequence, group.revoked_order, granted, group.has_accepted_rollback()
        )

    def is_withdrawn_from(self, link: StandbyLink) -> bool:
        is_informed = link.confirmed_notice_sequence == self._sequence
        return is_informed and self.stage is AutonomyStage.WITHDRAWN

    def is_needed(self) -> bool:
        """The catalog still confirms each change, so that a restart needs no absent member."""
        group = self._group
        is_full = len(group.configuration.in_sync) == len(group.members) > 2
        is_precaution = group.is_always_autonomous and is_full and not self.has_unreported_change
        return is_precaution or not group.is_control_plane_reachable()

    def can_announce(self) -> bool:
        """A revocation that some member cannot store would only slow the next restart."""
        is_useful = len(self._links) >= 2 and self.is_needed()
        is_healthy = is_useful and all(link.is_healthy() for link in self._links)
        return is_healthy and self.stage is AutonomyStage.WITHDRAWN

    def announce_revocation(self, configuration: ReplicaConfiguration) -> None:
        self._group.observe_revocation(configuration.order)
        self._set_stage(AutonomyStage.ANNOUNCED)

    def update_stage(self) -> bool:
        """Grant or withdraw autonomy if that is due, and return whether the stage changed."""
        previous = self.stage
        if previous is not AutonomyStage.WITHDRAWN and not self.is_needed():
            self._set_stage(AutonomyStage.WITHDRAWN)
        elif previous is AutonomyStage.ANNOUNCED:
            stored_orders = [link.state.revoked_order for link in self._links if link.state]
            stored_orders.append(self._log.get_durable_revocation())
            if rules.can_grant_autonomy(stored_orders, self._group.revoked_order):
                self._set_stage(AutonomyStage.GRANTED)
        return self.stage is not previous

    def _set_stage(self, stage: AutonomyStage) -> None:
        logger.info("autonomy_changed", stage=stage.name)
        self.stage, self._sequence = stage, self._sequence + 1
        self._group.is_autonomous = stage is AutonomyStage.GRANTED
        for link in self._links:
            link.confirmation_wakeup.notify()
