"""The port at which a connector shows its metrics, to whoever has a token of the cluster."""

import logging
import socket
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http import HTTPStatus
from socketserver import BaseServer

from prometheus_client import CollectorRegistry, MetricsHandler
from prometheus_client.registry import Collector

from graphtide.node.listener import AUTHENTICATE_WITHIN_S, Caller, Listener
from graphtide.protocol.access import host_and_port
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import is_of_same_cluster, password

logger = logging.getLogger(__name__)


@contextmanager
def serving_metrics(metrics: Collector, token: str, host: str, port: int) -> Iterator[int]:
    """Gives the port. It speaks plain HTTP, since only the admin token yields a key for TLS."""

    class Handler(MetricsHandler):
        registry = CollectorRegistry(auto_describe=False)
        timeout = AUTHENTICATE_WITHIN_S

        def __init__(self, connection: socket.socket, caller: Caller) -> None:
            self._caller = caller
            super().__init__(connection, (caller.host, 0), BaseServer((host, port), MetricsHandler))

        def do_GET(self) -> None:
            scheme, _, shown = self.headers.get("Authorization", "").partition(" ")
            if scheme.lower() != "bearer" or not is_of_same_cluster(shown, token):
                self.send_response(HTTPStatus.UNAUTHORIZED)
                self.send_header("WWW-Authenticate", "Bearer")
                self.end_headers()
                self.wfile.write(b"this needs the cluster's read token, as a bearer token\n")
            elif self._caller.admit():
                super().do_GET()

    def attend(connection: socket.socket, caller: Caller) -> None:
        Handler(connection, caller)

    Handler.registry.register(metrics)
    try:
        listener = Listener.at("http", host, port)
    except OSError as error:
        address = host_and_port(host, port)
        raise InvalidInput(f"cannot serve metrics at {address}: {error}") from error
    with closing(listener):
        arguments = password(token), attend
        threading.Thread(target=listener.serve_in_threads, args=arguments, daemon=True).start()
        logger.info(
            "serving metrics at http://%s/metrics", host_and_port(host, listener.address[1])
        )
        yield listener.address[1]
