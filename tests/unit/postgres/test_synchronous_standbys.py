import pytest

from tenantshift.postgres.state.synchronous_standbys import parse_synchronous_standbys


@pytest.mark.parametrize(
    ("setting", "absent_count", "present_names", "expected"),
    [
        ("", 2, [], False),
        ("*", 1, ["a"], True),
        ("*", 0, ["a"], False),
        ("a, b", 1, ["a"], True),
        ("A", 1, ["a"], False),
        ("a", 1, [None], True),
        ('"pg-0,""x"""', 1, ['pg-0,"x"'], False),
        ("ANY 2 (a, b, c)", 1, ["a", "b"], False),
        ("FIRST 2(a,b,c)", 2, ["a"], True),
        ("2 (walreceiver)", 2, [], True),
    ],
)
def test_absent_standbys_may_have_a_quorum(setting, absent_count, present_names, expected):
    standbys = parse_synchronous_standbys(setting)
    assert standbys.may_have_quorum(absent_count, present_names) == expected
