import threading
from unittest import mock

import pytest

from tenantshift.cli import fleet_client
from tenantshift.protocol.errors import RefusedError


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


def test_name_is_refused_if_a_region_that_the_orchestrators_do_not_know_uses_it():
    fleet = fleet_client.FleetClient({"eu": [], "us": []}, mock.Mock(), print)
    own, other = fleet.regions.values()
    own.get = mock.Mock(return_value=mock.Mock(urls={"eu": []}))
    own.call, other.call = mock.Mock(return_value=[]), mock.Mock(return_value=["acme"])
    fleet.select_region("eu")
    with pytest.raises(RefusedError, match="acme already exists in region us"):
        fleet.check_names_in_new_regions(own, lambda: ["acme"])
    own.get.return_value.urls["us"] = []
    fleet.check_names_in_new_regions(own, lambda: ["acme"])
