"""Which requests there are, who may make each, and how errors are sent back."""

from collections.abc import Awaitable, Callable

from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from graphtide.gateway import messages
from graphtide.gateway.backend import Backend
from graphtide.gateway.data import DataEndpoints, json_response
from graphtide.gateway.messages import ErrorName, Failure
from graphtide.gateway.monitor import Monitor
from graphtide.gateway.openapi import Operation, document
from graphtide.gateway.operations import PAGE_FILES, OperationsEndpoints
from graphtide.gateway.overview import Overview
from graphtide.gateway.requests import authorize
from graphtide.protocol.access import LOG_PATH, LogLocation
from graphtide.protocol.errors import InvalidInput, OutcomeUnknown, Overloaded, Unavailable
from graphtide.protocol.tokens import Role

Endpoint = Callable[[Request], Awaitable[Response]]

_MAX_MESSAGE_LENGTH = 2000  # one may quote the body, and is kept until the caller reads it
_ERRORS: dict[type[Exception], tuple[int, ErrorName]] = {
    InvalidInput: (400, "InvalidInput"),
    Overloaded: (429, "Overloaded"),
    Unavailable: (503, "Unavailable"),
    OutcomeUnknown: (504, "OutcomeUnknown"),
}
_REFUSALS: dict[int, ErrorName] = {
    401: "Unauthorized",
    403: "Unauthorized",
    404: "NotFound",
    503: "Unavailable",
}


def make_app(backend: Backend, monitor: Monitor, token: str) -> Starlette:
    watching = OperationsEndpoints(backend, monitor)
    operations = [*_data_operations(DataEndpoints(backend)), *_watching_operations(watching)]
    described = document(operations)

    async def describe(_: Request) -> Response:
        return json_response(described)

    def route(method: str, path: str, endpoint: Endpoint, role: Role | None) -> Route:
        async def guarded(request: Request) -> Response:
            if role is not None:
                authorize(request, token, role)
                return await endpoint(request)
            response = await endpoint(request)
            # A prober shows no token, so a connection that it kept would be dropped under it.
            response.headers["Connection"] = "close"
            return response

        return Route(path, guarded, methods=[method])

    routes = [
        *(route(each.method, each.path, each.endpoint, each.role) for each in operations),
        *(route("GET", path, watching.page, Role.READ) for path in PAGE_FILES),
        route("GET", "/openapi.json", describe, Role.READ),
    ]
    app = Starlette(routes=routes, exception_handlers=dict.fromkeys(_ERRORS, _on_error))
    app.add_exception_handler(HTTPException, _on_refusal)
    app.router.redirect_slashes = False
    return app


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
            failures=(400, 403, 413, 503),
        ),
        Operation(
            *("POST", "/v1/read", data.read, Role.READ),
            "Read embeddings",
            query=messages.ReadQuery,
            body=messages.ReadRequest,
            answer=messages.Rows,
            arrow_body="The column id, uncompressed. Metadata: graphtide.seen, graphtide.assuming.",
            arrow_answer="If the body was Arrow: id, embedding, position, stale, and any clock.",
            failures=(400, 413, 415, 503),
        ),
        Operation(
            *("GET", "/v1/vertices/{id}", data.vertex, Role.READ),
            "Look at one vertex",
            query=messages.ReadQuery,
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


async def _on_error(_: Request, error: Exception) -> Response:
    status, name = next(found for kind, found in _ERRORS.items() if isinstance(error, kind))
    failure = Failure(name, str(error)[:_MAX_MESSAGE_LENGTH].encode(errors="replace").decode())
    if isinstance(error, OutcomeUnknown):
        failure.writer, failure.sequence = error.writer, str(error.sequence)
    response = json_response(failure, status)
    if isinstance(error, Overloaded):
        response.headers["Retry-After"] = "1"
    return response


async def _on_refusal(_: Request, error: Exception) -> Response:
    assert isinstance(error, HTTPException)
    name = _REFUSALS.get(error.status_code, "InvalidInput")
    response = json_response(Failure(name, error.detail), error.status_code)
    response.headers.update(error.headers or {})
    return response
