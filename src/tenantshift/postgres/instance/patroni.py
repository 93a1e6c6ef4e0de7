"""Configures and runs Patroni, and calls its REST API."""

import asyncio
import base64
import contextlib
import http.client
import json
import os
import sys
import sysconfig
from pathlib import Path
from typing import Any

from tenantshift.postgres.instance.settings import InstanceSettings, PatroniSettings
from tenantshift.postgres.settings_check import PATRONI_DYNAMIC_PARAMETERS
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

REQUEST_TIMEOUT_SECONDS = 3.0
RETRY_INTERVAL_SECONDS = 0.1
CONTROL_FILE_NAME = "patronictl.yml"

_DYNAMIC_CONFIGURATION: dict[str, Any] = {
    "ttl": 20,  # Patroni's minimum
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


class Patroni:
    """The keys of each initialized data directory have their own namespace in etcd."""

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
        self._namespace = f"/tenantshift/{system_identifier}/"
        self._tls = create_client_context(Path(patroni.tls_directory))

    async def run(self, programs: Path, parameters: dict[str, str], promotion_socket: str) -> None:
        self._directory.copy_tls_files(Path(self._patroni.tls_directory))
        control = self._build_control_configuration(self._directory.path.absolute())
        write_service_file(self._directory.path / CONTROL_FILE_NAME, json.dumps(control, indent=2))
        await self._store_dynamic_configuration(parameters)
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
            postgresql = self._build_postgresql_section(programs, parameters) | {
                "bin_name": {"postgres": f"{share_directory(Path(__file__).parent)}/postgres.sh"},
                "pre_promote": f"{python} -S -P -m {__package__}.pre_promote {promotion_socket}",
            }
            variables = {
                "PATRONI_CONFIGURATION": json.dumps(self._build_configuration(postgresql)),
                "POSTGRES_PROGRAM": str(programs / "postgres"),
                "PGTCPUSERTIMEOUT": _SOCKET_TIMEOUT_MS,
                "PYTHONHOME": str(python_home),
                "PYTHONPATH": os.pathsep.join(map(str, module_paths)),
            }
            if sysconfig.get_config_var("Py_ENABLE_SHARED"):
                variables["LD_LIBRARY_PATH"] = str(python_home / "lib")
            argv = [python, "-S", "-P", "-m", f"{__package__}.reaper"]
            await self._directory.run_child(argv, variables=variables, descriptors=descriptors)

    async def call_api(self, path: str, body: object = None) -> str:
        return await self._send_request(self._patroni.api_address, path, body)

    def _build_control_configuration(self, files: Path) -> dict[str, Any]:
        authority, certificate, key = (
            str(files / name) for name in (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME)
        )
        etcd = {"hosts": self._patroni.etcd_addresses, "protocol": "https", "use_proxies": True}
        return {
            "scope": self._patroni.scope,
            "namespace": self._namespace,
            "etcd3": {**etcd, "cacert": authority, "cert": certificate, "key": key},
            "ctl": {"cacert": authority, "certfile": certificate, "keyfile": key},
        }

    def _build_configuration(self, postgresql: dict[str, Any]) -> dict[str, Any]:
        """Without a `bootstrap` section, Patroni never initializes an empty data directory."""
        files = self._directory.child_path
        return self._build_control_configuration(files) | {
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
            "basebackup": {"checkpoint": "fast"},
            "use_pg_rewind": True,
            "remove_data_directory_on_rewind_failure": True,
        }

    def _build_addresses(self, address: str) -> dict[str, str]:
        host, port = self._context.get_listen_address(address)
        return {"listen": f"{host}:{port}", "connect_address": address}

    async def _store_dynamic_configuration(self, parameters: dict[str, str]) -> None:
        """Wait for etcd, and apply the fleet's settings. Other keys, such as `pause`, are kept.

        Also release a leader lock from before the restart, which Patroni does up to 4 s later.
        """
        key, leader_key = (
            _encode_base64(f"{self._namespace}{self._patroni.scope}/{name}")
            for name in ("config", "leader")
        )
        own_name = _encode_base64(self._settings.name)
        release = {
            "compare": [{"key": leader_key, "target": "VALUE", "value": own_name}],
            "success": [{"request_delete_range": {"key": leader_key}}],
        }
        shared = {name: parameters[name] for name in PATRONI_DYNAMIC_PARAMETERS & parameters.keys()}
        while True:
            for address in self._patroni.etcd_addresses:
                with contextlib.suppress(UnavailableError):
                    reply = await self._send_request(address, "/v3/kv/range", {"key": key})
                    items = json.loads(reply).get("kvs")
                    value = json.loads(base64.b64decode(items[0]["value"])) if items else {}
                    value |= _DYNAMIC_CONFIGURATION
                    value.setdefault("postgresql", {}).setdefault("parameters", {}).update(shared)
                    request = {"key": key, "value": _encode_base64(json.dumps(value))}
                    await self._send_request(address, "/v3/kv/put", request)
                    await self._send_request(address, "/v3/kv/txn", release)
                    return
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _send_request(self, address: str, path: str, body: object) -> str:
        """POST `body`, or GET if it is None."""
        connection = http.client.HTTPSConnection(
            address, timeout=REQUEST_TIMEOUT_SECONDS, context=self._tls
        )

        def exchange_messages() -> tuple[int, str]:
            with contextlib.closing(connection):
                arguments = ("GET", path) if body is None else ("POST", path, json.dumps(body))
                connection.request(*arguments)
                response = connection.getresponse()
                return response.status, response.read().decode()

        try:
            status, text = await asyncio.to_thread(exchange_messages)
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{address}{path} does not answer: {error}") from None
        if status >= http.HTTPStatus.BAD_REQUEST:
            raise UnavailableError(f"{address}{path} answered {status=}: {text}")
        return text


def _encode_base64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()
