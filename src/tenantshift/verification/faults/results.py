"""What one fault cost, and the promises about that cost."""

import bisect
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import msgspec

from tenantshift.verification.checks.termination import (
    MAX_SINGLE_FAULT_OUTAGE_SECONDS,
    list_outages,
)
from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.faults.injector import Fault, FaultRole
from tenantshift.verification.history import Operation, Origin

MAX_RESPONSE_SECONDS = 4.5
"""The router's bound."""
RESPONSE_TOLERANCE_SECONDS = 0.25
"""For the transfer of a request and its response, and the scheduling of both processes."""

_ServersByName = Mapping[str, Mapping[str, Any]]


class FaultResult(msgspec.Struct):
    """`unrelated_failovers` names servers, other than that of `process`, that had a failover.

    `affects_app_server` includes the overlapping faults.
    """

    fault: Fault
    role: FaultRole
    process: str
    recovered_at: float
    unrelated_failovers: list[str]
    longest_write_outage_seconds: float = 0.0
    longest_pooled_outage_seconds: float = 0.0
    affects_app_server: bool = False
    slowest_request: Operation | None = None

    @property
    def longest_response_seconds(self) -> float:
        request = self.slowest_request
        return request.completed_at - request.sent_at if request else 0.0


def assign_outages(results: list[FaultResult], operations: list[Operation]) -> None:
    """Attributes each outage to the first fault that had not been repaired at its start."""
    recovery_times = [result.recovered_at for result in results]

    def measure_by_fault(outages: Iterable[tuple[float, Operation]]) -> list[float]:
        longest_seconds = [0.0] * (len(results) + 1)
        for seconds, write in outages:
            index = bisect.bisect(recovery_times, write.due_at)
            longest_seconds[index] = max(longest_seconds[index], seconds)
        return longest_seconds

    data_api_seconds = measure_by_fault(list_outages(operations))
    pooled_seconds = measure_by_fault(list_outages(operations, [Origin.POOLED_SQL]))
    for index, result in enumerate(results):
        result.longest_write_outage_seconds = data_api_seconds[index]
        result.longest_pooled_outage_seconds = pooled_seconds[index]


def assign_slowest_requests(results: list[FaultResult], operations: list[Operation]) -> None:
    """Omits the response probes that may have been sent to a failed app server."""
    recovery_times = [result.recovered_at for result in results]
    for request in operations:
        if request.origin is not Origin.RESPONSE_PROBE:
            continue
        first_index = bisect.bisect(recovery_times, request.sent_at)
        overlapping = results[first_index : bisect.bisect(recovery_times, request.completed_at) + 1]
        if not overlapping or any(result.affects_app_server for result in overlapping):
            continue
        if request.completed_at - request.sent_at > overlapping[0].longest_response_seconds:
            overlapping[0].slowest_request = request


def check_response_time(result: FaultResult) -> Iterator[Violation]:
    """Applies to any number of faults of other processes."""
    seconds = result.longest_response_seconds
    if result.slowest_request and seconds > MAX_RESPONSE_SECONDS + RESPONSE_TOLERANCE_SECONDS:
        message = f"no response for {seconds:.2f} s during fault={result.fault} of {result.process}"
        yield Violation(Promise.AVAILABILITY, message, (result.slowest_request,))


def list_failovers(before: _ServersByName, after: _ServersByName) -> list[str]:
    """Omits the servers whose generation a conversion may have changed."""
    return [
        name
        for name, server in after.items()
        if server["generation"] != before[name]["generation"]
        and server["incarnation"] == before[name]["incarnation"]
        and "rebuilding" not in (server["state"], before[name]["state"])
    ]


def check_single_fault(result: FaultResult) -> Iterator[Violation]:
    """Applies to a fleet with etcd and standbys in which nothing else failed."""
    cause = f"fault={result.fault} of {result.process}"
    seconds = result.longest_write_outage_seconds
    if result.role is not FaultRole.GATEWAY:  # The fleet has only one.
        seconds = max(seconds, result.longest_pooled_outage_seconds)
    # Patroni replaces a silent PostgreSQL primary only when its leader lock expires, after 20 s.
    if seconds > MAX_SINGLE_FAULT_OUTAGE_SECONDS and result.role is not FaultRole.POSTGRES_PRIMARY:
        yield Violation(Promise.AVAILABILITY, f"{cause} interrupted writes for {seconds:.1f} s")
    for server in result.unrelated_failovers:
        yield Violation(Promise.AVAILABILITY, f"{server=} had a failover during {cause}")
