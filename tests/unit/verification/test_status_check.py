from types import SimpleNamespace

import pytest

from tenantshift.verification.faults.injector import Fault, FaultRole
from tenantshift.verification.faults.status import check_fault_reported


@pytest.mark.parametrize(
    ("problems", "expected_violation_count"),
    [
        (["db-1 has members that are not healthy: db-1-0"], 0),
        ([], 1),
        (["db-1 has members that are not healthy: db-1-2"], 1),
        (["not running: db-1-0; run `tenantshift up` again"], 1),
        (["drain-1 is blocked: db-1-0 is slow"], 1),
    ],
)
def test_status_must_name_the_failed_process(problems, expected_violation_count):
    process = SimpleNamespace(name="db-1-0", server="db-1")
    violations = list(check_fault_reported(Fault.KILL, FaultRole.STANDBY, process, problems))
    assert len(violations) == expected_violation_count
