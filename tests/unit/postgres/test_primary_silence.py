"""When a standby suspects its primary, and which standby then takes the leader lock."""

import asyncio
import socket

import pytest
from msgspec.structs import replace

from tenantshift.postgres.instance.primary_silence import (
    MAX_CREDITED_SECONDS,
    OBSERVER_STALL_SECONDS,
    SAMPLE_INTERVAL_SECONDS,
    PortState,
    PrimarySilence,
)
from tenantshift.postgres.instance.promotion import choose_successor
from tests.unit.postgres.test_promotion_rules import create_status


def add_samples(silence, count, elapsed_seconds=SAMPLE_INTERVAL_SECONDS, is_disk_stalled=False):
    for _ in range(count):
        silence.add_sample(elapsed_seconds, is_disk_stalled)


@pytest.mark.parametrize("port_state", PortState)
def test_primary_is_lost_after_the_timeout_of_its_evidence(port_state):
    silence = PrimarySilence()
    silence.port_state = port_state
    add_samples(silence, int(port_state.value / SAMPLE_INTERVAL_SECONDS) - 1)
    assert not silence.is_lost
    add_samples(silence, 3)
    assert silence.is_lost


def test_delays_of_the_observer_are_no_evidence():
    silence = PrimarySilence()
    count = int(PortState.UNREACHABLE.value / MAX_CREDITED_SECONDS) - 1
    for _ in range(10):
        add_samples(silence, count, elapsed_seconds=1.0)
        assert not silence.is_lost
        add_samples(silence, 1, elapsed_seconds=OBSERVER_STALL_SECONDS + 0.1)


@pytest.mark.parametrize("port_state", PortState)
def test_stalled_disk_of_the_observer_excuses_only_a_primary_whose_kernel_answers(port_state):
    silence = PrimarySilence()
    silence.port_state = port_state
    add_samples(silence, 100, is_disk_stalled=True)
    assert silence.is_lost == (port_state is not PortState.ACCEPTED)


async def test_probe_tells_a_closed_port_from_a_paused_and_a_running_process():
    silence = PrimarySilence()
    add_samples(silence, 1)
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        await silence.probe_postmaster(address)
        assert silence.port_state is PortState.REFUSED

        listener.listen()
        probe = asyncio.create_task(silence.probe_postmaster(address))
        while silence.port_state is not PortState.ACCEPTED:
            await asyncio.sleep(0.01)
        assert silence.seconds > 0

        listener.accept()[0].close()
        await probe
    assert silence.seconds == 0


def create_report(lsn, lost_name="A", **overrides):
    return replace(create_status(lsn, **overrides), lost_primary_name=lost_name)


@pytest.mark.parametrize(
    ("statuses", "instance_count", "expected"),
    [
        ({"B": create_report(1), "C": create_report(2)}, 3, "C"),
        ({"C": create_report(1), "B": create_report(1)}, 3, "B"),
        ({"B": create_report(1), "C": create_report(1, None)}, 3, None),
        ({"B": create_report(1), "C": create_report(1, is_verified=False)}, 3, None),
        ({"A": create_status(1), "B": create_report(1), "C": create_report(1)}, 3, None),
        ({"B": create_report(1)}, 3, None),
        ({"B": create_report(1)}, 2, None),
        (dict.fromkeys("BC", create_report(1)), 5, None),
        (dict.fromkeys("BCD", create_report(1)), 5, "B"),
    ],
)
def test_successor_needs_a_majority_that_has_lost_the_primary(statuses, instance_count, expected):
    assert choose_successor(statuses, instance_count) == expected
