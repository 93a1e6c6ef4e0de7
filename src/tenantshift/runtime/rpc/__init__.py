"""The TCP transport of `protocol.network`."""

from tenantshift.runtime.rpc.client import TcpNetwork
from tenantshift.runtime.rpc.framing import MAX_FRAME_BYTES, PROTOCOL_VERSION
from tenantshift.runtime.rpc.server import MAX_CONNECTIONS, RpcServer

__all__ = ["MAX_CONNECTIONS", "MAX_FRAME_BYTES", "PROTOCOL_VERSION", "RpcServer", "TcpNetwork"]
