"""Checks file, tenant and move limits, from the disks and from the servers' reports.

Usage may stay above a limit that was just lowered, so each check uses the highest value that the
limit had during the recording.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.history import History

_USAGE_FIELDS = {
    "file_budget": "file_count",
    "max_tenants": "tenant_count",
    "max_inbound_moves": "inbound_move_count",
    "max_outbound_moves": "outbound_move_count",
}

_Usage = tuple[str, str, int, str]
"""Server name, limit name, amount in use, and how it was observed."""


def check_limits(history: History) -> Iterator[Violation]:
    limits: dict[tuple[str, str], int] = {}
    usages = list(_measure_concurrent_moves(history))
    reports = group_by((sample.report for sample in history.server_samples), lambda item: item.name)
    for server, (limit_name, usage_name) in itertools.product(reports, _USAGE_FIELDS.items()):
        limits[server, limit_name] = max(getattr(item, limit_name) for item in reports[server])
        amount = max(getattr(item, usage_name) for item in reports[server])
        usages.append((server, limit_name, amount, "reported"))
    usages += [
        (sample.server, "file_budget", sample.inode_count, f"on the disk of {sample.member}")
        for sample in history.disk_samples
    ]
    for server, limit_name, amount, observation in usages:
        limit = limits.get((server, limit_name))
        if limit is not None and amount > limit:
            message = f"{server=} exceeded {limit_name}={limit}: {amount} {observation}"
            yield Violation(Promise.LIMITS, message)


def _measure_concurrent_moves(history: History) -> Iterator[_Usage]:
    """Yields lower bounds that do not depend on the orchestrator's accounting.

    A move that reaches its cutover holds both slots at least from the time at which the new copy is
    on the target's disk until the last request that an older copy answers.
    """
    answered = (operation for operation in history.operations if operation.server is not None)
    answers_by_copy = group_by(answered, lambda item: (item.tenant, item.epoch))
    last_answers = group_by(
        (max(answers, key=lambda item: item.sent_at) for answers in answers_by_copy.values()),
        lambda item: item.tenant,
    )
    sources = {(move.tenant, move.epoch): move.source for move in history.moves}
    events: defaultdict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
    for sample in history.copy_samples:
        copy = (sample.tenant, sample.epoch)
        if copy not in answers_by_copy or copy not in sources:
            continue
        older_answers = [item for item in last_answers[sample.tenant] if item.epoch < sample.epoch]
        copying_until = max((item.sent_at for item in older_answers), default=sample.observed_at)
        if copying_until > sample.observed_at:
            interval_events = [(sample.observed_at, 1), (copying_until, -1)]
            events[sample.server, "max_inbound_moves"] += interval_events
            events[sources[copy], "max_outbound_moves"] += interval_events
    for (server, limit_name), changes in events.items():
        peak_count = max(itertools.accumulate(change for _, change in sorted(changes)))
        yield server, limit_name, peak_count, "copies in progress on disk"
