"""Reads and changes Patroni's keys in etcd. Each system identifier has its own namespace."""

import asyncio
import base64
import contextlib
import http.client
import json
import ssl
from typing import Any

import structlog

from tenantshift.postgres.instance.settings import InstanceSettings, PatroniSettings
from tenantshift.protocol.errors import UnavailableError

REQUEST_TIMEOUT_SECONDS = 3.0
RETRY_INTERVAL_SECONDS = 0.1

logger = structlog.get_logger()


async def send_request(tls: ssl.SSLContext, address: str, path: str, body: object) -> str:
    """POST `body`, or GET if it is None."""
    connection = http.client.HTTPSConnection(address, timeout=REQUEST_TIMEOUT_SECONDS, context=tls)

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


class PatroniStore:
    def __init__(
        self,
        settings: InstanceSettings,
        patroni: PatroniSettings,
        tls: ssl.SSLContext,
        system_identifier: int,
    ) -> None:
        self._name = settings.name
        self._patroni = patroni
        self._tls = tls
        self.namespace = f"/tenantshift/{system_identifier}/"
        # Member N runs on the host of instance N, so it is the last to become unreachable.
        index = settings.instances.index(settings.get_own_address())
        self._local_addresses = patroni.etcd_addresses[index : index + 1]
        self._addresses = sorted(
            patroni.etcd_addresses, key=lambda address: address not in self._local_addresses
        )

    async def store_configuration(self, values: dict[str, Any], parameters: dict[str, str]) -> str:
        """Update the dynamic configuration, and return the etcd member that answered.

        Also release a leader lock from before the restart, which Patroni does up to 4 s later.
        """
        logged_errors = set()
        while True:
            for address in self._patroni.etcd_addresses:
                try:
                    value = (await self._read_value(address, "config") or {}) | values
                    section = value.setdefault("postgresql", {})
                    section.setdefault("parameters", {}).update(parameters)
                    request = self._build_put("config", json.dumps(value))
                    await self._call_member(address, "kv/put", request)
                    await self._delete_leader_key(address)
                    return address
                except UnavailableError as error:
                    if str(error) not in logged_errors:
                        logged_errors.add(str(error))
                        logger.warning("patroni_waits_for_etcd", error=str(error))
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def reserve_timeline(self, newest_timeline: int, lsn: int) -> int | None:
        """Return an unused timeline above `newest_timeline`, or None without the leader lock.

        Patroni records a timeline only after the promotion. Until then, the old primary could
        take the leader lock again, without `pre_promote`.
        """
        for address in self._addresses:
            with contextlib.suppress(UnavailableError):
                history = await self._read_value(address, "history") or []
                ended_timeline = max([newest_timeline, *(int(line[0]) + 1 for line in history)])
                history.append([ended_timeline, lsn, "promotion approved"])
                put = {"request_put": self._build_put("history", json.dumps(history))}
                is_stored = await self._apply_if_leader(address, self._name, put)
                return ended_timeline + 1 if is_stored else None
        return None

    async def can_release_leader_lock(self) -> bool:
        """Return whether etcd says that this instance has the lock, and Patroni is not paused."""
        read = {"request_range": {"key": self._encode_key("leader")}}
        for address in self._addresses:
            with contextlib.suppress(UnavailableError):
                is_paused = await self._is_paused(address)
                return not is_paused and await self._apply_if_leader(address, self._name, read)
        return False

    async def release_leader_lock(self) -> None:
        """Patroni and PostgreSQL must not run. If no etcd member answers, the lock expires."""
        for address in self._addresses:
            with contextlib.suppress(UnavailableError):
                await self._delete_leader_key(address)
                return

    async def take_leader_lock(self, holder_name: str) -> bool:
        """Move the lock from `holder_name` to this instance's Patroni, unless that is paused.

        After a deletion, a holder that still reaches etcd would take the lock again, and the
        election would wait 2 s for one that does not answer.
        """
        for address in self._addresses:
            with contextlib.suppress(UnavailableError):
                member = await self._read_item(address, f"members/{self._name}")
                if not member or await self._is_paused(address):
                    return False
                put = self._build_put("leader", self._name) | {"lease": member["lease"]}
                return await self._apply_if_leader(address, holder_name, {"request_put": put})
        return False

    async def move_etcd_leadership(self) -> None:
        """Make another member lead etcd, if the one on this host does.

        Patroni's requests would otherwise wait for up to 6 s after the loss of this host.
        """
        for local_address in self._local_addresses:
            status = await self._call_member(local_address, "maintenance/status", {})
            if status.get("leader") != status["header"]["member_id"]:
                return
            for address in self._addresses[1:]:
                with contextlib.suppress(UnavailableError):
                    other = await self._call_member(address, "maintenance/status", {})
                    # A transfer blocks all writes until its target has the whole log.
                    if int(other.get("raftIndex", 0)) >= int(status["raftIndex"]):
                        path = "maintenance/transfer-leadership"
                        request = {"targetID": other["header"]["member_id"]}
                        await self._call_member(local_address, path, request)
                        return

    async def _is_paused(self, address: str) -> bool:
        return bool((await self._read_value(address, "config") or {}).get("pause"))

    async def _delete_leader_key(self, address: str) -> None:
        deletion = {"request_delete_range": {"key": self._encode_key("leader")}}
        await self._apply_if_leader(address, self._name, deletion)

    async def _apply_if_leader(self, address: str, holder_name: str, operation: object) -> bool:
        """etcd applies `operation` only if the instance `holder_name` has the leader lock."""
        condition = {"target": "VALUE", **self._build_put("leader", holder_name)}
        transaction = {"compare": [condition], "success": [operation]}
        return bool((await self._call_member(address, "kv/txn", transaction)).get("succeeded"))

    def _encode_key(self, name: str) -> str:
        return _encode_base64(f"{self.namespace}{self._patroni.scope}/{name}")

    def _build_put(self, name: str, value: str) -> dict[str, str]:
        return {"key": self._encode_key(name), "value": _encode_base64(value)}

    async def _read_item(self, address: str, name: str) -> Any:
        reply = await self._call_member(address, "kv/range", {"key": self._encode_key(name)})
        return next(iter(reply.get("kvs", ())), None)

    async def _read_value(self, address: str, name: str) -> Any:
        item = await self._read_item(address, name)
        return item and json.loads(base64.b64decode(item["value"]))

    async def _call_member(self, address: str, path: str, body: object) -> Any:
        return json.loads(await send_request(self._tls, address, f"/v3/{path}", body))
