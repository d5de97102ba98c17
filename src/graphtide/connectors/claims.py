"""Noticing that a source's edges have been applied under another name: another slot, or group.

A bookmark is found by the name of its slot or group, so a new name would begin again, and add a
second copy of every edge. So before a stream's first update it takes a *claim* on its edges: a
named writer that never writes, whose name is made from the source and the mapping, and whose
bookmark names the stream. A backup records those names. Features may be set twice, and need none.
"""

from collections.abc import Callable, Iterable

import msgspec
import xxhash

from graphtide.connectors.mapping import Edges, Entry, Vertices
from graphtide.connectors.streams import Destination, SourceError
from graphtide.log.named_writers import CLAIM_PREFIX, followed_source, move_bookmark

APPLY_AGAIN = "apply_again"  # a setting, whose value is the name that is excused


def claim_names(connector: str, source: object, entries: Iterable[Entry]) -> list[str]:
    """Other columns of the same rows, or another kind, make other edges."""
    edges = [
        (each.src, each.dst, each.kind or 0, each.kind_column) if isinstance(each, Edges) else ()
        for each in entries
        if not isinstance(each, Vertices)
    ]
    digests = (xxhash.xxh3_128_hexdigest(msgspec.json.encode([source, each])) for each in edges)
    return [f"{CLAIM_PREFIX}{connector}/{digest}" for digest in digests]


class Claims:
    """Those that one stream needs. Each has the words for its source."""

    def __init__(self, destination: Destination, writer: str, names: dict[str, str]) -> None:
        self._destination, self._writer, self._names = destination, writer, names

    def are_restored(self, may_be_same: Callable[[str], bool]) -> bool:
        """Whether the graph was loaded with their edges. An older backup names only its streams."""
        restored = self._destination.restored
        if any(each.startswith(CLAIM_PREFIX) for each in restored):
            return any(followed_source(name) in restored for name in self._names)
        return bool(self._names) and any(map(may_be_same, restored))

    def check(self, is_excused: Callable[[str], bool], advice: str) -> None:
        """Raises `SourceError` if another stream has one, and `is_excused` does not hold of it."""
        for name in self._names:
            self._require_free(name, self._move(name, "", ""), is_excused, advice)

    def take(self, is_excused: Callable[[str], bool], advice: str) -> None:
        """Raises as `check` does."""
        self.check(is_excused, advice)
        for name in self._names:
            owner = ""
            while (owner := self._move(name, owner, self._writer)) != self._writer:
                self._require_free(name, owner, is_excused, advice)

    def _require_free(
        self, name: str, owner: str, is_excused: Callable[[str], bool], advice: str
    ) -> None:
        if owner not in ("", self._writer) and not is_excused(owner):
            raise SourceError(
                f"the graph already has edges of {self._names[name]}, from {owner}, and they would "
                f"be added again. {advice}"
            )

    def _move(self, name: str, old: str, new: str) -> str:
        move = move_bookmark(self._destination.sender.log, name, old.encode(), new.encode())
        return self._destination.submit(move).result().decode(errors="replace")
