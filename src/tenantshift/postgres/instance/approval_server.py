"""Answers the requests of approval.py, which Patroni runs before each action on the data."""

import asyncio
import contextlib
import secrets
import socket
import struct
from collections.abc import AsyncIterator

from tenantshift.postgres.instance.approval import APPROVAL
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.promotion_check import PromotionCheck
from tenantshift.postgres.sql.session import SqlError
from tenantshift.protocol.errors import UnavailableError

_PEER_USER_ID = struct.Struct("4xI4x")  # struct ucred


class ApprovalServer:
    def __init__(self, guard: DataGuard, promotion: PromotionCheck) -> None:
        self._guard = guard
        self._promotion = promotion

    @contextlib.asynccontextmanager
    async def serve_approvals(self) -> AsyncIterator[str]:
        """Yield the name of the abstract socket to which approval.py connects."""
        name = f"tenantshift-approval-{secrets.token_hex(16)}"
        with contextlib.closing(await asyncio.start_unix_server(self._check_action, f"\0{name}")):
            yield name

    async def _check_action(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(UnavailableError, SqlError):
            # An abstract socket has no permissions, and a clone's source receives the password.
            credentials = writer.get_extra_info("socket").getsockopt(
                socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_USER_ID.size
            )
            if _PEER_USER_ID.unpack(credentials) != (self._guard.files.directory.stat().st_uid,):
                return
            match (await reader.readline()).decode().strip().split(maxsplit=1):
                case ["promote"]:
                    is_approved = await self._promotion.check_promotion(reader.at_eof)
                case ["start"]:
                    is_approved = await self._guard.check_start()
                case ["clone", source]:
                    is_approved = await self._guard.prepare_clone(source)
                case ["rewind", source]:
                    is_approved = await self._guard.check_rewind(source, reader.at_eof)
                case _:
                    is_approved = False
            if is_approved:
                writer.write(APPROVAL)
