"""The graph that a replay starts from. Its folder is read as `up --graph` would read it."""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np

from graphtide.cluster import backup
from graphtide.cluster.graph_files import FilePiece, find_pieces, read_piece
from graphtide.cluster.inventory import discrepancy, take_inventory
from graphtide.cluster.loading import mirrors
from graphtide.dataflow.worker import Start
from graphtide.graph.loading import Source, load
from graphtide.graph.partition import Partition
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import MIN_TIME
from graphtide.protocol.updates import Batch, take


def starting_graph(
    folder: Path, schema: Schema, progress: Callable[[float], None]
) -> tuple[Start, int]:
    """With the latest time of its edges. Raises `InvalidInput`."""
    pieces, is_backup = find_pieces(folder, schema), backup.is_backup(folder)
    paths, listed = (
        [each.path for each in pieces if not each.first_row],
        backup.files_listed_in(folder),
    )
    found = take_inventory(folder, paths, with_digests=is_backup)
    if reason := discrepancy([] if listed is None else [listed], found):
        raise InvalidInput(reason)
    edges = [each for each in pieces if each.table == "edges"]
    balances: mirrors.Balances = {}
    latest, loops = MIN_TIME, list[Batch]()
    for piece in edges:
        for batch in read_piece(piece, schema):
            latest = int(batch.time.max(initial=latest))
            loops.append(
                take(batch, np.flatnonzero(mirrors.are_halvable_loops(batch, schema)), schema)
            )
            if not (piece.is_literal or is_backup):
                balances = mirrors.total(balances, mirrors.balances_of(batch, schema))
    literal = {piece.type for piece in edges if piece.is_literal}
    if reason := mirrors.objection_to(balances, literal, schema):
        raise InvalidInput(reason)
    mirrored = mirrors.mirrored(balances)

    def edges_of(piece: FilePiece) -> Iterator[Batch]:
        for batch in read_piece(piece, schema):
            others = np.flatnonzero(~mirrors.are_halvable_loops(batch, schema))
            yield mirrors.folded(take(batch, others, schema), mirrored, schema)

    source = Source(
        [partial(read_piece, each, schema) for each in pieces if each.table == "vertices"],
        [
            *(partial(edges_of, each) for each in edges),
            partial(mirrors.halved, loops, mirrored, schema),
        ],
    )

    def fill(graph: Partition, _: object) -> None:
        graph.clock = latest
        load(graph, source, progress)

    return Start(0, fill), latest
