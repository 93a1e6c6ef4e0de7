"""Checks the bearer token of an admin API request."""

import hashlib

from aiohttp import web

from tenantshift.protocol.errors import UnauthorizedError
from tenantshift.runtime.credentials import Credentials, contains_token


class ForbiddenError(UnauthorizedError):
    http_status = 403


def authorize_request(request: web.Request, credentials: Credentials, *, is_read_only: bool) -> str:
    """Return an ID that tells the accepted token from others without revealing it."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    accepted_tokens = credentials.admin_tokens + credentials.read_only_tokens
    if scheme.lower() != "bearer" or not contains_token(accepted_tokens, token):
        raise UnauthorizedError(
            "the token is missing or is not an admin or read-only token of this fleet: "
            "`tenantshift token show` prints one"
        )
    if not is_read_only and not contains_token(credentials.admin_tokens, token):
        raise ForbiddenError("the read-only token cannot change the fleet: use the admin token")
    return hashlib.sha256(token.encode()).hexdigest()[:8]
