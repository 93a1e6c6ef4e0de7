import asyncio
import math
from types import SimpleNamespace

import pytest

from tenantshift.orchestrator.postgres import password_rotation
from tenantshift.orchestrator.postgres.password_rotation import (
    choose_common_verifier,
    choose_equivalent_verifier,
)
from tenantshift.protocol.poolers import ReplaceVerifier, VerifierHistory


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (("a", ("old",), 90), ("b", ("old",), 1), "b"),
        (("a", ("old",), 1), ("b", ("old",), 90), "a"),
        (("a", ("old",), 1), ("old", (), math.inf), None),
        (("a", ("x",), 1), ("b", ("y",), 2), None),
        (("a", ("old",), math.inf), ("b", ("old",), 1), None),
        (("c", ("old", "a", "b"), 1, "b"), ("b", ("old",), 5), "c"),
        (("c", ("old", "a", "b"), 1), ("b", ("old",), 900), None),
        (("b", ("old", "a"), 1, "b"), ("c", ("old", "b"), 2), "c"),
    ],
    ids=[
        "later hash sorts last",
        "later hash sorts first",
        "one server has not changed",
        "unrelated roles",
        "unknown order",
        "rotation continues after the copy",
        "next rotation",
        "copy is later than a new password",
    ],
)
def test_only_the_password_that_was_set_last_is_copied(first, second, expected):
    assert choose_common_verifier([VerifierHistory(*first), VerifierHistory(*second)]) == expected


@pytest.mark.parametrize(
    ("verifiers", "expected"), [("ab", "b"), ("ba", "a"), ("aab", "a"), ("abX", None), ("aa", None)]
)
def test_hashes_of_the_stored_password_become_the_most_common_or_oldest(verifiers, expected):
    """Each server's hash is older than the previous one's, and X is of another password."""
    histories = [
        VerifierHistory(verifier, (), age_seconds, is_stored_password=verifier != "X")
        for age_seconds, verifier in enumerate(verifiers)
    ]
    assert choose_equivalent_verifier(histories) == expected


async def test_agent_that_answers_later_does_not_make_its_password_older(monkeypatch):
    loop, replacements = asyncio.get_running_loop(), []
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(loop, "time", lambda: clock.now)
    commit_times = {"earlier": -2, "later": -1}

    async def send_request(request, timeout_seconds):
        if isinstance(request, ReplaceVerifier):
            return replacements.append((request.server, request.verifier))
        clock.now += 1.5
        return VerifierHistory(request.server, ("old",), clock.now - commit_times[request.server])

    core = SimpleNamespace(
        commands=SimpleNamespace(send=send_request),
        fleet=SimpleNamespace(list_pooled_servers=lambda: commit_times),
    )
    monkeypatch.setattr(
        password_rotation, "get_recipient", lambda name: {"server": name, "incarnation": 1}
    )
    await password_rotation.complete_rotation(core, "app")
    assert replacements == [("earlier", "later")]
