"""Handoff tokens: proof that a source has committed a handoff."""

import hashlib
import hmac

from tenantshift.protocol.types import CopyId

SERVER_KEY_BYTES = 32


def compute_token(server_key: bytes, target_copy: CopyId) -> bytes:
    """The token is derived, not stored, so it survives a restart or failover of the source."""
    return hmac.digest(server_key, str(target_copy).encode(), "sha256")


def hash_token(token: bytes) -> bytes:
    """The target learns only this hash before the commit point."""
    return hashlib.sha256(token).digest()
