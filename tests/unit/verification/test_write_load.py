"""Each check of an overload can fail."""

import pytest

from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.write_load import (
    REFUSED_WITHOUT_RETRY_AFTER,
    LoadWrite,
    check_final_value,
    check_load_responses,
)

WRITES = [
    LoadWrite("row", b"earlier", 0, 1, 204),
    LoadWrite("row", b"unknown", 0, 1, 504),
    LoadWrite("row", b"concurrent", 1, 3, 204),
    LoadWrite("row", b"last", 2, 3, 204),
    LoadWrite("row", b"refused", 4, 5, 503),
]


@pytest.mark.parametrize(
    ("value_id", "expected_promises"),
    [
        (b"last", []),
        (b"concurrent", []),
        (b"unknown", []),
        (b"earlier", [Promise.DURABILITY]),
        (b"foreign", [Promise.DURABILITY]),
        (None, [Promise.DURABILITY]),
        (b"refused", [Promise.REFUSAL]),
    ],
)
def test_final_value_must_be_that_of_a_possible_last_write(value_id, expected_promises):
    assert [item.promise for item in check_final_value(WRITES, value_id)] == expected_promises


@pytest.mark.parametrize(
    ("statuses", "expected_promises"),
    [
        ([204, 503, 503], []),
        ([204, 503, 504], [Promise.AVAILABILITY]),
        ([503], [Promise.AVAILABILITY]),
        ([204, REFUSED_WITHOUT_RETRY_AFTER], [Promise.INTERFACE]),
    ],
)
def test_excess_load_must_get_503(statuses, expected_promises):
    writes = [LoadWrite("row", b"", 0, 1, status) for status in statuses]
    assert [item.promise for item in check_load_responses(writes)] == expected_promises
