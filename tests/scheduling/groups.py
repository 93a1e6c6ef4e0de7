"""Divides the tests into the groups that a worker receives."""

import itertools

from tests.scheduling.costs import get_file_name

MAX_GROUP_SECONDS = 120
"""Each group of a file starts the file's shared cluster again, but can run on another worker."""
FIRST_DIRECTORY = "tests/postgres/"
"""The stand-in server calls `syncfs`, which would also wait for all files of these tests."""


def build_groups(test_ids, costs):
    """Returns lists of adjacent tests of one file, in the order in which they should start.

    The groups of `FIRST_DIRECTORY` precede the others. In each part, the longest group is first.
    """
    groups = []
    for _, file_test_ids in itertools.groupby(test_ids, get_file_name):
        group_seconds = float("inf")
        for test_id in file_test_ids:
            seconds = costs.get_cost(test_id).seconds
            if group_seconds + seconds > MAX_GROUP_SECONDS:
                groups.append([])
                group_seconds = 0
            groups[-1].append(test_id)
            group_seconds += seconds

    def get_rank(group):
        seconds = sum(costs.get_cost(test_id).seconds for test_id in group)
        return not group[0].startswith(FIRST_DIRECTORY), -seconds

    return sorted(groups, key=get_rank)
