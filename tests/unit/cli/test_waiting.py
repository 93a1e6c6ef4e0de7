import math
from types import SimpleNamespace
from unittest.mock import Mock

from tenantshift.cli.waiting import follow_operation
from tenantshift.protocol.admin import OperationState


def build_view(state, blocked_reason=None):
    return SimpleNamespace(
        id="drain-1",
        region="default",
        state=state,
        blocked_reason=blocked_reason,
        server_steps={},
        staging_phases={},
        staged_move_count=0,
        estimated_finish_at=None,
        total_move_count=1,
        succeeded_move_count=0,
        running_move_count=0,
    )


def test_blocked_reason_is_not_repeated_when_only_its_durations_change(capsys):
    reasons = [
        "no progress for 9 s: pid 7 has been open for 11.0 s",
        "no progress for 10 s: pid 7 has been open for 12.1 s",
        "no progress for 11 s: pid 8 has been open for 2.0 s",
    ]
    views = [build_view(OperationState.BLOCKED, reason) for reason in reasons]
    client = Mock(get=Mock(side_effect=[*views, build_view(OperationState.SUCCEEDED)]))

    follow_operation(Mock(regions={"default": client}), views[:1], math.inf)

    output = capsys.readouterr().err
    assert [output.count(reason) for reason in reasons] == [1, 0, 1]
