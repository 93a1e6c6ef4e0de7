"""Lets the other hosts' `up` read what this host has stored in its `deployment.json`.

Every process of a host shares one port for this, so any running one can answer.
"""

import asyncio
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.runtime.stored_json import decode_stored_json

T = TypeVar("T")


class HostState(msgspec.Struct):
    """These fields of the launcher's `Deployment`."""

    ports: dict[str, dict[str, int]] = {}
    registered_servers: dict[str, Any] = {}
    edit_counts: dict[str, int] = {}


class ReadHostState(Request[HostState], frozen=True):
    host_addresses: list[str]
    server_names: list[str]


def _select_items(mapping: Mapping[str, T], keys: list[str]) -> dict[str, T]:
    return {key: mapping[key] for key in keys if key in mapping}


def build_host_dispatcher(deployment_file: Path) -> Dispatcher:
    def read_state(request: ReadHostState) -> HostState:
        state = decode_stored_json(deployment_file.read_bytes(), HostState, deployment_file)
        return HostState(
            _select_items(state.ports, request.host_addresses),
            _select_items(state.registered_servers, request.server_names),
            _select_items(state.edit_counts, request.server_names),
        )

    dispatcher = Dispatcher()
    dispatcher.register(ReadHostState, lambda request: asyncio.to_thread(read_state, request))
    return dispatcher
