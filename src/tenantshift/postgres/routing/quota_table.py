"""Divides a primary's connection budget among gateway processes. This module does no I/O.

A process's `charge` is never below the backends that it has or may still open, and the charges
never exceed the budget in sum. See journal/design/gateway-connection-budget.md.
"""

import math
from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import BackendUsage, GatewayAddress, RenewQuota

QUOTA_SECONDS = 5.0
"""A gateway without a renewal for this long opens backends only within its reserve."""
EXPIRY_MARGIN_SECONDS = 1.0
"""Covers the logins that a gateway has begun just before its quota expired."""
MIN_QUOTA = 2
"""Lets a gateway follow a cutover to a server whose other gateways could use every connection."""


class QuotaRecord(Struct):
    gateway: GatewayAddress
    process_id: int
    sequence: int = 0
    charge: int = 0
    reserved_count: int = 0
    """The part of `charge` that never expires, so that logins continue while no agent answers."""
    renewed_at: float = 0.0
    has_ended: bool = False
    """Whether the process is known to open no more backends."""
    usage: BackendUsage = BackendUsage()

    def is_expired(self, now: float) -> bool:
        return self.has_ended or now > self.renewed_at + QUOTA_SECONDS + EXPIRY_MARGIN_SECONDS


def divide_fairly(total: int, demands: Sequence[int]) -> list[int]:
    """Return the max-min fair shares of `total`. None exceeds its demand."""
    shares = [0] * len(demands)
    for rank, index in enumerate(sorted(range(len(demands)), key=demands.__getitem__)):
        shares[index] = min(demands[index], total // (len(demands) - rank))
        total -= shares[index]
    return shares


def compute_shares(total: int, usages: Sequence[BackendUsage]) -> list[int]:
    """Serve the busy backends and queues first, and then the idle backends.

    Each process also gets a part of the rest. One more part stays free for a new process.
    """
    shares = divide_fairly(total, [max(usage.demand, MIN_QUOTA) for usage in usages])
    idle_counts = [max(u.backend_count - s, 0) for u, s in zip(usages, shares, strict=True)]
    shares = list(
        map(sum, zip(shares, divide_fairly(total - sum(shares), idle_counts), strict=True))
    )
    headroom = math.ceil((total - sum(shares)) / (len(usages) + 1))
    extras = divide_fairly(total - sum(shares), [headroom] * len(usages))
    return list(map(sum, zip(shares, extras, strict=True)))


class QuotaTable:
    """`records` are an earlier agent's, whose grants may be valid for `QUOTA_SECONDS` more."""

    def __init__(self, budget: int, records: Iterable[QuotaRecord], now: float) -> None:
        self.budget = budget
        self.records = {(item.gateway, item.process_id): item for item in records}
        for record in self.records.values():
            record.renewed_at = now

    def renew_quota(self, request: RenewQuota, now: float) -> tuple[int, int]:
        """Return the process's new quota and reserve."""
        key = request.gateway, request.process_id
        record = self.records.setdefault(key, QuotaRecord(*key))
        if request.sequence <= record.sequence:
            raise UnavailableError(f"sequence={request.sequence} is not after {record.sequence}")
        record.sequence, record.usage = request.sequence, request.usage
        record.renewed_at, record.has_ended = now, False
        records = self.records.values()
        current = [item for item in records if not item.is_expired(now)]
        total = self.budget - sum(item.charge for item in records if item.is_expired(now))
        shares = compute_shares(max(total, 0), [item.usage for item in current])
        free_count = self.budget - sum(item.charge for item in records if item is not record)
        count = max(min(shares[current.index(record)], free_count), 0)
        reserved_count = min(count, self.budget // (len(records) + 1))
        # The reply can be lost, so a decrease counts only once the next request confirms it.
        record.charge = max(count, request.held_count)
        record.reserved_count = max(reserved_count, request.reserved_count)
        return count, reserved_count

    def end_processes(self, records: Collection[QuotaRecord]) -> None:
        for record in records:
            record.has_ended, record.reserved_count = True, 0

    def limit_charge(self, record: QuotaRecord, max_backend_count: int) -> None:
        """Apply an upper bound on the backends of an expired `record`."""
        record.charge = max(record.reserved_count, min(record.charge, max_backend_count))
        if not record.charge:
            del self.records[record.gateway, record.process_id]
