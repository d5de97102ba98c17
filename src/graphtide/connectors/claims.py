"""Noticing that a source's edges have been applied under another name: another slot, or group.

A bookmark is found by the name of its slot or group, so a new name would begin again, and add a
second copy of every edge. So before a stream's first update it takes a *claim* on its edges: a
named writer that never writes, whose name is made from the source and the mapping, and whose
bookmark names the stream. A backup records those names. Features may be set twice, and need none.
But a topic's deletes that remove vertices do, or they would take the edges that have come since.

A claim may have *aliases*: other names under which the same edges may have been claimed. They are
checked as it is, and taken over with it, but never made.

A stream of an earlier release took no claims. So each now also leaves a *receipt*, another such
name. One that has none may have applied any edges. The sequencer lists those.
"""

from collections.abc import Callable, Iterable, Mapping
from itertools import chain, count, takewhile

import msgspec
import xxhash

from graphtide.connectors.mapping import Edges, Entry, Vertices
from graphtide.connectors.streams import Destination, SourceError
from graphtide.log.named_writers import (
    CLAIM_PREFIX,
    earlier_streams_list,
    followed_source,
    move_bookmark,
    receipt_of,
)
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, joined_name, triple

# A setting that is off by default. Its value is the name of the one slot or group that is excused.
# It lets that one add edges which the cluster seems to have, and gains nothing else, so there was
# nothing to measure. It is off because, if they are the same edges, each is doubled in silence: 20
# for 10 rows. Turn it on for another shard with the same names, after removing the edges yourself,
# or for other tables in a cluster that was restored from an earlier release's backup. See
# journal/bugs/connector_with_a_new_name_doubles_its_edges.md.
APPLY_AGAIN = "apply_again"


def claim_names(
    connector: str, source: object, entries: Iterable[Entry], schema: Schema
) -> dict[str, list[str]]:
    """Each with its aliases. Other columns of the same rows, or another kind, make other edges."""

    def name(edges: object) -> str:
        digest = xxhash.xxh3_128_hexdigest(msgspec.json.encode([source, edges]))
        return f"{CLAIM_PREFIX}{connector}/{digest}"

    spellings = filter(None, (_edges_of(entry, schema) for entry in entries))
    return {name(first): list(map(name, others)) for first, *others in spellings}


def removes_vertices(entry: Entry) -> bool:
    """Whether it would if its source were read again. A new slot brings no old deletes."""
    return (
        isinstance(entry, Vertices)
        and entry.on_delete == "remove_vertex"
        and entry.format == "debezium"
    )


def _edges_of(entry: Entry, schema: Schema) -> list[tuple[object, ...]]:
    """With the type in full, and then in each other way that a mapping could spell it."""
    if isinstance(entry, Edges):
        kinds: list[object] = [entry.kind or 0]
        if schema.is_typed and not entry.kind_column:
            edge_type = schema.edge_types[number := edge_type_number(entry.kind, schema)]
            kinds = [triple(edge_type), joined_name(edge_type), edge_type.name, number]
        return [(entry.src, entry.dst, kind, entry.kind_column) for kind in kinds]
    if isinstance(entry, Vertices):
        types = schema.vertex_types
        names = [types[0].name, None] if len(types) == 1 else [entry.type]
        return [(entry.id, name) for name in names] if removes_vertices(entry) else []
    return [()]


class Claims:
    """Those that one stream needs. Each has the words for its source."""

    def __init__(
        self,
        destination: Destination,
        writer: str,
        names: dict[str, str],
        aliases: Mapping[str, list[str]] | None = None,
    ) -> None:
        self._destination, self._writer, self._names = destination, writer, names
        self._spellings = {name: [name, *(aliases or {}).get(name, ())] for name in names}

    def are_restored(self, may_be_same: Callable[[str], bool]) -> bool:
        """Whether the graph was loaded with their edges. An older stream's may be any."""
        restored = self._destination.restored
        older = (each for each in restored if followed_source(receipt_of(each)) not in restored)
        names = chain.from_iterable(self._spellings.values())
        is_claimed = any(followed_source(name) in restored for name in names)
        return is_claimed or (bool(self._names) and any(map(may_be_same, older)))

    def check(self, is_excused: Callable[[str], bool], advice: str) -> None:
        """Raises `SourceError` if another stream has one, and `is_excused` does not hold of it."""
        for claim, _, owner in self._lacking():
            self._require_free(claim, owner, is_excused, advice)

    def other_owners(self) -> set[str]:
        return {owner for _, _, owner in self._lacking() if owner}

    def possible_owners(self) -> list[str]:
        """The streams without a receipt, unless every claim shows who has those edges."""
        is_claimed = all(
            any(self._move(name, "", "") for name in names) for names in self._spellings.values()
        )
        return [] if is_claimed else self._earlier_streams()

    def is_earlier(self, writer: str) -> bool:
        """Whether a stream was begun by an earlier release, even if it has left a receipt since."""
        return writer in self._listed_with(writer)

    def check_earlier(self, is_excused: Callable[[str], bool], advice: str) -> None:
        """As `check`, of the streams that have no receipt. For one that has applied nothing."""
        for other in self._earlier_streams():
            if not is_excused(other):
                source = next(iter(self._names.values()))
                raise SourceError(
                    f"the graph may have edges of {source}, from {other}, which has not run since "
                    "the upgrade. If it has other edges, start it once. Otherwise they would be "
                    f"added again. {advice}"
                )

    def take(self, is_excused: Callable[[str], bool], advice: str) -> None:
        """Raises as `check` does."""
        self.check(is_excused, advice)
        for claim, name, _ in self._lacking():
            owner = ""
            while (owner := self._move(name, owner, self._writer)) != self._writer:
                self._require_free(claim, owner, is_excused, advice)

    def leave_receipt(self) -> None:
        """Call this once the stream has claims on all the edges that it has applied."""
        source = followed_source(self._writer)
        if source and source not in self._destination.restored:  # or its past is not known
            self._move(receipt_of(source), "", self._writer)

    def _earlier_streams(self) -> list[str]:
        listed = self._listed_with(self._writer)
        return [other for other in listed if self._names and self._is_unknown(other)]

    def _listed_with(self, writer: str) -> Iterable[str]:
        prefix = earlier_streams_list(writer)
        return takewhile(bool, (self._move(f"{prefix}{n}", "", "") for n in count()))

    def _lacking(self) -> list[tuple[str, str, str]]:
        """Of each claim that it has under no name: that, each name to take, and who has it now."""
        lacking = []
        for claim, names in self._spellings.items():
            owners = {name: self._move(name, "", "") for name in names}
            if self._writer not in owners.values():
                lacking += [
                    (claim, name, owner) for name, owner in owners.items() if owner or name == claim
                ]
        return lacking

    def _is_unknown(self, other: str) -> bool:
        """One that a backup names leaves no receipt, and is judged by `are_restored`."""
        source = followed_source(other)
        if not source or other == self._writer or source in self._destination.restored:
            return False
        return not self._move(receipt_of(source), "", "")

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
