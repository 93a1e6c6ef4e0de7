"""Bounds the row requests in flight to one server, and refuses the heaviest tenants' excess.

Routers and stand-in primaries each run one per server. See journal/design/overload.md.
"""

import asyncio
import heapq
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.protocol.data import RowRequest, RowResult
from tenantshift.protocol.errors import OverloadedError, UnavailableError
from tenantshift.protocol.types import Redirect

REQUEST_COST_BYTES = 8 << 10
"""A request occupies this plus its value's size in the window and the queue."""
REQUEST_USAGE_BYTES = 512
"""A request adds this plus its value's size to its tenant's usage. With the larger cost, a few
small writes would outweigh large values, although a server that is short of disk hardly notices."""
MIN_WINDOW_BYTES = 32 * REQUEST_COST_BYTES
MAX_QUEUED_BYTES = 64 << 20
TARGET_DELAY_SECONDS = 0.25
"""Bounds the heaviest tenant's expected wait in the queue."""
SLOW_REPLY_SECONDS = 0.5
"""With 0.25 s, a disk whose syncs take 0.1 s would get batches too small for its bandwidth."""
BURST_SECONDS = 0.5
"""Only a queue that has not been empty for this long is held to `TARGET_DELAY_SECONDS`."""
LIGHTEST_TENANT_FACTOR = 4
"""A tenant without recent requests may join a queue this many times as long as the heaviest may."""
QUIET_USAGE_FRACTION = 0.25
"""Of the heaviest tenant's usage. Below it, only a full queue refuses a tenant's small requests."""
MAX_BYPASS_COUNT = 64
"""Such requests may also start beyond the window, which one large request can fill."""

_MAX_WAIT_FRACTION = 0.5  # of a request's timeout; a later start would risk an unknown outcome
_EXPIRY_INTERVAL_SECONDS = 0.05
_REVIEW_INTERVAL_SECONDS = 0.25
_MAX_OVERTAKING_SECONDS = 1.0  # With strict priority, heavier tenants' requests would expire.
_USAGE_HORIZON_SECONDS = 3.0  # the time constant of the exponential decay
_RATE_HORIZON_SECONDS = 1.0
_MAX_TENANT_BACKLOG_SECONDS = 1.0
_MIN_BYTES_PER_SECOND = 5e6  # A large value takes longer without any queue.
_REFUSAL_WEIGHT = 64  # in slow replies; the server has paid for receiving what it refused
_WINDOW_DECREASE_FACTOR = 0.7
_WINDOW_INCREASE_FACTOR = 1.25

RowReply = RowResult | Redirect


class _QueuedRequest(NamedTuple):
    rank: float  # the time of arrival, plus a delay in proportion to its tenant's usage
    cost_bytes: int
    expires_at: float
    admitted: asyncio.Future["RowPermit"]


@dataclass(slots=True, eq=False)
class _TenantAccount:
    usage_bytes: float = 0.0  # of accepted requests, with exponential decay
    finished_bytes: float = 0.0  # with exponential decay
    in_flight_bytes: int = 0
    read_bytes: int = 0  # the expected size of the reply to a request without a value
    queue: deque[_QueuedRequest] = field(default_factory=deque)
    is_scheduled: bool = False


RowPermit = tuple[_TenantAccount, int, float, bool]
"""The account, the cost, the time of the start, and whether the request bypassed the window."""


def _has_backlog(account: _TenantAccount) -> bool:
    """A tenant may be served slower than its server's queue, as it is on a few connections."""
    if not account.queue:
        return False
    pending_bytes = account.in_flight_bytes + len(account.queue) * account.queue[0].cost_bytes
    bytes_per_second = account.finished_bytes / _RATE_HORIZON_SECONDS
    return pending_bytes > bytes_per_second * _MAX_TENANT_BACKLOG_SECONDS


