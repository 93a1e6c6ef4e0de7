"""What one transfer records about an import, so that a later one can continue it."""

import contextlib
import secrets

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.postgres.lifecycle.import_checkpoints import ImportCheckpoints
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import format_database_name
from tenantshift.postgres.transfer.messages import CloseImport, ImportState, ImportStatus
from tenantshift.protocol.errors import TransferInterruptedError
from tenantshift.protocol.types import CopyId

_CLOSED_VERSION_QUERY = "SELECT xmin::text FROM pg_database WHERE datname = %s AND NOT datallowconn"


class ImportCheckpoint(Struct, frozen=True):
    """Describes a database that has a confirmed schema. It says nothing about the rows."""

    identity: bytes  # from `ImportDatabase._compute_identity`
    fingerprint: str  # of the schema
    changed_characters: bytes  # the digest of the `CollationCheck` that the rows have passed
    role_oids: list[int]  # of the schema's roles
    type_digest: bytes  # of `BeginImport.type_oids`
    is_unverified: bool = False  # whether a patch has altered the schema since its verification
    upgrade_statements: list[str] = []  # those that have changed the schema since
    function_resets: list[str] = []  # reverse the `upgrade_statements` that alter functions
    statistics_xid: str = ""  # from `CloseImport`
    stamp_key: str = ""  # the same
    version_digests: bytes = b""  # the same
    closure_key: str = ""  # from `_read_closure_key`, when it was closed
    undo_statements: list[str] | None = None  # reverse any adjustments; None for a closed import


def build_interruption_error(copy: CopyId) -> TransferInterruptedError:
    return TransferInterruptedError(
        f"an agent or server restarted during the transfer of copy {copy}"
    )


class CheckpointWriter:
    """Each write fails once a later transfer has claimed the import."""

    def __init__(self, server: PostgresServer, copy: CopyId, transfer_id: bytes) -> None:
        self._server = server
        self._copy = copy
        self._transfer_id = transfer_id
        self._store = ImportCheckpoints(server)
        self.checkpoint: ImportCheckpoint | None = None

    async def claim_import(self) -> ImportStatus:
        """Exclude the earlier transfers, and read their `checkpoint`."""
        data = await self._store.claim_import(self._copy, self._transfer_id)
        if data is None:
            raise build_interruption_error(self._copy)
        version = self._server.major_version
        is_restricted = not self._server.capabilities.is_superuser
        with contextlib.suppress(msgspec.DecodeError):  # It is empty, or from another release.
            self.checkpoint = checkpoint = msgspec.msgpack.decode(data, type=ImportCheckpoint)
            is_closed = checkpoint.undo_statements is None
            state = ImportState.CLOSED if is_closed else ImportState.INTERRUPTED
            stamp_key = checkpoint.stamp_key if is_closed and not checkpoint.is_unverified else ""
            is_intact = stamp_key and checkpoint.closure_key == await self._read_closure_key()
            digests = checkpoint.version_digests if is_intact else b""
            self.checkpoint = replace(checkpoint, version_digests=b"")
            return ImportStatus(
                state, checkpoint.statistics_xid, version, stamp_key, is_restricted, digests
            )
        return ImportStatus(ImportState.NEW, "", version, "", is_restricted)

    async def _read_closure_key(self) -> str:
        """Return a value that changes with a restart, and when the database accepts connections."""
        versions = await self._server.fetch_column(
            _CLOSED_VERSION_QUERY, format_database_name(self._copy)
        )
        return f"{self._server.generation} {versions[0]}" if versions else secrets.token_hex()

    async def store_open_checkpoint(self, undo_statements: list[str] | None) -> None:
        """Without `undo_statements`, no later transfer can continue the import."""
        assert self.checkpoint is not None
        checkpoint = replace(self.checkpoint, undo_statements=undo_statements)
        await self._write_data(
            b"" if undo_statements is None else msgspec.msgpack.encode(checkpoint)
        )

    async def store_closed_checkpoint(self, step: CloseImport) -> None:
        assert self.checkpoint is not None
        self.checkpoint = replace(
            self.checkpoint,
            statistics_xid=step.statistics_xid,
            stamp_key=step.stamp_key,
            version_digests=step.version_digests,
            closure_key=await self._read_closure_key(),
            undo_statements=None,
        )
        await self._write_data(msgspec.msgpack.encode(self.checkpoint))

    async def clear_stored_checkpoint(self) -> None:
        await self._write_data(b"")

    async def _write_data(self, data: bytes) -> None:
        if not await self._store.store_checkpoint(self._copy, self._transfer_id, data):
            raise build_interruption_error(self._copy)
