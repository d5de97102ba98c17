"""The requests that watch the cluster: probes, metrics, and the status page with its data."""

import asyncio
from importlib.resources import files

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4
from starlette.requests import Request
from starlette.responses import PlainTextResponse, Response

from graphtide.gateway.backend import Backend
from graphtide.gateway.data import json_response
from graphtide.gateway.metrics import (
    ReplicaTotals,
    cluster_metrics,
    connection_metrics,
    worker_metrics,
)
from graphtide.gateway.monitor import Monitor
from graphtide.gateway.overview import overview
from graphtide.node.listener import CONNECTIONS

PAGE_FILES = {
    "/": ("index.html", "text/html"),
    "/page.css": ("page.css", "text/css"),
    "/page.js": ("page.js", "text/javascript"),
}
_ONLY_OUR_OWN = {"Content-Security-Policy": "default-src 'self'; img-src data:"}


class OperationsEndpoints:
    def __init__(self, backend: Backend, monitor: Monitor) -> None:
        self._backend = backend
        self._monitor = monitor
        self._totals = ReplicaTotals()

    async def health(self, _: Request) -> Response:
        return PlainTextResponse("up\n")

    async def readiness(self, _: Request) -> Response:
        """All gateways share a fault of the cluster. So either writes or reads are enough."""
        is_ready = await self._monitor.reaches_log() or await self._backend.can_read()
        return PlainTextResponse("up\n") if is_ready else PlainTextResponse("down\n", 503)

    async def status(self, _: Request) -> Response:
        return json_response(overview(*await self._monitor.samples()))

    async def metrics(self, _: Request) -> Response:
        sample, _earlier = await self._monitor.samples()
        self._totals.add(sample)
        text = cluster_metrics(sample, self._totals)
        text += connection_metrics(sample, CONNECTIONS["http"], self._backend.backlog)
        return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def worker_metrics(self, _: Request) -> Response:
        sample, _earlier = await self._monitor.samples()
        text = await asyncio.to_thread(worker_metrics, sample)  # long enough to hold up reads
        return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def page(self, request: Request) -> Response:
        name, media_type = PAGE_FILES[request.scope["path"]]
        content = files(__package__).joinpath("static", name).read_bytes()
        return Response(content, headers=_ONLY_OUR_OWN, media_type=media_type)
