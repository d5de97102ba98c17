"""The graph that a replay starts from. Its folder is read as `up --graph` would read it."""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np

from graphtide.dataflow.worker import Start
from graphtide.graph.loading import Chunk, GraphSource, load, without_expired
from graphtide.graph.naming import Naming
from graphtide.graph.partition import Partition
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import MIN_TIME
from graphtide.protocol.updates import Batch, take
from graphtide.tables import backups, undirected
from graphtide.tables.graph_files import FilePiece, read_piece
from graphtide.tables.inventory import discrepancy, take_inventory
from graphtide.tables.listed_files import ListedFiles


def starting_graph(
    folder: Path, naming: Naming, progress: Callable[[float], None]
) -> tuple[Start, int]:
    """With the time at which a manual clock would start. Raises `InvalidInput`."""
    files = ListedFiles(folder, schema := naming.table.schema)

    def read(piece: FilePiece) -> Iterator[Batch]:
        return map(naming.resolved, read_piece(piece, schema))

    pieces, is_backup = files.pieces, backups.is_backup(folder)
    paths, listed = (
        [each.path for each in pieces if not each.first_row],
        backups.files_listed_in(folder),
    )
    found = take_inventory(folder, paths, with_digests=is_backup)
    if reason := discrepancy([] if listed is None else [listed], found):
        raise InvalidInput(reason)
    edges = [each for each in pieces if each.table == "edges"]
    balances: undirected.Balances = {}
    latest, loops = first_clock(schema), list[Batch]()
    for piece in edges:
        for batch in read(piece):
            latest = int(batch.time.max(initial=latest))
            loops.append(
                take(batch, np.flatnonzero(undirected.are_halvable_loops(batch, schema)), schema)
            )
            if not (piece.is_literal or is_backup):
                balances = undirected.total(balances, undirected.balances_of(batch, schema))
    literal = {piece.type for piece in edges if piece.is_literal}
    if reason := undirected.objection_to(balances, literal, schema):
        raise InvalidInput(reason)
    mirrored = undirected.mirrored(balances)

    of_backup = backups.clock_in(folder, is_mode_chosen=True) if schema.has_times else None
    clock = latest if of_backup is None else of_backup

    def edges_of(piece: FilePiece) -> Iterator[Batch]:
        for batch in read(piece):
            others = np.flatnonzero(~undirected.are_halvable_loops(batch, schema))
            yield undirected.folded(take(batch, others, schema), mirrored, schema)

    def fill(graph: Partition, _: object) -> None:
        def lasting(chunk: Chunk) -> Iterator[Batch]:
            kept = (
                without_expired(each, graph)[0] if schema.has_times else each for each in chunk()
            )
            return (each for each in kept if len(each.op))

        chunks: list[Chunk] = [partial(edges_of, each) for each in edges]
        chunks.append(partial(undirected.halved, loops, mirrored, schema))
        vertices = [partial(read, each) for each in pieces if each.table == "vertices"]
        ordering = partial(graph.follow_ties, naming.table.collisions.ties)
        source = GraphSource(vertices, [partial(lasting, each) for each in chunks], ordering)
        load(graph, source, progress)
        files.require_same()

    return Start(0, fill), clock


def first_clock(schema: Schema) -> int:
    """That of an empty graph. Without `keep` there is none, and queries may have any time."""
    return 0 if schema.has_times else MIN_TIME
