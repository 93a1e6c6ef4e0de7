"""Initializes, erases or sets aside an instance's data directory while PostgreSQL is stopped."""

import asyncio
import contextlib
import shutil
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path

from msgspec.structs import replace

from tenantshift.postgres.instance.control_file import has_invalid_checksum
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import erase_tablespaces, find_clone_source
from tenantshift.postgres.instance.forced_promotions import FORCE_FILE_NAME, find_discarded_wal
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.previous_data import (
    keep_previous_data,
    measure_missing_bytes,
    restore_previous_data,
)
from tenantshift.postgres.instance.promotion import (
    bound_confirmed_commits,
    can_erase_before_clone,
    has_all_commits,
)
from tenantshift.postgres.instance.settings import (
    CloneSource,
    Installation,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
)
from tenantshift.postgres.instance.sync_markers import INCLUDE_DIRECTIVE
from tenantshift.postgres.instance.wal_files import WalFiles
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.postgres.sql.session import SqlError
from tenantshift.protocol.errors import InvalidRequestError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import SUPERUSER_ROLE
from tenantshift.runtime.child_process import ServiceDirectory, write_service_file
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.data_directory import create_directory, sync_directory

POLL_INTERVAL_SECONDS = 0.1
REJOIN_DELAY_SECONDS = 10.0
"""How long an erased instance waits for the others' reinstallation, before it clones them."""


