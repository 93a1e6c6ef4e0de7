"""What a member knows about its server, and how it reaches the other members."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from tenantshift.protocol.errors import StaleIncarnationError, UnavailableError, UnreachableError
from tenantshift.protocol.membership import (
    EMPTY_ORDER,
    AssignmentReply,
    ConfigurationOrder,
    ForcedStart,
    ReplicaConfiguration,
)
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.replication import rules
from tenantshift.replication.interfaces import Peer
from tenantshift.replication.messages import Envelope


@dataclass(kw_only=True)
class ReplicaGroup:
    """The members of one incarnation of a server, as seen by `own`."""

    own: Peer
    server: str
    incarnation: int
    members: tuple[str, ...]
    configuration: ReplicaConfiguration  # the newest that this member has seen
    network: Network
    call_orchestrator: Callable[[Request[AssignmentReply]], Awaitable[AssignmentReply]]
    is_control_plane_reachable: Callable[[], bool]
    on_configuration: Callable[[], None]
    on_revocation: Callable[[], None]
    addresses: dict[str, str] = field(default_factory=dict)
    catalog_boot_id: str | None = None  # from the last reply of an orchestrator
    revoked_order: ConfigurationOrder = EMPTY_ORDER  # The catalog's earlier confirmations are void.
    is_autonomous: bool = False  # This member may take part in an election without the catalog.
    is_always_autonomous: bool = False  # As a primary, it keeps the members so without an outage.
    has_accepted_rollback: Callable[[], bool] = lambda: False  # Only the catalog may then promote.
    follows_accepted_rollback: bool = False  # `has_accepted_rollback` of a standby's last primary
    get_initialization_id: Callable[[], str | None] = lambda: None
    """An empty catalog can initialize an incarnation again, whose log reuses the positions."""
    foreign_members: set[str] = field(default_factory=set)  # They have another initialization.
    get_forced_starts: Callable[[], tuple[ForcedStart, ...]] = tuple  # only the stored ones
    on_forced_starts: Callable[[Sequence[ForcedStart]], None] = lambda starts: None

    def get_peer_names(self) -> list[str]:
        return [name for name in self.members if name != self.own.name]

    def may_be_stale(self, configuration: ReplicaConfiguration | None = None) -> bool:
        configuration = self.apply_revocation(configuration or self.configuration)
        return rules.may_be_stale(configuration, self.catalog_boot_id)

    def apply_revocation(self, configuration: ReplicaConfiguration) -> ReplicaConfiguration:
        return rules.apply_revocation(configuration, self.revoked_order)

    def observe_revocation(self, order: ConfigurationOrder) -> None:
        if order > self.revoked_order:
            self.revoked_order = order
            self.on_revocation()

    def observe_configuration(self, configuration: ReplicaConfiguration) -> None:
        """Two catalog boots can use one version. Then the catalog's latest reply wins."""
        if configuration != self.configuration and configuration.order >= self.configuration.order:
            self.configuration = configuration
            self.on_configuration()

    def build_envelope(self, recipient: str) -> Envelope:
        initialization_id, starts = self.get_initialization_id(), self.get_forced_starts()
        return Envelope(self.own, recipient, self.incarnation, initialization_id, starts)

    def accept_envelope(self, envelope: Envelope) -> None:
        """Refuse a request that is meant for another member, and learn the sender's address."""
        if envelope.recipient != self.own.name or envelope.incarnation != self.incarnation:
            raise StaleIncarnationError(
                f"this is member={self.own.name} in incarnation={self.incarnation}, not "
                f"member={envelope.recipient} in incarnation={envelope.incarnation}"
            )
        own_id, sender_id = self.get_initialization_id(), envelope.initialization_id
        if own_id is not None and sender_id not in (None, own_id):
            self.foreign_members.add(envelope.sender.name)
            raise StaleIncarnationError(
                f"member={self.own.name} has initialization_id={own_id!r}, not {sender_id!r}"
            )
        self.foreign_members.discard(envelope.sender.name)
        self.addresses[envelope.sender.name] = envelope.sender.rpc_address
        if envelope.forced_starts != (stored := self.get_forced_starts()):
            self._check_forced_starts(envelope, stored)

    def _check_forced_starts(self, envelope: Envelope, stored: tuple[ForcedStart, ...]) -> None:
        """A member that a forced start left out must set its later entries aside first."""
        if unknown := [start for start in envelope.forced_starts if start not in stored]:
            self.on_forced_starts(unknown)
            raise UnavailableError(f"member={self.own.name} has not stored a forced start yet")
        sender = envelope.sender.name
        if any(s.member == sender and s not in envelope.forced_starts for s in stored):
            raise UnavailableError(f"member={sender} has not stored a forced start yet")

    def call_member(
        self, name: str, request: Request[ReplyT], timeout_seconds: float
    ) -> asyncio.Future[ReplyT]:
        if name not in self.addresses:
            raise UnreachableError(f"member {name} has not registered")
        return self.network.call(self.addresses[name], request, timeout_seconds)
