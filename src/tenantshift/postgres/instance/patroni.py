"""Configures and runs Patroni, and calls its REST API."""

import contextlib
import json
import os
import sys
import sysconfig
from pathlib import Path
from typing import Any

from tenantshift.postgres.instance.patroni_store import PatroniStore, send_request
from tenantshift.postgres.instance.settings import InstanceSettings, PatroniSettings
from tenantshift.postgres.sql.settings_check import PATRONI_DYNAMIC_PARAMETERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.postgres import SUPERUSER_ROLE
from tenantshift.runtime.child_process import ServiceDirectory, write_service_file
from tenantshift.runtime.process import ProcessContext
from tenantshift.runtime.tls import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_client_context,
)

CONTROL_FILE_NAME = "patronictl.yml"

_DYNAMIC_CONFIGURATION: dict[str, Any] = {
    "ttl": 20,  # Patroni's minimum. `PrimaryMonitor` usually takes the lock sooner.
    "loop_wait": 1,
    "retry_timeout": 9,
    "failsafe_mode": True,
    "check_timeline": True,
    # With any other value, Patroni restarts a crashed primary without `pre_promote`.
    "primary_start_timeout": 0,
    "maximum_lag_on_failover": 2**62,  # `pre_promote` has the exact rule.
    "ignore_slots": [{"type": "logical"}],
}
_SOCKET_TIMEOUT_MS = "3000"
"""A standby ignores `connect_timeout`, and would try an unreachable host for two minutes."""
_WRAPPED_PROGRAMS = ("postgres", "pg_basebackup", "pg_rewind")


class Patroni:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: PatroniSettings,
        context: ProcessContext,
        directory: ServiceDirectory,
        system_identifier: int,
    ) -> None:
        self._settings = settings
        self._patroni = patroni
        self._context = context
        self._directory = directory
        self.system_identifier = system_identifier
        self._tls = create_client_context(Path(patroni.tls_directory))
        self.store = PatroniStore(settings, patroni, self._tls, system_identifier)

    async def run(self, programs: Path, parameters: dict[str, str], approval_socket: str) -> None:
        self._directory.copy_tls_files(Path(self._patroni.tls_directory))
        control = self._build_control_configuration(self._directory.path.absolute())
        write_service_file(self._directory.path / CONTROL_FILE_NAME, json.dumps(control, indent=2))
        shared = {name: parameters[name] for name in PATRONI_DYNAMIC_PARAMETERS & parameters.keys()}
        etcd_address = await self.store.store_configuration(_DYNAMIC_CONFIGURATION, shared)
        with contextlib.ExitStack() as cleanup:
            descriptors: list[int] = []

            def share_directory(path: str | Path) -> Path:
                """The service user may be unable to enter the parents of `path`."""
                descriptors.append(os.open(path, os.O_DIRECTORY))
                cleanup.callback(os.close, descriptors[-1])
                return Path(f"/proc/self/fd/{descriptors[-1]}")

            prefix = Path(sys.base_prefix).resolve()
            python_home = share_directory(prefix)
            python = python_home / "bin" / f"python{sysconfig.get_python_version()}"
            module_paths = [share_directory(path) for path in sys.path if os.path.isdir(path)]
            scripts = share_directory(Path(__file__).parent)
            request_approval = f"{python} -S -P -m {__package__}.approval {approval_socket}"
            postgresql = self._build_postgresql_section(programs, parameters) | {
                "bin_name": {name: f"{scripts}/{name}.sh" for name in _WRAPPED_PROGRAMS},
                "pre_promote": f"{request_approval} promote",
            }
            variables = {
                "PATRONI_CONFIGURATION": json.dumps(
                    self._build_configuration(postgresql, etcd_address)
                ),
                "POSTGRES_PROGRAMS": str(programs),
                "INSTANCE_DIRECTORY": str(self._directory.child_path),
                "REQUEST_APPROVAL": request_approval,
                "PGTCPUSERTIMEOUT": _SOCKET_TIMEOUT_MS,
                "PYTHONHOME": str(python_home),
                "PYTHONPATH": os.pathsep.join(map(str, module_paths)),
            }
            if sysconfig.get_config_var("Py_ENABLE_SHARED"):
                variables["LD_LIBRARY_PATH"] = str(python_home / "lib")
            argv = [python, "-S", "-P", "-m", f"{__package__}.reaper"]
            await self._directory.run_child(argv, variables=variables, descriptors=descriptors)

    async def call_api(self, path: str, body: object = None) -> str:
        return await send_request(self._tls, self._patroni.api_address, path, body)

    async def has_leader_lock(self) -> bool:
        try:
            await self.call_api("/leader")
        except UnavailableError:
            return False
        return True

    def _build_control_configuration(self, files: Path) -> dict[str, Any]:
        authority, certificate, key = (
            str(files / name) for name in (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME)
        )
        etcd = {"hosts": self._patroni.etcd_addresses, "protocol": "https"}
        return {
            "scope": self._patroni.scope,
            "namespace": self.store.namespace,
            "etcd3": {**etcd, "cacert": authority, "cert": certificate, "key": key},
            "ctl": {"cacert": authority, "certfile": certificate, "keyfile": key},
        }

    def _build_configuration(self, postgresql: dict[str, Any], etcd_address: str) -> dict[str, Any]:
        """Without a `bootstrap` section, Patroni never initializes an empty data directory."""
        files = self._directory.child_path
        control = self._build_control_configuration(files)
        # Patroni would cache a member list that is incomplete. But with `use_proxies`, it exits
        # unless the first host answers.
        hosts = sorted(self._patroni.etcd_addresses, key=lambda address: address != etcd_address)
        control["etcd3"] |= {"hosts": hosts, "use_proxies": True}
        return control | {
            "name": self._settings.name,
            "log": {"level": "INFO", "deduplicate_heartbeat_logs": True},
            "watchdog": {"mode": "off"},
            "restapi": {
                **self._build_addresses(self._patroni.api_address),
                "cafile": str(files / CA_FILE_NAME),
                "certfile": str(files / CERTIFICATE_FILE_NAME),
                "keyfile": str(files / KEY_FILE_NAME),
                "verify_client": "required",
            },
            "postgresql": postgresql,
        }

    def _build_postgresql_section(
        self, programs: Path, parameters: dict[str, str]
    ) -> dict[str, Any]:
        password = self._context.get_credentials().passwords[SUPERUSER_ROLE]
        login = {"username": SUPERUSER_ROLE, "password": password}
        return {
            **self._build_addresses(self._settings.get_own_address().sql_address),
            "data_dir": str(self._directory.child_path / "pgdata"),
            "pgpass": str(self._directory.child_path / "pgpass"),
            "bin_dir": str(programs),
            "authentication": {"superuser": login, "replication": login},
            "parameters": parameters,
            "basebackup": {"checkpoint": "fast", "slot": self._settings.slot_name},
            "use_pg_rewind": True,
            # Only the supervisor erases data, whatever the dynamic configuration has.
            "remove_data_directory_on_rewind_failure": False,
            "remove_data_directory_on_diverged_timelines": False,
        }

    def _build_addresses(self, address: str) -> dict[str, str]:
        host, port = self._context.get_listen_address(address)
        return {"listen": f"{host}:{port}", "connect_address": address}
