"""Graphtide keeps graph neural network embeddings exact and fresh while the graph changes."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from graphtide.client.asynchronous import AsyncClient, connect_async
    from graphtide.client.blocking import Client, connect
    from graphtide.client.feed.sent_rows import FeedChange
    from graphtide.client.read.bundle import ReadResult
    from graphtide.client.read.inspection import EdgesResult, FeaturesResult
    from graphtide.protocol.keep import Keep
    from graphtide.protocol.updates import Op, Updates
    from graphtide.pyg.exporter import export
    from graphtide.pyg.saving import save_graph
    from graphtide.pyg.serving import serve

from graphtide.protocol.errors import (
    Error,
    InvalidInput,
    OutcomeUnknown,
    Overloaded,
    Unauthorized,
    Unavailable,
)

__all__ = [
    "AsyncClient",
    "Client",
    "EdgesResult",
    "Error",
    "FeaturesResult",
    "FeedChange",
    "InvalidInput",
    "Keep",
    "Op",
    "OutcomeUnknown",
    "Overloaded",
    "ReadResult",
    "Unauthorized",
    "Unavailable",
    "Updates",
    "connect",
    "connect_async",
    "export",
    "save_graph",
    "serve",
]

# Imported on first use: every supervisor imports this package, and has no need of NumPy.
_MODULES = {
    "AsyncClient": "client.asynchronous",
    "FeedChange": "client.feed.sent_rows",
    "Client": "client.blocking",
    "EdgesResult": "client.read.inspection",
    "FeaturesResult": "client.read.inspection",
    "Keep": "protocol.keep",
    "Op": "protocol.updates",
    "ReadResult": "client.read.bundle",
    "Updates": "protocol.updates",
    "connect": "client.blocking",
    "connect_async": "client.asynchronous",
    "export": "pyg.exporter",
    "save_graph": "pyg.saving",
    "serve": "pyg.serving",
}


def __getattr__(name: str) -> object:
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    try:
        module = importlib.import_module(f"graphtide.{_MODULES[name]}")
    except ModuleNotFoundError as error:
        if _MODULES[name].startswith("pyg."):
            error.add_note("Exporting needs torch and PyG: install Graphtide's extra `[export]`.")
        raise
    value = globals()[name] = getattr(module, name)
    return value
