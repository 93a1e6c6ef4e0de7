"""What one fault cost, and the promises about a single fault."""

import bisect
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from tenantshift.verification.checks.termination import (
    MAX_SINGLE_FAULT_OUTAGE_SECONDS,
    list_outages,
)
from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.faults.injector import Fault, Role
from tenantshift.verification.history import Operation

_ServersByName = Mapping[str, Mapping[str, Any]]


class FaultResult(msgspec.Struct):
    """`unrelated_failovers` names servers, other than that of `process`, that had a failover."""

    fault: Fault
    role: Role
    process: str
    recovered_at: float
    unrelated_failovers: list[str]
    longest_write_outage_seconds: float = 0.0
    is_postgres_primary: bool = False


def assign_outages(results: list[FaultResult], operations: list[Operation]) -> None:
    """Attributes each outage to the first fault that had not been repaired at its start."""
    for seconds, write in list_outages(operations):
        index = bisect.bisect(results, write.due_at, key=lambda result: result.recovered_at)
        if index < len(results):
            result = results[index]
            result.longest_write_outage_seconds = max(result.longest_write_outage_seconds, seconds)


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
    # tenantshift does not promote a PostgreSQL standby, so that outage lasts until the repair.
    if seconds > MAX_SINGLE_FAULT_OUTAGE_SECONDS and not result.is_postgres_primary:
        yield Violation(Promise.AVAILABILITY, f"{cause} interrupted writes for {seconds:.1f} s")
    for server in result.unrelated_failovers:
        yield Violation(Promise.AVAILABILITY, f"{server=} had a failover during {cause}")
