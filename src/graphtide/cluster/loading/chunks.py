"""A graph that a program makes as it is loaded, in place of files."""

from collections.abc import Iterator
from typing import Protocol, runtime_checkable

from graphtide.protocol.updates import Updates


@runtime_checkable
class Chunks(Protocol):
    """Each chunk is read once, by any loader, in no particular order. Loaders get it by pickle.

    There are no files whose list could be checked, so the load must be an `unchecked` one.
    """

    @property
    def count(self) -> int: ...

    @property
    def rows(self) -> int:
        """The vertices and edges of all chunks together."""

    def read(self, chunk: int) -> Iterator[Updates]:
        """Updates that only set features or add edges. Each edge is taken as it is given."""
