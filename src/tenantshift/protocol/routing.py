"""Route lookups and the route feed, which any orchestrator of a region serves."""

from typing import Annotated

from msgspec import Meta, Struct, field

from tenantshift.protocol.network import Request
from tenantshift.protocol.types import LogPosition, ServerEndpoint

MAX_LOOKUP_TENANTS = 256
MAX_POLL_WAIT_SECONDS = 30.0


class Route(Struct, frozen=True, array_like=True, gc=False):
    """Where a tenant is. In the feed, `server=None` says that copies up to `epoch` are deleted."""

    tenant: str
    server: str | None
    epoch: int


class RouteSet(Struct, frozen=True):
    routes: list[Route]
    endpoints: list[ServerEndpoint]  # of every server that `routes` names


class LookupReply(RouteSet, frozen=True):
    incomplete_reason: str | None = None  # None: a tenant that `routes` omits does not exist


class FeedCursor(Struct, frozen=True):
    """A catalog revision, valid at every orchestrator until the catalog restarts."""

    boot_id: str
    revision: int


class LookupRoutes(Request[LookupReply], frozen=True):
    """A linearizable read of the catalog.

    With `applied_cursor`, a route may instead be as old as that cursor of the feed. That a tenant
    does not exist is always a linearizable result.
    """

    allows_data_token = True

    tenants: Annotated[list[str], Meta(max_length=MAX_LOOKUP_TENANTS)]
    applied_cursor: FeedCursor | None = None


class ListRoutes(Request[RouteSet], frozen=True):
    """The next page of all routes, by tenant name. An empty page ends the list.

    This is for proxies that need every route of a small region. Take a feed cursor first.
    """

    allows_data_token = True

    after_tenant: str | None = None
    allows_incomplete: bool = False  # Otherwise a catalog that is recovering refuses.


class RouteChanges(RouteSet, frozen=True):
    """The changes up to `cursor`, oldest first. They may be older than a lookup: compare epochs."""

    cursor: FeedCursor
    is_reset: bool = False  # the changes between the request's cursor and this one are unknown
    has_more: bool = False


class PollRoutes(Request[RouteChanges], frozen=True):
    """Wait for changes after `cursor`, and report that `subscriber` has applied all up to it."""

    allows_data_token = True

    subscriber: Annotated[str, Meta(max_length=128)]
    cursor: FeedCursor | None  # None: reply at once, with a reset to the current position
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_POLL_WAIT_SECONDS)]
    refresh_interval_seconds: float = 0.0  # how long the subscriber may take to poll again
    omits_new_tenants: bool = False  # for a cache, in which a first epoch can replace no route
    positions: dict[str, tuple[int, LogPosition]] = field(default_factory=dict)
    """By server, the latest `RowResult.position` that no orchestrator has received yet."""


class Unsubscribe(Request[None], frozen=True):
    """The subscriber has closed, so the end of its polls is not a failure."""

    allows_data_token = True

    subscriber: str


class SubscriberStatus(Struct, frozen=True):
    name: str
    cursor: FeedCursor | None
    overdue_seconds: float  # since its next poll was due; negative before then
    poll_interval_seconds: float


class SubscriberList(Struct, frozen=True):
    subscribers: list[SubscriberStatus] = []
    observed_seconds: float = 0.0  # The receiver has forgotten any earlier poll.


class ListSubscribers(Request[SubscriberList], frozen=True):
    """Between orchestrators: the subscribers that have polled the receiver."""
