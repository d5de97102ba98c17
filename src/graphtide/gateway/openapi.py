"""The OpenAPI document, made from the table of routes and from the types that parse requests."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple

import msgspec
from starlette.requests import Request
from starlette.responses import Response

from graphtide.gateway.messages import ARROW, JSON, MAX_BODY_BYTES, Failure
from graphtide.protocol.tokens import Role
from graphtide.tables.json_updates import IdText

_ABOUT = (
    "Writes and reads with the same promises as the Python client's. Ids, positions and sequences "
    "have up to 63 bits, so they are sent back as strings. Send them as strings too, if your JSON "
    "library rounds numbers beyond 2^53."
)
_FAILURES = {
    400: "InvalidInput: nothing was applied.",
    401: "Unauthorized: the token is missing or wrong.",
    403: "Unauthorized: the token is too weak.",
    404: "NotFound: there is no such path.",
    413: f"InvalidInput: the body has more than {MAX_BODY_BYTES:,} bytes.",
    415: "InvalidInput: the body is neither JSON nor Arrow.",
    429: "Overloaded: no attempt has applied the write. Try later.",
    503: "Unavailable: the read timed out, or this gateway could not take the request.",
    504: "OutcomeUnknown: it may yet take effect. Repeat it, with any writer and sequence given.",
}
_REFERENCE = "#/components/schemas/{name}"
_TEXT = {"text/plain": {"schema": {"type": "string"}}}


class Operation(NamedTuple):
    """One method on one path. It is named after its endpoint."""

    method: str
    path: str
    endpoint: Callable[[Request], Awaitable[Response]]
    role: Role | None  # None if anybody may call it
    summary: str
    query: type | None = None
    body: type | None = None
    answer: type | None = None  # None for plain text
    arrow_body: str | None = None  # what it holds, if it may be Arrow
    arrow_answer: str | None = None
    failures: tuple[int, ...] = ()


def document(operations: Sequence[Operation]) -> dict[str, Any]:
    messages = [kind for each in operations for kind in (each.body, each.answer) if kind]
    _, schemas = msgspec.json.schema_components([*messages, Failure], ref_template=_REFERENCE)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Graphtide", "version": "1", "description": _ABOUT},
        "paths": {each.path: {each.method.lower(): _describe(each)} for each in operations},
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe(operation: Operation) -> dict[str, Any]:
    described: dict[str, Any] = {
        "operationId": operation.endpoint.__name__,
        "summary": operation.summary,
        "parameters": _parameters(operation),
        "responses": _responses(operation),
    }
    if operation.role is not None:
        described["security"] = [{"token": []}]
        described["description"] = f"Needs the {operation.role.label} token, or a stronger one."
    if operation.body:
        content = _content(operation.body, operation.arrow_body)
        described["requestBody"] = {"required": True, "content": content}
    return described


def _parameters(operation: Operation) -> list[dict[str, Any]]:
    parameters = []
    if "{id}" in operation.path:
        schema = msgspec.json.schema(IdText)
        parameters.append({"name": "id", "in": "path", "required": True, "schema": schema})
    if operation.query:
        fields = msgspec.json.schema(operation.query)["$defs"][operation.query.__name__]
        parameters += [
            {
                "name": name,
                "in": "query",
                "description": schema.pop("description"),
                "schema": schema,
            }
            for name, schema in fields["properties"].items()
        ]
    return parameters


def _responses(operation: Operation) -> dict[str, Any]:
    answer = _content(operation.answer, operation.arrow_answer) if operation.answer else _TEXT
    responses = {"200": {"description": "Done.", "content": answer}}
    if operation.role is None:  # a probe, which says no more than "up" or "down"
        down = {"description": "Down.", "content": _TEXT}
        return responses | {str(status): down for status in operation.failures}
    for status in sorted({401, *operation.failures}):
        responses[str(status)] = {"description": _FAILURES[status], "content": _content(Failure)}
    return responses


def _content(kind: type, arrow: str | None = None) -> dict[str, Any]:
    content = {JSON: {"schema": {"$ref": _REFERENCE.format(name=kind.__name__)}}}
    if arrow:
        content[ARROW] = {"schema": {"type": "string", "format": "binary", "description": arrow}}
    return content
