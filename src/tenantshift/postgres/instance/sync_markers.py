"""Stores an instance's sync phase, and the PostgreSQL settings that follow from it."""

from pathlib import Path

import msgspec

from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.sql.server import SYNC_SETTINGS_FILE_NAME
from tenantshift.postgres.state.sync_phases import (
    ERASED_INCARNATION_SETTING,
    OPEN_PHASE_SETTING,
    SyncMarker,
    SyncPhase,
)
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import decode_stored_json

INCLUDE_DIRECTIVE = f"include_if_exists = '../{SYNC_SETTINGS_FILE_NAME}'\n"
"""The file is outside the data directory, so no clone or backup inherits `fsync = off`."""


class SyncMarkerStore:
    def __init__(self, directory: Path, installations: InstallationStore) -> None:
        self._installations = installations
        self._path = path = directory / "sync-phase.json"
        self._settings_path = directory / SYNC_SETTINGS_FILE_NAME
        self.latest = (
            decode_stored_json(path.read_bytes(), SyncMarker, path) if path.exists() else None
        )
        """The stored marker, which can be about an installation that has been replaced."""

    @property
    def current(self) -> SyncMarker | None:
        """The marker of the present installation."""
        marker, ended_incarnation = self.latest, self._installations.current.ended_incarnation
        return marker if marker and ended_incarnation < marker.next_ended_incarnation else None

    @property
    def phase(self) -> SyncPhase | None:
        return marker.phase if (marker := self.current) else None

    def build_marker(self, incarnation: int, phase: SyncPhase) -> SyncMarker:
        installation = self._installations.current
        next_ended_incarnation = max(incarnation, installation.ended_incarnation + 1)
        return SyncMarker(incarnation, phase, next_ended_incarnation, installation.major_version)

    def store_marker(self, marker: SyncMarker) -> None:
        reach_failpoint(f"instance.before_{marker.phase}")
        write_service_file(self._path, msgspec.json.encode(marker).decode())
        self.latest = marker
        reach_failpoint(f"instance.after_{marker.phase}")

    def store_phase(self, phase: SyncPhase) -> None:
        assert self.current is not None
        self.store_marker(msgspec.structs.replace(self.current, phase=phase))

    def write_settings(self, phase: SyncPhase | None) -> str:
        """Write the settings of `phase`, and return their value of `OPEN_PHASE_SETTING`."""
        open_phase = phase.value if phase and phase.is_open else ""
        lines = [f"{OPEN_PHASE_SETTING} = '{open_phase}'\n"]
        if open_phase:  # Only the agents' sessions override it, so no user's write can be erased.
            lines.append("default_transaction_read_only = on\n")
        if phase is SyncPhase.UNSYNCED:
            assert self.phase is SyncPhase.UNSYNCED
            lines.append("fsync = off\n")
        if self.latest and self.latest.phase is SyncPhase.SEALED:
            lines.append(f"{ERASED_INCARNATION_SETTING} = '{self.latest.incarnation}'\n")
        write_service_file(self._settings_path, "".join(lines))
        return open_phase
