"""Reports TLS files that PgBouncer's user cannot read. It opens some only at a server login."""

import asyncio
from collections.abc import Mapping

from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.problems import Problem
from tenantshift.runtime.child_process import ServiceDirectory

CHECK_INTERVAL_SECONDS = 5.0


class TlsFileMonitor:
    """`parameters` are the operator's. The supervisor writes the other TLS files itself."""

    def __init__(self, directory: ServiceDirectory, parameters: Mapping[str, str]) -> None:
        self._directory = directory
        self._paths = {
            name: path
            for name, path in parameters.items()
            if path and name.startswith("server_tls_") and name.endswith("_file")
        }
        self.problems: list[Problem] = []

    async def monitor_files(self) -> None:
        while self._paths:
            self.problems = [
                Problem(
                    kind="pgbouncer_tls_file_unreadable",
                    message=f"cannot read {name}={path}, so its logins to servers can fail",
                    next_step="give PgBouncer's user access to that file",
                    is_critical=True,
                )
                for name, path in self._paths.items()
                if await self._is_unreadable(path)
            ]
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _is_unreadable(self, path: str) -> bool:
        try:
            await self._directory.run_child(["test", "-r", path])
        except RefusedError:
            return True
        except OSError:  # A failed fork proves nothing, and must not end the supervisor.
            pass
        return False
