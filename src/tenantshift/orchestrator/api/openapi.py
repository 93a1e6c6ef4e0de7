"""Generates the OpenAPI document from the route table."""

import inspect
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from tenantshift.orchestrator.api.routes import HttpRoute
from tenantshift.protocol.admin import ErrorView, RequestAttempt

JsonObject = dict[str, Any]


def build_openapi_document(routes: Sequence[HttpRoute]) -> JsonObject:
    schemas = _SchemaCollector()
    paths: dict[str, JsonObject] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_route(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "tenantshift admin API", "version": version("tenantshift")},
        "security": [{"bearer": []}],
        "paths": paths,
        "components": {
            "schemas": schemas.components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


class _SchemaCollector:
    def __init__(self) -> None:
        self.components: JsonObject = {}

    def add_schema(self, value_type: Any) -> JsonObject:
        (schema,), components = msgspec.json.schema_components(
            [value_type], ref_template="#/components/schemas/{name}"
        )
        self.components |= components
        return schema

    def add_content(self, value_type: Any) -> JsonObject:
        return {"application/json": {"schema": self.add_schema(value_type)}}


def _describe_route(route: HttpRoute, schemas: _SchemaCollector) -> JsonObject:
    summary, _, description = (inspect.getdoc(route.handler) or "").partition("\n\n")
    success = (
        {"200": {"description": "Success.", "content": schemas.add_content(route.reply_type)}}
        if route.reply_type
        else {"204": {"description": "Success."}}
    )
    failure = {"description": "Failure.", "content": schemas.add_content(ErrorView)}
    operation: JsonObject = {
        "operationId": route.handler.__name__,
        "summary": summary,
        "description": description,
        "parameters": _describe_parameters(route, schemas),
        "responses": {**success, "default": failure},
    }
    if route.body_type:
        content = schemas.add_content(route.body_type)
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _describe_parameters(route: HttpRoute, schemas: _SchemaCollector) -> list[JsonObject]:
    parameters = [(name, "path", True, type_) for name, type_ in route.path_types.items()]
    query_types = [route.query_type, None if route.is_read_only else RequestAttempt]
    for query_type in filter(None, query_types):
        fields = msgspec.structs.fields(query_type)
        parameters += [(field.encode_name, "query", field.required, field.type) for field in fields]
    if not route.is_read_only:
        parameters.append(("If-Match", "header", route.discards_data, str))
    return [
        {"name": name, "in": location, "required": required, "schema": schemas.add_schema(type_)}
        for name, location, required, type_ in parameters
    ]
