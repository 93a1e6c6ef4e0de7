"""Requires that `tenantshift status` names each fault that has lasted long enough."""

import re
from collections.abc import Iterator, Sequence

from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.faults.injector import Fault, FaultRole
from tenantshift.verification.process import ClusterProcess

MAX_UNREPORTED_SECONDS = 15.0

_LOCAL_PROCESS_PREFIX = "not running:"
"""Only a command on the process's own host can print this problem, so it does not count."""
_ROLE_PATTERNS = {
    FaultRole.CATALOG: "catalog|is unavailable",
    FaultRole.ORCHESTRATOR: "orchestrator",
    FaultRole.GATEWAY: "gateway",
}
_SYMPTOM_PATTERN = "is blocked|rolled back|has waited|made no progress|uses .* of its"
"""These name a server without naming its fault."""


def check_fault_reported(
    fault: Fault, role: FaultRole, process: ClusterProcess, problems: Sequence[str]
) -> Iterator[Violation]:
    """`problems` are those of `status`, `MAX_UNREPORTED_SECONDS` after the fault began."""
    if fault in (Fault.OVERLOAD, Fault.CORRUPT_FILE):  # No process fails, and a repair is prompt.
        return
    subject = process.name if role in (FaultRole.PRIMARY, FaultRole.STANDBY) else process.server
    pattern = _ROLE_PATTERNS.get(role) or rf"{re.escape(subject or process.name)}\b"
    if not any(
        re.search(pattern, problem) and not re.search(_SYMPTOM_PATTERN, problem)
        for problem in problems
        if not problem.startswith(_LOCAL_PROCESS_PREFIX)
    ):
        message = (
            f"status does not name fault={fault} of {process.name} after "
            f"{MAX_UNREPORTED_SECONDS:g} s: {problems=}"
        )
        yield Violation(Promise.AVAILABILITY, message)
