"""The addresses that replaced peers have announced, while this instance's flags lack them."""

from pathlib import Path

import msgspec
import structlog

from tenantshift.postgres.instance.settings import InstanceAddress
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

logger = structlog.get_logger()


class _ReplacementRecord(msgspec.Struct, frozen=True):
    configured: tuple[InstanceAddress, ...]
    announced: list[InstanceAddress]
    format_version: int = FORMAT_VERSION


class PeerReplacements:
    """They survive each restart with the same `configured` addresses."""

    def __init__(self, directory: Path, configured: tuple[InstanceAddress, ...]) -> None:
        self._path = directory / "replaced-peers.json"
        self._configured = configured
        self._addresses: dict[str, InstanceAddress] = {}  # by name
        if self._path.exists():
            self._load_record()

    def _load_record(self) -> None:
        try:
            record = decode_stored_json(self._path.read_bytes(), _ReplacementRecord, self._path)
        except InvalidRequestError as error:  # Without it, only a promotion can be delayed.
            logger.warning("replaced_peers_not_loaded", error=str(error))
            return
        if record.configured == self._configured:
            self._addresses = {address.name: address for address in record.announced}
        else:
            self._path.unlink()

    def list_addresses(self, peers: list[InstanceAddress]) -> list[InstanceAddress]:
        return [self._addresses[peer.name] for peer in peers if peer.name in self._addresses]

    def add_address(self, address: InstanceAddress) -> None:
        if address in (*self._configured, *self._addresses.values()):
            return
        self._addresses[address.name] = address
        record = _ReplacementRecord(self._configured, list(self._addresses.values()))
        try:
            write_service_file(self._path, msgspec.json.encode(record).decode())
        except OSError as error:
            logger.warning("replaced_peers_not_stored", error=str(error))
