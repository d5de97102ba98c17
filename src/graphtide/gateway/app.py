"""Which requests there are, who may make each, and how errors are sent back."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route, Router
from starlette.types import ASGIApp, Receive, Scope, Send

from graphtide.client.read.queries import ORIGIN
from graphtide.gateway import messages
from graphtide.gateway.backend import Backend
from graphtide.gateway.channel import Hold
from graphtide.gateway.data import DataEndpoints, json_response
from graphtide.gateway.messages import ErrorName, Failure
from graphtide.gateway.openapi import Operation, document
from graphtide.gateway.operations import PAGE_FILES, OperationsEndpoints
from graphtide.gateway.overview import Overview
from graphtide.gateway.requests import authorize
from graphtide.protocol.access import LOG_PATH, LogLocation
from graphtide.protocol.errors import (
    InvalidInput,
    OutcomeUnknown,
    Overloaded,
    Unavailable,
    Unconfirmed,
)
from graphtide.protocol.histogram import Histogram
from graphtide.protocol.tokens import Role

Endpoint = Callable[[Request], Awaitable[Response]]

_MAX_MESSAGE_LENGTH = 2000  # one may quote the body, and is kept until the caller reads it
_ERRORS: dict[type[Exception], tuple[int, ErrorName]] = {
    InvalidInput: (400, "InvalidInput"),
    Overloaded: (429, "Overloaded"),
    OutcomeUnknown: (504, "OutcomeUnknown"),  # before the next, since `Unconfirmed` is both
    Unavailable: (503, "Unavailable"),
}
_REFUSALS: dict[int, ErrorName] = {
    401: "Unauthorized",
    403: "Unauthorized",
    404: "NotFound",
    503: "Unavailable",
}


def make_app(backend: Backend, front: Hold, token: str) -> ASGIApp:
    """Starlette's router by itself. Its layers of middleware would add a tenth to a small read."""
    watching, data = OperationsEndpoints(backend, front), DataEndpoints(backend)
    operations = [*_data_operations(data), *_watching_operations(watching)]
    reads, writes = backend.durations["read"], backend.durations["write"]
    timed: dict[Endpoint, Histogram] = {data.read: reads, data.vertex: reads, data.write: writes}
    described = document(operations)

    async def describe(_: Request) -> Response:
        return json_response(described)

    def route(method: str, path: str, endpoint: Endpoint, role: Role | None) -> Route:
        return Route(path, _Handler(endpoint, role, token, timed.get(endpoint)), methods=[method])

    routes = [
        *(route(each.method, each.path, each.endpoint, each.role) for each in operations),
        *(route("GET", path, watching.page, Role.READ) for path in PAGE_FILES),
        route("GET", "/openapi.json", describe, Role.READ),
    ]
    router = Router(routes, redirect_slashes=False)

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        scope["app"] = router  # which makes it raise its refusals, and not answer in plain text
        if (raw := scope.get("raw_path") or b"").startswith(b"/v1/vertices/"):
            scope["path"] = raw.decode("latin-1")  # still escaped, since an id may have a slash
        try:
            await router.app(scope, receive, send)
        except HTTPException as refusal:
            await _refusal(refusal)(scope, receive, send)

    return app


@dataclass(frozen=True)
class _Handler:
    endpoint: Endpoint
    role: Role | None
    token: str
    durations: Histogram | None  # failures count too, or the slowest requests would be left out

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request, began_s = Request(scope, receive), None
        try:
            if self.role is not None:
                await authorize(request, self.token, self.role)
            began_s = time.monotonic()
            ORIGIN.set(hash(request.client and request.client.host))
            response = await self.endpoint(request)
        except HTTPException as refusal:
            response = _refusal(refusal)
        except tuple(_ERRORS) as error:
            response = _failure(error)
        except asyncio.CancelledError:  # by the server, which would answer 500
            kind = Unconfirmed if self.role is Role.WRITE else Unavailable
            response = _failure(kind("this gateway is stopping"))
        if self.durations and began_s:
            self.durations.observe(time.monotonic() - began_s)
        if self.role is None:
            # A prober shows no token, so a connection that it kept would be dropped under it.
            response.headers["Connection"] = "close"
        await response(scope, receive, send)


def _data_operations(data: DataEndpoints) -> list[Operation]:
    return [
        Operation(
            *("POST", "/v1/write", data.write, Role.WRITE),
            "Save one batch of updates",
            query=messages.WriteQuery,
            body=messages.WriteRequest,
            answer=messages.Written,
            arrow_body="Uncompressed: op, src, dst, kind, features, attributes, type, time.",
            failures=(400, 403, 413, 415, 429, 503, 504),
        ),
        Operation(
            *("POST", "/v1/clock", data.advance_clock, Role.WRITE),
            "Advance a manual clock",
            query=messages.ClockQuery,
            body=messages.ClockRequest,
            answer=messages.Written,
            failures=(400, 403, 413, 503, 504),
        ),
        Operation(
            *("POST", "/v1/read", data.read, Role.READ),
            "Read embeddings",
            query=messages.AssumingQuery,
            body=messages.ReadRequest,
            answer=messages.Rows,
            arrow_body="The column id, uncompressed. Metadata: graphtide.seen, graphtide.assuming.",
            arrow_answer="If the body was Arrow: id, embedding, position, stale, and any clock.",
            failures=(400, 413, 415, 503),
        ),
        Operation(
            *("GET", "/v1/vertices/{id}", data.vertex, Role.READ),
            "Look at one vertex",
            query=messages.ModelQuery,
            answer=messages.Vertex,
            failures=(400, 404, 503),
        ),
        Operation(
            *("GET", "/v1/vertices/{id}/edges", data.edges, Role.ADMIN),
            "List a vertex's stored edges",
            query=messages.EdgesQuery,
            answer=messages.Edges,
            failures=(400, 403, 404, 503),
        ),
        Operation(
            *("POST", "/v1/features", data.features, Role.ADMIN),
            "Look at stored features",
            query=messages.ReadQuery,
            body=messages.FeaturesRequest,
            answer=messages.Features,
            failures=(400, 403, 413, 503),
        ),
        Operation("GET", LOG_PATH, data.log, Role.READ, "Where the log is", answer=LogLocation),
    ]


def _watching_operations(watch: OperationsEndpoints) -> list[Operation]:
    return [
        Operation("GET", "/v1/status", watch.status, Role.READ, "An overview", answer=Overview),
        Operation("GET", "/metrics", watch.metrics, Role.READ, "The cluster's metrics"),
        Operation("GET", "/metrics/workers", watch.worker_metrics, Role.READ, "Each worker's"),
        Operation("GET", "/healthz", watch.health, None, "Whether this gateway is running"),
        Operation("GET", "/readyz", watch.readiness, None, "Whether it can read", failures=(503,)),
    ]


def _failure(error: Exception) -> Response:
    status, name = next(found for kind, found in _ERRORS.items() if isinstance(error, kind))
    failure = Failure(name, str(error)[:_MAX_MESSAGE_LENGTH].encode(errors="replace").decode())
    if isinstance(error, OutcomeUnknown) and error.writer:
        failure.writer, failure.sequence = error.writer, str(error.sequence)
    response = json_response(failure, status)
    if isinstance(error, Overloaded):
        response.headers["Retry-After"] = "1"
    return response


def _refusal(error: HTTPException) -> Response:
    name = _REFUSALS.get(error.status_code, "InvalidInput")
    response = json_response(Failure(name, error.detail), error.status_code)
    response.headers.update(error.headers or {})
    return response
