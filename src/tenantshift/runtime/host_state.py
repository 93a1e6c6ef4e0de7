"""Lets the other hosts' `up` read what this host has stored in its `deployment.json`.

Every process of a host shares one port for this, so any running one can answer.
"""

import asyncio
from pathlib import Path

import msgspec

from tenantshift.protocol.network import Dispatcher, Request
from tenantshift.runtime.stored_json import decode_stored_json


class HostState(msgspec.Struct):
    """This field of the launcher's `Deployment`."""

    ports: dict[str, dict[str, int]] = {}


class ReadHostState(Request[HostState], frozen=True):
    host_addresses: list[str]


def build_host_dispatcher(deployment_file: Path) -> Dispatcher:
    def read_state(request: ReadHostState) -> HostState:
        state = decode_stored_json(deployment_file.read_bytes(), HostState, deployment_file)
        addresses = state.ports.keys() & request.host_addresses
        return HostState({address: state.ports[address] for address in addresses})

    dispatcher = Dispatcher()
    dispatcher.register(ReadHostState, lambda request: asyncio.to_thread(read_state, request))
    return dispatcher
