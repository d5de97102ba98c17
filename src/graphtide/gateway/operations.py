"""The requests that watch the cluster: probes, metrics, and the status page with its data."""

from importlib.resources import files

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4
from starlette.requests import Request
from starlette.responses import PlainTextResponse, Response

from graphtide.gateway.backend import Backend
from graphtide.gateway.channel import Hold, ask
from graphtide.gateway.messages import JSON
from graphtide.gateway.requests import while_connected

PAGE_FILES = {
    "/": ("index.html", "text/html"),
    "/page.css": ("page.css", "text/css"),
    "/page.js": ("page.js", "text/javascript"),
}
_ONLY_OUR_OWN = {"Content-Security-Policy": "default-src 'self'; img-src data:"}


class OperationsEndpoints:
    def __init__(self, backend: Backend, front: Hold) -> None:
        self._backend = backend
        self._front = front

    async def health(self, request: Request) -> Response:
        """It goes unanswered for as long as any process of this gateway hangs."""
        await while_connected(request, ask(self._front, "hear_all"))
        return PlainTextResponse("up\n")

    async def readiness(self, _: Request) -> Response:
        """All gateways share a fault of the cluster. So either writes or reads are enough."""
        is_ready = await ask(self._front, "reaches_log") or await self._backend.can_read()
        return PlainTextResponse("up\n") if is_ready else PlainTextResponse("down\n", 503)

    async def status(self, _: Request) -> Response:
        return Response(await ask(self._front, "status"), media_type=JSON)

    async def metrics(self, _: Request) -> Response:
        return Response(await ask(self._front, "metrics"), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def worker_metrics(self, _: Request) -> Response:
        text = await ask(self._front, "worker_metrics")
        return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def page(self, request: Request) -> Response:
        name, media_type = PAGE_FILES[request.scope["path"]]
        content = files(__package__).joinpath("static", name).read_bytes()
        return Response(content, headers=_ONLY_OUR_OWN, media_type=media_type)
