import threading
from unittest import mock

from tenantshift.cli import fleet_client


def test_lookup_does_not_wait_for_a_silent_region(monkeypatch):
    monkeypatch.setattr(fleet_client, "DUPLICATE_WAIT_SECONDS", 0.01)
    is_released, has_answered = threading.Event(), threading.Event()

    def answer_late(*_, **__):
        is_released.wait(30)
        has_answered.set()

    fleet = fleet_client.FleetClient({}, mock.Mock(), print)
    fleet.regions = {"eu": mock.Mock(), "us": mock.Mock(call=answer_late)}
    assert fleet.find_tenant("acme")[0] is fleet.regions["eu"]
    assert not has_answered.is_set()
    is_released.set()
