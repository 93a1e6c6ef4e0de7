"""Checks the bearer token of an admin API request."""

import hashlib
from typing import NamedTuple

from aiohttp import web

from tenantshift.protocol.errors import ForbiddenError, UnauthorizedError
from tenantshift.runtime.credentials import Credentials, contains_token


class AcceptedToken(NamedTuple):
    id: str  # tells the token from others without revealing it
    is_admin: bool


def authorize_request(
    request: web.Request, credentials: Credentials, *, is_read_only: bool
) -> AcceptedToken:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    accepted_tokens = credentials.admin_tokens + credentials.read_only_tokens
    if scheme.lower() != "bearer" or not contains_token(accepted_tokens, token):
        raise UnauthorizedError(
            "the token is missing or is not an admin or read-only token of this fleet: "
            "`tenantshift token show` prints one"
        )
    is_admin = contains_token(credentials.admin_tokens, token)
    if not is_read_only and not is_admin:
        raise ForbiddenError("the read-only token cannot change the fleet: use the admin token")
    return AcceptedToken(hashlib.sha256(token.encode()).hexdigest()[:8], is_admin)
