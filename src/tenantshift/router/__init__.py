"""The client library: caches routes and follows tenants as they move. See docs/routing.md."""

from tenantshift.protocol.data import Precondition, RowResult
from tenantshift.router.connect import connect_router
from tenantshift.router.router import Router
from tenantshift.router.rows import RowClient

__all__ = ["Precondition", "Router", "RowClient", "RowResult", "connect_router"]
