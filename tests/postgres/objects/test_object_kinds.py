"""Each kind of object arrives identical, or the move is refused with the object's name."""

import re
from pathlib import Path

import pytest

from tests.postgres.objects.databases import (
    SOURCE,
    TARGET,
    DatabasePair,
    parse_case,
    skip_if_unsupported,
)

CASE_FILES = sorted(Path(__file__).with_name("cases").glob("*.sql"))


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize("case_file", CASE_FILES, ids=lambda path: path.stem)
def test_database_equals_reference_after_move(servers, versions, case_file, strategy):
    case = parse_case(case_file.read_text())
    skip_if_unsupported(case, versions)
    pair = DatabasePair(servers, case)
    if strategy == "dump":
        reason, expected_name = pair.get_blocked_reason(), case["must be refused"]
        assert re.search(expected_name, reason or "") if expected_name else not reason, reason

    with pair.write_continuously():
        move = pair.finish_move(pair.start_move(strategy))
        if versions[SOURCE] != versions[TARGET] and move["phase"] == "succeeded":
            # Only equal versions are comparable, so reverse the upgrade.
            move = pair.finish_move(pair.start_move(strategy, SOURCE))

    if move["phase"] == "succeeded":
        pair.assert_equal()
        assert not case["must be refused"]
    else:
        expected_name = case["must be refused"] or case["may be refused"]
        assert expected_name and re.search(expected_name, move["error"]), move["error"]
    pair.write_to_both(case["during move"])
    pair.assert_equal()
