"""Setting the features that an update of Debezium's leaves alone, as the graph may lack them.

An incremental snapshot leaves out a row that changes while its chunk is read. That update may come
before any sign of the snapshot, and looks like any other. Setting features makes the workers
recompute the vertex's neighbours, so it is not done for a vertex that is known to have them.
"""

from contextlib import suppress

from graphtide.connectors.kafka.envelopes import digest_of
from graphtide.connectors.kafka.formats import DebeziumEnvelope, read_envelope
from graphtide.connectors.mapping import Entry, Vertices
from graphtide.connectors.rows import BatchBuilder, RowMapper, is_unchanged
from graphtide.protocol.errors import InvalidInput

_MOST_VERTICES = 30_000  # of an entry, at about 100 bytes each. Then all are forgotten.


class UnchangedFeatures:
    """For one partition, for as long as its stream lasts."""

    def __init__(self, entries: list[Entry]) -> None:
        vertices = (each for each in entries if isinstance(each, Vertices))
        self._known = [(each, set[int]()) for each in vertices if each.format == "debezium"]

    def add(self, value: bytes | None, out: BatchBuilder) -> None:
        """After the record's own updates. It refuses none: a bad row has no features to lose."""
        for entry, known in self._known if value else ():
            with suppress(InvalidInput):
                _set_unless_known(entry, known, read_envelope(value), out)


def _set_unless_known(
    entry: Vertices, known: set[int], change: DebeziumEnvelope, out: BatchBuilder
) -> None:
    old, new = change.before or {}, change.after or {}
    if (vertex := digest_of(str(new.get(entry.id)))) in known:
        return
    if change.op == "u" and is_unchanged(entry, old, new):
        RowMapper([entry]).change(None, new, out)
    elif change.op not in ("c", "r") or old:
        return
    if len(known) == _MOST_VERTICES:
        known.clear()
    known.add(vertex)
