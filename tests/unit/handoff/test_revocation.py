from unittest import mock

import pytest

from tenantshift.handoff.state import Handoff, LedgerState
from tenantshift.handoff.target import Target
from tenantshift.protocol.commands import RevokeImport
from tenantshift.protocol.types import CopyId, CopyRole


@pytest.mark.parametrize(
    "state",
    [
        LedgerState(handoffs={"acme": Handoff(3, mock.Mock())}),
        LedgerState(deleted_epochs={"acme": 2}),
    ],
    ids=["moved on", "deleted"],
)
async def test_import_that_was_activated_is_not_reported_as_discarded(state):
    """The source would otherwise unfreeze its old copy."""
    target = Target(mock.Mock(state=state), mock.Mock())
    request = RevokeImport(CopyId("acme", 2), server="db-1", incarnation=1)
    assert (await target.revoke_import(request)).role is CopyRole.RETIRED