def may_initialize(
    settings: InstanceSettings,
    own: Installation,
    peers: Collection[InstanceStatus],
    is_quorum_enough: bool,
) -> bool:
    """Return whether this empty instance is the only one that may create installation `own`.

    Any two majorities share an instance, so a later attempt sees this one's `ended_incarnation`.
    """
    count = len(settings.instances)
    is_superseded = any(
        peer.installation.initializer
        and peer.installation.ended_incarnation > own.ended_incarnation
        for peer in peers
    )
    initializer = own.initializer or settings.initializer or settings.instances[0].name
    if is_superseded or initializer != settings.name:
        return False
    empty_peers = [peer for peer in peers if peer.is_empty]
    accepted_count = 1 + sum(p.installation == own and not p.copy_source for p in empty_peers)
    return len(empty_peers) == count - 1 or (is_quorum_enough and accepted_count > count // 2)


class DataPreparation:
    """`report_problem` receives the reason why a requested clone does not begin."""

    def __init__(
        self,
        settings: InstanceSettings,
        directory: ServiceDirectory,
        files: DataFiles,
        installations: InstallationStore,
        wal_reader: WalReader,
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
        get_credentials: Callable[[], Credentials],
        report_problem: Callable[[str], None],
    ) -> None:
        self._settings = settings
        self._directory = directory
        self._files = files
        self._installations = installations
        self._wal_reader = wal_reader
        self._probe_peers = probe_peers
        self._get_credentials = get_credentials
        self._report_problem = report_problem

    def remove_leftovers(self) -> None:
        """Version 0.1.0 kept superseded data in the data directory, outside the file budget."""
        removed_directory = Path(self._settings.removed_directory)
        for path in self._files.directory.glob("diverged-*"):
            create_directory(removed_directory)
            shutil.move(path, removed_directory / f"{self._settings.name}.{path.name}")
        self._files.eraser.resume_erasures()

    async def prepare_data(self, needs_clone: bool) -> int:
        """Return the server's system identifier, once this instance has data or can be cloned.

        Patroni clones a standby, whose files are removed only here, with PostgreSQL stopped and
        after a new probe. An empty server is initialized only if `may_initialize` allows it.
        """
        files, get_time = self._files, asyncio.get_running_loop().time
        rejoin_time = get_time() + REJOIN_DELAY_SECONDS
        await self._check_control_file()
        if needs_clone or not files.read_system_identifier():
            restore_previous_data(files)
        await erase_tablespaces(files, self._probe_peers)
        if system_identifier := files.read_system_identifier():
            if needs_clone:
                with contextlib.suppress(UnavailableError, SqlError):  # The monitor asks again.
                    await self._replace_data(system_identifier)
            return system_identifier
        while not (system_identifier := await self._find_data(get_time() > rejoin_time)):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return system_identifier

    def erase_data(self, installation: Installation, source: CloneSource | None) -> None:
        files = self._files
        restore_previous_data(files)
        self._forget_data(source)
        files.tablespaces.mark_erasable(files.tablespaces.list_directories())
        files.eraser.start_erasure(files.pgdata)
        files.has_invalid_control_file = files.is_initialized_by_quorum = False
        files.remove_marker()
        self._installations.store_installation(installation)

    def _forget_data(self, source: CloneSource | None) -> None:
        (self._files.directory / FORCE_FILE_NAME).unlink(missing_ok=True)
        self._files.store_copy_source(source)
        self._files.only_copy_marker.unlink(missing_ok=True)
        self._files.unlogged.discard_files()

    async def _check_control_file(self) -> None:
        """The system identifier itself may be wrong, and Patroni would then find no leader."""
        files = self._files
        if self._settings.list_peers() and files.read_system_identifier():
            programs = find_server_directory(files.read_major_version())
            files.has_invalid_control_file = await asyncio.to_thread(
                has_invalid_checksum, files.pgdata, programs
            )

    def _has_all_commits(self, status: InstanceStatus, peers: PeerStatuses) -> bool:
        timeline, count = self._files.read_newest_timeline(), len(self._settings.instances)
        return has_all_commits(status, timeline, peers.values(), count)

    async def _replace_data(self, system_identifier: int) -> None:
        """Make room for a clone, if a primary with `system_identifier` has all commits."""
        files = self._files
        programs = find_server_directory(files.read_major_version())
        wal_files = await asyncio.to_thread(WalFiles, files, programs)
        rewind_wal = files.read_rewind_marker()
        end = (
            rewind_wal.position if rewind_wal else await asyncio.to_thread(wal_files.find_valid_end)
        )
        peers = {
            peer: status
            for peer, status in (await self._probe_peers()).items()
            if status.system_identifier == system_identifier
        }
        primary = find_clone_source(peers)
        if primary is None or not any(self._has_all_commits(s, peers) for s in peers.values()):
            return
        history = await self._wal_reader.read_history(primary.sql_address)
        discarded = await asyncio.to_thread(find_discarded_wal, files, wal_files, end, history)
        source = CloneSource(primary.sql_address, bound_confirmed_commits(end, primary.position))
        if not discarded and can_erase_before_clone(
            source.position, system_identifier, peers.values()
        ):
            self.erase_data(self._installations.current, source)
        elif missing_bytes := await asyncio.to_thread(measure_missing_bytes, files):
            self._report_problem(
                f"it needs a clone, but must keep its data meanwhile, and {files.directory} lacks "
                f"{missing_bytes} bytes for both. Next: add disk space, or start it with an empty "
                "directory, which gives up that copy"
            )
        else:
            self._forget_data(source)
            keep_previous_data(files, discarded)

    async def _find_data(self, may_rejoin: bool) -> int | None:
        """Return the system identifier of a peer to clone or of a new server, or None for now."""
        peers, own = await self._probe_peers(), self._installations.current
        for status in peers.values():
            is_expected = status.installation.satisfies_request(own) or (
                status.installation.ended_incarnation > own.ended_incarnation
            )
            if (is_expected or may_rejoin) and self._has_all_commits(status, peers):
                self.erase_data(
                    status.installation, self._choose_source(status.installation, peers)
                )
                return status.system_identifier
        is_quorum_enough = self._installations.quorum_installation == own
        if may_initialize(self._settings, own, peers.values(), is_quorum_enough):
            if self._files.pgdata.exists():
                raise RefusedError(
                    f"{self._files.pgdata} has no valid global/pg_control: restore or remove it"
                )
            await self._initialize_data()
        return self._files.read_system_identifier()

    def _choose_source(self, installation: Installation, peers: PeerStatuses) -> CloneSource | None:
        """Keep the stored position, because an instance without data confirms no later commit."""
        source = find_clone_source(peers)
        if source and installation.satisfies_request(self._installations.current):
            with contextlib.suppress(InvalidRequestError):  # `source` replaces a corrupt file.
                return self._files.read_copy_source() or source
        return source or self._files.read_copy_source()

    async def _initialize_data(self) -> None:
        staging, password_file = self._directory.path / "staging", self._directory.path / "password"
        await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)
        write_service_file(password_file, self._get_credentials().passwords[SUPERUSER_ROLE])
        argv = [
            find_server_directory(self._installations.current.major_version) / "initdb",
            f"--pgdata={self._directory.child_path / staging.name}",
            f"--username={SUPERUSER_ROLE}",
            f"--pwfile={self._directory.child_path / password_file.name}",
            *("--auth=scram-sha-256", "--encoding=UTF8", "--locale=C.UTF-8", "--no-instructions"),
        ]
        try:
            await self._directory.run_child(argv, variables={"TZ": "UTC"})
        finally:
            password_file.unlink()
        configuration = staging / "postgresql.conf"
        write_service_file(configuration, configuration.read_text() + INCLUDE_DIRECTIVE)
        self._files.remove_marker()
        if self._settings.list_peers():
            write_service_file(self._files.only_copy_marker, "")
        staging.rename(self._files.pgdata)
        sync_directory(self._directory.path)
        if (installation := self._installations.current).initializer:
            self._files.is_initialized_by_quorum = True
            self._installations.store_installation(replace(installation, initializer=None))
