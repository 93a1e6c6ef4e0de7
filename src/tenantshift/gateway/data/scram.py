"""Both sides of SCRAM-SHA-256 (RFC 5802), without I/O.

A client's proof reveals its ClientKey to whoever has the verifier. The gateway logs in to the
server with that key, so it needs no password.
"""

import base64
import hashlib
import hmac
import re
import secrets
from typing import NamedTuple

from tenantshift.gateway.data.errors import ProtocolError
from tenantshift.protocol.password_hashes import SCRAM_VERIFIER

MECHANISM = b"SCRAM-SHA-256"
BINDING_MECHANISM = b"SCRAM-SHA-256-PLUS"
_BINDING_HEADER = b"p=tls-server-end-point,,"

_NONCE = rb"([\x21-\x2b\x2d-\x7e]+)"
_KEY = rb"([A-Za-z0-9+/]{43}=)"
_CLIENT_FIRST = re.compile(rb"((?:[ny]|p=[^,]+),,)(n=[^,]*,r=%s(?:,[^,]+)*)" % _NONCE)
_CLIENT_FINAL = re.compile(rb"(c=([^,]+),r=%s(?:,[^,]+)*),p=%s" % (_NONCE, _KEY))
_SERVER_FIRST = re.compile(rb"r=%s,s=([^,]+),i=([1-9][0-9]{0,8})" % _NONCE)


class Verifier(NamedTuple):
    iteration_count: int
    salt: bytes
    stored_key: bytes
    server_key: bytes


def parse_verifier(text: str) -> Verifier | None:
    if not (match := SCRAM_VERIFIER.fullmatch(text)):
        return None
    return Verifier(int(match[1]), *map(base64.b64decode, (match[2], match[3], text[-44:])))


def _match_message(pattern: re.Pattern[bytes], message: bytes) -> re.Match[bytes]:
    if not (match := pattern.fullmatch(message)):
        raise ProtocolError("malformed SCRAM message")
    return match


def _create_nonce() -> bytes:
    return base64.b64encode(secrets.token_bytes(18))


def _apply_signature(value: bytes, stored_key: bytes, transcript: bytes) -> bytes:
    """Convert a ClientKey to a proof, or a proof to its ClientKey."""
    signature = hmac.digest(stored_key, transcript, "sha256")
    return (int.from_bytes(value) ^ int.from_bytes(signature)).to_bytes(len(signature))


def _build_server_final(server_key: bytes, transcript: bytes) -> bytes:
    return b"v=" + base64.b64encode(hmac.digest(server_key, transcript, "sha256"))


class ServerExchange:
    """The gateway's side of a client's login.

    `certificate_hash` is empty unless the gateway has offered `BINDING_MECHANISM`.
    """

    def __init__(
        self, verifier: Verifier, mechanism: bytes, client_first: bytes, certificate_hash: bytes
    ) -> None:
        self._verifier = verifier
        header, bare_message, nonce = _match_message(_CLIENT_FIRST, client_first).groups()
        # With "y", the client has seen no such offer, so somebody has removed it.
        choices = {(MECHANISM, b"n,,"): b""} | (
            {(BINDING_MECHANISM, _BINDING_HEADER): certificate_hash}
            if certificate_hash
            else {(MECHANISM, b"y,,"): b""}
        )
        if (mechanism, header) not in choices:
            raise ProtocolError("the SASL mechanism or its channel binding is not the offered one")
        self._binding = base64.b64encode(header + choices[mechanism, header])
        self._nonce = nonce + _create_nonce()
        salt = base64.b64encode(verifier.salt)
        self.server_first = b"r=%s,s=%s,i=%d" % (self._nonce, salt, verifier.iteration_count)
        self._transcript = bare_message + b"," + self.server_first

    def verify_proof(self, client_final: bytes) -> tuple[bytes, bytes] | None:
        """Return the ClientKey and the server's final message, or None for a wrong password."""
        signed_part, binding, nonce, proof = _match_message(_CLIENT_FINAL, client_final).groups()
        if (binding, nonce) != (self._binding, self._nonce):
            raise ProtocolError("the SCRAM response has another nonce or channel binding")
        transcript, stored_key = self._transcript + b"," + signed_part, self._verifier.stored_key
        client_key = _apply_signature(base64.b64decode(proof), stored_key, transcript)
        if not hmac.compare_digest(hashlib.sha256(client_key).digest(), stored_key):
            return None
        return client_key, _build_server_final(self._verifier.server_key, transcript)


class ClientExchange:
    """The gateway's side of its own login to a server."""

    def __init__(self) -> None:
        self._nonce = _create_nonce()
        self._transcript = b"n=,r=" + self._nonce
        self.client_first = b"n,," + self._transcript
        self.expected_server_final = b""

    def read_challenge(self, server_first: bytes) -> tuple[bytes, int]:
        """Return the server's salt and iteration count."""
        nonce, salt, iteration_count = _match_message(_SERVER_FIRST, server_first).groups()
        if not nonce.startswith(self._nonce):
            raise ProtocolError("the SCRAM challenge has another nonce")
        self._signed_part = b"c=biws,r=" + nonce
        self._transcript = b",".join((self._transcript, server_first, self._signed_part))
        return base64.b64decode(salt), int(iteration_count)

    def build_client_final(self, client_key: bytes, server_key: bytes) -> bytes:
        self.expected_server_final = _build_server_final(server_key, self._transcript)
        proof = _apply_signature(client_key, hashlib.sha256(client_key).digest(), self._transcript)
        return self._signed_part + b",p=" + base64.b64encode(proof)
