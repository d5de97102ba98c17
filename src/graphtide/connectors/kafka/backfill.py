"""Where an incremental snapshot first brought a row that the graph lacked.

From there on, changes are looked up too. The topic cannot say where that is, since an earlier
release may have read part of it. And a partition's bookmark is full. So the offset is the bookmark
of a name of its own, which has the form of a claim.
"""

import xxhash

from graphtide.connectors.streams import Destination
from graphtide.log.named_writers import CLAIM_PREFIX, move_bookmark

# A setting without a default, as nothing shows whether a graph has rows from before its topic: any
# writer may have added them. It is "all" if snapshots bring all the rows of their tables, and
# "some" if the graph had the rest. Without it, the connector stops where the two would differ. See
# journal/bug-debezium_change_overtakes_a_backfill.md.
BACKFILL = "backfill"


class Backfill:
    """For one partition, of which `stream` tells the writer and the topic."""

    def __init__(self, destination: Destination, stream: bytes) -> None:
        self._destination = destination
        self._name = f"{CLAIM_PREFIX}kafka/{xxhash.xxh3_128_hexdigest(stream)}/backfill"
        self._start = self._propose(b"")

    def has_begun(self, offset: int) -> bool:
        return self._start is not None and self._start <= offset

    def begin(self, offset: int) -> None:
        """Unless it has. This is saved before any record after it can be applied."""
        if self._start is None:
            self._start = self._propose(b"%d" % offset)

    def _propose(self, start: bytes) -> int | None:
        move = move_bookmark(self._destination.sender.log, self._name, b"", start)
        saved = self._destination.submit(move).result()
        return int(saved) if saved else None
