"""A graph that a program makes as it is loaded, in place of files."""

from typing import Protocol, runtime_checkable

from graphtide.graph.loading import GraphSource


@runtime_checkable
class Chunks(Protocol):
    """Loaders get it by pickle, and each takes a share. Each edge is taken as it is given.

    There are no files whose list could be checked, so the load must be an `unchecked` one.
    """

    @property
    def source(self) -> GraphSource:
        """The whole graph."""

    @property
    def rows(self) -> int:
        """Its vertices and edges together."""
