"""Opening a snapshot of any format. `graphtide.graph.snapshot.pieces` has today's."""

import struct
from collections.abc import Callable

from graphtide.graph.snapshot.pieces import MAGIC, OLDEST_FORMAT_OF_PIECES, SNAPSHOT_FORMAT
from graphtide.graph.snapshot.snapshot import Content, Snapshot
from graphtide.graph.vertex_cut import SplitList
from graphtide.protocol.formats import UnknownFormat, require_format
from graphtide.snapshots.migration import decode_flat, upgrade

OLDEST_SNAPSHOT_FORMAT = 3

_START = struct.Struct("<6sH")  # the magic and the format


def decode(
    content: Content, listed: SplitList, progress: Callable[[float], None] | None = lambda _: None
) -> Snapshot:
    """To be restored under a split list that was read after the snapshot came to count.

    `progress` is as for `Snapshot.open`. Raises `UnknownFormat`, or `Outdated` if it was replaced.
    """
    if content.size_bytes < _START.size:
        raise UnknownFormat("the snapshot is shorter than a header")
    magic, version = _START.unpack(content.read(0, _START.size))
    if magic != MAGIC:
        raise UnknownFormat(f"the snapshot begins with {magic!r}, not {MAGIC!r}")
    require_format("the snapshot", version, SNAPSHOT_FORMAT, OLDEST_SNAPSHOT_FORMAT)
    if version < OLDEST_FORMAT_OF_PIECES:
        return upgrade(decode_flat(content.read(0, content.size_bytes)), listed)
    return Snapshot.open(content, progress).under(listed)
