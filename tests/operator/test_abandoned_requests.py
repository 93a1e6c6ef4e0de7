"""An abandoned admin request cannot act on later state."""

import asyncio
import socket
from unittest import mock

import msgspec
import pytest

from tenantshift.orchestrator.api.dispatch import encode_errors
from tenantshift.protocol.admin import TenantDeletion


def test_deletion_requires_epoch():
    with pytest.raises(msgspec.ValidationError, match="epoch"):
        msgspec.convert({}, TenantDeletion)


@pytest.mark.parametrize("is_closed", [False, True])
def test_change_is_applied_only_while_its_client_is_connected(is_closed):
    client, server = socket.socketpair()
    handler = mock.AsyncMock()
    with client, server:
        client.sendall(b"unread body")
        if is_closed:
            client.close()
        request = mock.Mock(method="POST", get_extra_info={"socket": server}.get)
        asyncio.run(encode_errors(request, handler))
    assert handler.called != is_closed
