"""Checks a client's password, and answers a server's challenge with what the client proved."""

import hashlib
import hmac
import re
import secrets
from dataclasses import dataclass, field

from tenantshift.gateway.data import scram
from tenantshift.gateway.data.connection import Connection
from tenantshift.gateway.data.errors import BackendError, FatalError, ProtocolError, SqlState
from tenantshift.gateway.data.messages import (
    AUTHENTICATION,
    ERROR_RESPONSE,
    MAX_SMALL_MESSAGE_BYTES,
    PASSWORD,
    AuthenticationCode,
    build_authentication,
    build_message,
    pack_integer,
    parse_error,
)
from tenantshift.gateway.interface import Admission
from tenantshift.protocol.password_hashes import (
    DEFAULT_ITERATION_COUNT,
    MAX_ITERATION_COUNT,
    compute_md5_verifier,
    compute_scram_keys,
    is_hash_of_password,
)

_MD5_VERIFIER = re.compile("md5[0-9a-f]{32}")
_MOCK_SALT_KEY = secrets.token_bytes(32)


@dataclass(frozen=True)
class Secret:
    """What a client has proved: that it knows the password of `verifier`."""

    role: str
    verifier: str = field(repr=False)
    client_key: bytes = field(repr=False)  # empty for an MD5 hash
    stored_password: str | None = field(repr=False)

    def get_password(self) -> str | None:
        """Return the fleet's password for the role, if it is the one that the client knows."""
        password = self.stored_password
        is_known = password and is_hash_of_password(self.verifier, self.role, password)
        return password if is_known else None

    def matches_verifier(self, verifier: str | None) -> bool:
        if verifier is None or verifier == self.verifier:
            return verifier is not None
        password = self.get_password()
        return password is not None and is_hash_of_password(verifier, self.role, password)


def _compute_md5_response(verifier: str, salt: bytes) -> bytes:
    return b"md5%s\0" % hashlib.md5(verifier[3:].encode() + salt).hexdigest().encode()


def _create_mock_verifier(role: str) -> scram.Verifier:
    """Return a verifier that no password matches, so a client cannot tell which roles exist."""
    salt = hmac.digest(_MOCK_SALT_KEY, role.encode(), "sha256")[:16]
    return scram.Verifier(DEFAULT_ITERATION_COUNT, salt, bytes(32), bytes(32))


async def _challenge_client(client: Connection, code: AuthenticationCode, body: bytes) -> bytes:
    client.send_bytes(build_authentication(code, body))
    kind, response = await client.read_message(MAX_SMALL_MESSAGE_BYTES)
    if kind != PASSWORD:
        raise ProtocolError(f"expected a password response, got message type {kind}")
    return response


async def authenticate_client(
    client: Connection, role: str, admission: Admission, certificate_hash: bytes
) -> Secret:
    verifier = admission.verifier or ""
    if _MD5_VERIFIER.fullmatch(verifier):
        salt = secrets.token_bytes(4)
        response = await _challenge_client(client, AuthenticationCode.MD5, salt)
        if hmac.compare_digest(response, _compute_md5_response(verifier, salt)):
            return Secret(role, verifier, b"", admission.stored_password)
    elif client_key := await _verify_scram_proof(
        client, scram.parse_verifier(verifier) or _create_mock_verifier(role), certificate_hash
    ):
        return Secret(role, verifier, client_key, admission.stored_password)
    if not admission.is_fresh:  # The password may have changed, or the role may be new.
        message = f'the password of user "{role}" cannot be checked while no agent answers'
        raise FatalError(SqlState.CANNOT_CONNECT_NOW, message)
    raise FatalError(SqlState.INVALID_PASSWORD, f'password authentication failed for user "{role}"')


async def _verify_scram_proof(
    client: Connection, verifier: scram.Verifier, certificate_hash: bytes
) -> bytes | None:
    """Return the ClientKey, or None for a wrong password."""
    offer = (scram.BINDING_MECHANISM + b"\0" if certificate_hash else b"") + scram.MECHANISM
    response = await _challenge_client(client, AuthenticationCode.SASL, offer + b"\0\0")
    mechanism, _, data = response.partition(b"\0")
    if int.from_bytes(data[:4]) != len(data) - 4:
        raise ProtocolError("invalid SASL initial response")
    exchange = scram.ServerExchange(verifier, mechanism, data[4:], certificate_hash)
    code = AuthenticationCode.SASL_CONTINUE
    result = exchange.verify_proof(await _challenge_client(client, code, exchange.server_first))
    if result is None:
        return None
    client_key, server_final = result
    client.send_bytes(build_authentication(AuthenticationCode.SASL_FINAL, server_final))
    return client_key


async def _read_challenge(server: Connection, *expected_codes: int) -> tuple[int, bytes]:
    kind, body = await server.read_message(MAX_SMALL_MESSAGE_BYTES)
    if kind == ERROR_RESPONSE:
        raise parse_error(body)
    if kind != AUTHENTICATION or (code := int.from_bytes(body[:4])) not in expected_codes:
        raise ProtocolError("the server requests an unsupported authentication method")
    return code, body[4:]


def _require_password(secret: Secret) -> str:
    if (password := secret.get_password()) is None:
        message = f'the server does not accept the password proof of user "{secret.role}"'
        raise BackendError(SqlState.INVALID_PASSWORD, message)
    return password


async def authenticate_to_server(server: Connection, secret: Secret) -> None:
    codes = AuthenticationCode
    code, body = await _read_challenge(server, codes.OK, codes.CLEARTEXT, codes.MD5, codes.SASL)
    if code == codes.OK:
        return
    if code == codes.SASL:
        await _send_scram_proof(server, secret)
    elif code == codes.CLEARTEXT:
        server.send_bytes(build_message(PASSWORD, _require_password(secret).encode() + b"\0"))
    else:
        verifier = secret.verifier
        if secret.client_key:
            verifier = compute_md5_verifier(secret.role, _require_password(secret))
        server.send_bytes(build_message(PASSWORD, _compute_md5_response(verifier, body)))
    await _read_challenge(server, codes.OK)


async def _send_scram_proof(server: Connection, secret: Secret) -> None:
    exchange = scram.ClientExchange()
    response = pack_integer(len(exchange.client_first)) + exchange.client_first
    server.send_bytes(build_message(PASSWORD, scram.MECHANISM + b"\0" + response))
    _, server_first = await _read_challenge(server, AuthenticationCode.SASL_CONTINUE)
    salt, iteration_count = exchange.read_challenge(server_first)
    verifier = scram.parse_verifier(secret.verifier)
    if verifier and (verifier.salt, verifier.iteration_count) == (salt, iteration_count):
        keys = secret.client_key, verifier.server_key
    else:
        password = _require_password(secret)
        if iteration_count > MAX_ITERATION_COUNT:
            raise ProtocolError(f"the server's {iteration_count=} exceeds {MAX_ITERATION_COUNT}")
        keys = compute_scram_keys(password, salt, iteration_count)
    server.send_bytes(build_message(PASSWORD, exchange.build_client_final(*keys)))
    _, server_final = await _read_challenge(server, AuthenticationCode.SASL_FINAL)
    if not hmac.compare_digest(server_final, exchange.expected_server_final):
        raise ProtocolError("the server's SCRAM signature is wrong")
