"""The route table. A handler's signature defines both its validation and its OpenAPI entry.

A handler is `async def name(context, <path parameters>, query: Input, body: Input) -> View`, where
every parameter but `context` is optional. The first line of its docstring is its summary.
"""

import re
import typing
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, TypeVar

Handler = Callable[..., Awaitable[Any]]
HandlerT = TypeVar("HandlerT", bound=Handler)


@dataclass(frozen=True)
class HttpRoute:
    method: str
    path: str
    handler: Handler
    is_read_only: bool  # accepts the read-only token, and is not recorded in the event log
    discards_data: bool  # requires `If-Match`
    needs_witness: bool  # False if undoing it only makes its server wait for the operator again
    path_types: dict[str, Any]
    query_type: Any  # None: no query string
    body_type: Any  # None: no request body
    reply_type: Any  # None: the status is 204


class HttpRouteTable(list[HttpRoute]):
    def add_route(
        self,
        method: str,
        path: str,
        *,
        is_read_only: bool = False,
        discards_data: bool = False,
        needs_witness: bool = True,
    ) -> Callable[[HandlerT], HandlerT]:
        """Return a decorator that registers a handler. A GET route is always read-only."""

        def register_handler(handler: HandlerT) -> HandlerT:
            types = typing.get_type_hints(handler, include_extras=True)
            route = HttpRoute(
                method=method,
                path=path,
                handler=handler,
                is_read_only=is_read_only or method == "GET",
                discards_data=discards_data,
                needs_witness=needs_witness,
                path_types={name: types[name] for name in re.findall(r"\{(\w+)\}", path)},
                query_type=types.get("query"),
                body_type=types.get("body"),
                reply_type=None if types["return"] is type(None) else types["return"],
            )
            self.append(route)
            return handler

        return register_handler
