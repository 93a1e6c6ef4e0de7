"""Each rule for table files is necessary, and short schedules need no further rule."""

import pytest

from tests.model.search import list_schedules, parse_schedule, search_schedule
from tests.model.table_files import FileModel, FileRule

LAGGING_MEMBER = "write table, write other_table, corrupt 0, lose_disk"
SCHEDULES = {
    FileRule.JOIN_ONLY_WITH_FILES: ("AB", "write table, lose_disk, remove, lose_disk 0"),
    FileRule.ACKNOWLEDGE_ONLY_WITH_FILES: ("AB", "corrupt 0, lose_disk, write table"),
    FileRule.WRITE_ONLY_WITH_FILES: ("AB", "corrupt, lose_disk 0, promote 0, write table, promote"),
    FileRule.DISCARD_ACKNOWLEDGEMENT_AFTER_RESTART: (
        "ABC",
        "corrupt 0, write table, lose_disk, remove",
    ),
    FileRule.SNAPSHOT_KEEPS_APPLIED_CHANGES: ("AB", LAGGING_MEMBER),
    FileRule.SNAPSHOT_KEEPS_LOGGED_CHANGES: ("AB", LAGGING_MEMBER),
    FileRule.FLUSH_BEFORE_SNAPSHOT_WITH_GAP: ("AB", LAGGING_MEMBER),
    FileRule.FLUSH_ONLY_REPLICATED_CHANGES: ("AB", "corrupt 0, lose_disk, write table, promote 0"),
    FileRule.FLUSH_ONLY_REQUESTED_CHANGES: (
        "ABC",
        "write table, corrupt 1, lose_disk 1, promote 2, remove 2, write table, promote 0",
    ),
}


@pytest.mark.parametrize("rule", FileRule, ids=lambda rule: rule.name.lower())
def test_table_is_lost_without_the_rule(rule):
    schedule = parse_schedule(*SCHEDULES[rule])
    assert search_schedule(FileModel(removed_rules=[rule]), schedule).counterexample


@pytest.mark.parametrize("schedule", sorted(set(SCHEDULES.values())), ids=" ".join)
def test_table_survives_with_all_rules(schedule):
    assert search_schedule(FileModel(), parse_schedule(*schedule)).counterexample == []


@pytest.mark.parametrize("event_count", [2, pytest.param(3, marks=pytest.mark.extended)])
def test_table_survives_every_short_schedule(event_count):
    model = FileModel()
    for schedule in list_schedules(model, event_count):
        assert search_schedule(model, schedule).counterexample == [], schedule
