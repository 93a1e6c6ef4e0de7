"""Handoff tokens: proof that a source has committed a handoff."""

import hashlib
import hmac

from tenantshift.protocol.types import CopyId

SERVER_KEY_BYTES = 32


def compute_token(
    server_key: bytes, target_copy: CopyId, lsn: int | None, run_number: int = 0
) -> bytes:
    """Return the token that activates `target_copy` if that run prepared it at `lsn`.

    A target whose disk is old may hold an earlier prepare, which lacks acknowledged writes.
    `lsn` is None in the records of version 0.1.
    """
    message = str(target_copy) if lsn is None else f"{target_copy}/{lsn}"
    if run_number:
        message += f"/{run_number}"
    return hmac.digest(server_key, message.encode(), "sha256")


def hash_token(token: bytes) -> bytes:
    """The target learns only this hash before the commit point."""
    return hashlib.sha256(token).digest()