class RowAdmission:
    """A request starts if its tenant has less in flight than the window has free.

    So tenants that are frozen or stalled always leave a part of the window to the others. Other
    requests wait, and those of tenants with less recent usage start first. The window shrinks
    while most replies are slow, or some are `OverloadedError`. A refused request has not started.
    """

    def __init__(
        self,
        server: str,
        max_window_bytes: int,
        target_delay_seconds: float = TARGET_DELAY_SECONDS,
        slow_reply_seconds: float = SLOW_REPLY_SECONDS,
    ) -> None:
        self._target_delay_seconds = target_delay_seconds
        self.window_bytes = self._max_window_bytes = max_window_bytes
        self.in_flight_bytes = self.queued_bytes = 0
        self._slow_reply_seconds = slow_reply_seconds
        self._server = server
        self._loop = asyncio.get_running_loop()
        self._get_time = self._loop.time
        self._accounts: defaultdict[str, _TenantAccount] = defaultdict(_TenantAccount)
        self._schedule: list[tuple[float, int, _TenantAccount]] = []  # a heap
        self._sequence = itertools.count()
        self._max_usage_bytes = self._finished_bytes = 0.0  # with exponential decay
        self._queued_since = self._reviewed_at = self._get_time()
        self._decreased_at = -math.inf
        self._slow_reply_balance = self._bypass_count = 0  # slow minus fast replies
        self._is_expiry_scheduled = False

    async def run_request(
        self,
        request: RowRequest,
        execute: Callable[[RowRequest], Awaitable[RowReply]],
        permit: RowPermit | None = None,
    ) -> RowReply:
        """Call `execute` while holding a permit. A wait is deducted from the timeout."""
        permit = permit or self.try_acquire(request)
        if permit is None:
            deadline = self._get_time() + request.timeout_seconds
            permit = await self._wait_for_permit(request)
            request = replace(request, timeout_seconds=deadline - self._get_time())
        try:
            reply = await execute(request)
        except BaseException as error:
            self.release(permit, error)
            raise
        self.release(permit, reply)
        return reply

    def try_acquire(self, request: RowRequest) -> RowPermit | None:
        """Return a permit if `request` need not wait. The caller must `release` it."""
        if (now := self._get_time()) > self._reviewed_at + _REVIEW_INTERVAL_SECONDS:
            self._review_load(now)
        account = self._accounts[request.tenant]
        value_bytes = len(request.value) or account.read_bytes
        is_bypass = False
        if account.queue or not self._can_start(account):
            if self._bypass_count >= MAX_BYPASS_COUNT or not self._is_quiet(account, value_bytes):
                return None
            is_bypass = True
            self._bypass_count += 1
        return self._issue_permit(account, self._add_usage(account, value_bytes), now, is_bypass)

    def release(self, permit: RowPermit, outcome: RowReply | BaseException) -> None:
        account, cost_bytes, started_at, is_bypass = permit
        account.in_flight_bytes -= cost_bytes
        self.in_flight_bytes -= cost_bytes
        if is_bypass:
            self._bypass_count -= 1
        if type(outcome) is RowResult and outcome.value:
            account.read_bytes = (account.read_bytes + len(outcome.value)) // 2
        is_sample = started_at >= self._decreased_at  # One stall causes one decrease.
        if not isinstance(outcome, UnavailableError):  # An outage says nothing about capacity.
            account.finished_bytes += cost_bytes
            self._finished_bytes += cost_bytes
            due_at = started_at + self._slow_reply_seconds + cost_bytes / _MIN_BYTES_PER_SECOND
            is_slow = self._get_time() > due_at
            self._slow_reply_balance += is_sample if is_slow else -is_sample
        elif isinstance(outcome, OverloadedError):
            self._slow_reply_balance += is_sample * _REFUSAL_WEIGHT
        if self.queued_bytes:
            self._schedule_account(account)
            self._start_queued_requests()

    def check_capacity(self, tenant: str, value_bytes: int) -> None:
        """Raise `OverloadedError` if a request of `tenant` could neither start nor wait."""
        if not self.queued_bytes:
            return
        account = self._accounts.get(tenant) or _TenantAccount()
        if self._is_quiet(account, value_bytes) and self.queued_bytes < MAX_QUEUED_BYTES:
            return
        usage_bytes = account.usage_bytes + REQUEST_USAGE_BYTES + value_bytes
        usage_fraction = usage_bytes / max(self._max_usage_bytes, usage_bytes)
        limit_bytes = MAX_QUEUED_BYTES / 2
        if self._get_time() > self._queued_since + BURST_SECONDS:
            if _has_backlog(account) and usage_fraction > QUIET_USAGE_FRACTION:
                raise self._build_refusal()
            bytes_per_second = self._finished_bytes / _RATE_HORIZON_SECONDS
            limit_bytes = max(self.window_bytes, bytes_per_second * self._target_delay_seconds)
        factor = LIGHTEST_TENANT_FACTOR - (LIGHTEST_TENANT_FACTOR - 1) * usage_fraction
        must_wait = account.queue or not self._can_start(account)
        if must_wait and self.queued_bytes >= min(limit_bytes * factor, MAX_QUEUED_BYTES):
            raise self._build_refusal()

    async def _wait_for_permit(self, request: RowRequest) -> RowPermit:
        self.check_capacity(request.tenant, len(request.value))
        account, now = self._accounts[request.tenant], self._get_time()
        cost_bytes = self._add_usage(account, len(request.value) or account.read_bytes)
        admitted: asyncio.Future[RowPermit] = self._loop.create_future()
        rank = now + _MAX_OVERTAKING_SECONDS * account.usage_bytes / self._max_usage_bytes
        expires_at = now + request.timeout_seconds * _MAX_WAIT_FRACTION
        account.queue.append(_QueuedRequest(rank, cost_bytes, expires_at, admitted))
        if not self.queued_bytes:
            self._queued_since = now
        self.queued_bytes += cost_bytes
        self._schedule_account(account)
        self._schedule_expiry()
        try:
            return await admitted
        except asyncio.CancelledError as error:
            if not (admitted.cancelled() or admitted.exception()):
                self.release(admitted.result(), error)
            raise

    def _can_start(self, account: _TenantAccount) -> bool:
        return account.in_flight_bytes < self.window_bytes - self.in_flight_bytes

    def _is_quiet(self, account: _TenantAccount, value_bytes: int) -> bool:
        usage_bytes = account.usage_bytes + REQUEST_USAGE_BYTES
        is_small = value_bytes <= REQUEST_COST_BYTES
        return is_small and usage_bytes < self._max_usage_bytes * QUIET_USAGE_FRACTION

    def _add_usage(self, account: _TenantAccount, value_bytes: int) -> int:
        """Return the request's cost."""
        account.usage_bytes = usage_bytes = account.usage_bytes + REQUEST_USAGE_BYTES + value_bytes
        if usage_bytes > self._max_usage_bytes:
            self._max_usage_bytes = usage_bytes
        return REQUEST_COST_BYTES + value_bytes

    def _issue_permit(
        self, account: _TenantAccount, cost_bytes: int, now: float, is_bypass: bool
    ) -> RowPermit:
        account.in_flight_bytes += cost_bytes
        self.in_flight_bytes += cost_bytes
        return account, cost_bytes, now, is_bypass

    def _schedule_account(self, account: _TenantAccount) -> None:
        if account.queue and not account.is_scheduled:
            account.is_scheduled = True
            entry = (account.queue[0].rank, next(self._sequence), account)
            heapq.heappush(self._schedule, entry)

    def _start_queued_requests(self) -> None:
        """An account at its limit is scheduled again by its next release, or by the timer."""
        while self._schedule and self.in_flight_bytes < self.window_bytes:
            *_, account = heapq.heappop(self._schedule)
            account.is_scheduled = False
            if account.queue and self._can_start(account):
                queued = account.queue.popleft()
                self.queued_bytes -= queued.cost_bytes
                if not queued.admitted.cancelled():
                    permit = self._issue_permit(account, queued.cost_bytes, self._get_time(), False)
                    queued.admitted.set_result(permit)
                self._schedule_account(account)

    def _schedule_expiry(self) -> None:
        if self.queued_bytes and not self._is_expiry_scheduled:
            self._is_expiry_scheduled = True
            self._loop.call_later(_EXPIRY_INTERVAL_SECONDS, self._expire_requests)

    def _expire_requests(self) -> None:
        self._is_expiry_scheduled, now = False, self._get_time()
        for account in self._accounts.values():
            for _ in range(len(account.queue)):
                queued = account.queue.popleft()
                if queued.expires_at > now:
                    account.queue.append(queued)
                    continue
                self.queued_bytes -= queued.cost_bytes
                if not queued.admitted.cancelled():
                    queued.admitted.set_exception(self._build_refusal())
            self._schedule_account(account)
        self._start_queued_requests()
        self._schedule_expiry()

    def _review_load(self, now: float) -> None:
        """Adapt the window, apply the decay, and remove the accounts of idle tenants."""
        if self._slow_reply_balance > 0:
            self._decreased_at = now
            self._scale_window(_WINDOW_DECREASE_FACTOR)
        elif self._slow_reply_balance < 0:
            self._scale_window(_WINDOW_INCREASE_FACTOR)
        self._slow_reply_balance = 0
        decay = math.exp((self._reviewed_at - now) / _USAGE_HORIZON_SECONDS)
        rate_decay = math.exp((self._reviewed_at - now) / _RATE_HORIZON_SECONDS)
        self._finished_bytes *= rate_decay
        self._reviewed_at = now
        self._max_usage_bytes *= decay
        for tenant, account in list(self._accounts.items()):
            account.usage_bytes *= decay
            account.finished_bytes *= rate_decay
            is_idle = not (account.in_flight_bytes or account.queue)
            if is_idle and account.usage_bytes < REQUEST_USAGE_BYTES * 0.75:
                del self._accounts[tenant]
        self._start_queued_requests()

    def _scale_window(self, factor: float) -> None:
        window_bytes = max(MIN_WINDOW_BYTES, round(self.window_bytes * factor))
        self.window_bytes = min(self._max_window_bytes, window_bytes)

    def _build_refusal(self) -> OverloadedError:
        return OverloadedError(
            f"server {self._server} is overloaded: in_flight_bytes={self.in_flight_bytes}, "
            f"queued_bytes={self.queued_bytes}"
        )
