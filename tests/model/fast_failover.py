"""Adds time, the gateways' leases and the standbys' suspicions to the model of promotions.

That model already lets any standby have the leader lock at any time, which covers every timeout of
the detection, including zero. A paused or partitioned instance is one that takes no step while
time passes. Each write renews a lease, and a lease lasts `LEASE_TICKS`.
"""

from enum import Enum, auto
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.postgres.instance import promotion
from tests.model.postgres_promotion import NAMES, PromotionModel, State, starts_with

LEASE_TICKS = 2
STALE_READ = "a gateway has a lease on the superseded primary"


class LeaseRule(Enum):
    PROMOTION_WAITS = auto()
    WAIT_LASTS_A_WHOLE_LEASE = auto()
    NEW_WAL_RESTARTS_THE_WAIT = auto()


class Renewal(NamedTuple):
    primary_index: int
    wal: tuple[int, ...]  # It grants a lease once this is committed.
    remaining_ticks: int


class TimedState(NamedTuple):
    server: State
    idle_ticks: tuple[int, ...]  # since each instance's WAL last changed, up to `LEASE_TICKS`
    renewals: frozenset[Renewal] = frozenset()
    violation: str | None = None


def _get_wal(instance):
    return instance.disk and instance.disk.wal


class FastFailoverModel:
    event_kinds = ("write", "crash", "bad_disk", "supersede", "checkpoint", "power_loss")

    def __init__(self, instance_count, removed_rules=()):
        self._server = PromotionModel(instance_count, checks_recovery=False)
        self._count = instance_count
        self._rules = set(LeaseRule) - set(removed_rules)
        self._find_wrong_successor = cache(self._find_wrong_successor)
        self.generate_steps = cache(self.generate_steps)

    def build_initial_state(self, in_sync):
        return TimedState(self._server.build_initial_state(in_sync), (0,) * self._count)

    def find_violation(self, state):
        violation = state.violation or self._server.find_violation(state.server)
        return violation or self._find_wrong_successor(state.server)

    def _find_wrong_successor(self, server):
        """Patroni would release the lock of a refused one, and ignore that instance for 20 s."""
        statuses = self._server.list_statuses(server)
        for lost_index, lost_name in enumerate(NAMES[: self._count]):
            voters = {
                NAMES[index]: replace(statuses[index], lost_primary_name=lost_name)
                for index, instance in enumerate(server.instances)
                if instance.upstream == lost_index and instance.is_verified
            }
            name = promotion.choose_successor(voters, self._count)
            if name and any(s.wal.position > voters[name].wal.position for s in voters.values()):
                return "the successor is behind another standby"
            if name and len(voters) <= promotion.count_synchronous_standbys(self._count):
                return "the successor could not commit"
        return None

    def generate_steps(self, state):
        renewals = (r._replace(remaining_ticks=r.remaining_ticks - 1) for r in state.renewals)
        later_state = state._replace(
            idle_ticks=tuple(min(ticks + 1, LEASE_TICKS) for ticks in state.idle_ticks),
            renewals=frozenset(item for item in renewals if item.remaining_ticks),
        )
        steps = [("tick", later_state)]
        for label, server in self._server.generate_steps(state.server):
            kind, name = (*label.split(), "A")[:2]
            if kind != "supersede" or self._has_waited(state, NAMES.index(name)):
                steps.append((label, self._apply_step(state, kind, NAMES.index(name), server)))
        return steps

    def _has_waited(self, state, index):
        """A promotion without any running primary, whose label is `promote`, need not wait."""
        min_ticks = LEASE_TICKS - (LeaseRule.WAIT_LASTS_A_WHOLE_LEASE not in self._rules)
        return state.idle_ticks[index] >= min_ticks or LeaseRule.PROMOTION_WAITS not in self._rules

    def _apply_step(self, state, kind, index, server):
        renewals = {r for r in state.renewals if server.instances[r.primary_index].is_primary}
        if kind == "write":
            renewals.add(Renewal(index, server.instances[index].disk.wal, LEASE_TICKS))
        restarts_wait = LeaseRule.NEW_WAL_RESTARTS_THE_WAIT in self._rules
        instances = zip(state.idle_ticks, state.server.instances, server.instances, strict=True)
        idle_ticks = tuple(
            0 if restarts_wait and _get_wal(old) != _get_wal(new) else ticks
            for ticks, old, new in instances
        )
        has_stale_lease = any(
            item.wal[-1] < server.timeline and starts_with(server.committed, item.wal)
            for item in renewals
        )
        violation = STALE_READ if has_stale_lease and kind == "supersede" else None
        return TimedState(server, idle_ticks, frozenset(renewals), violation)
