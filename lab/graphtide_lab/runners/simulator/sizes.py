"""The engine's sizes, scaled down to a trial's graph, which would never fill a real one."""

import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest.mock import patch

from numpy.typing import NDArray

from graphtide.graph.columns import room_for

_TINY = {
    "graphtide.dataflow.operators.cache._LEAST_SLOTS": 3,
    "graphtide.dataflow.operators.cache._SHED_ANYWAY": 2,
    "graphtide.dataflow.operators.hub_aggregates._SCANNED_AT_ONCE": 5,
    "graphtide.dataflow.operators.layer._VERTICES_IN_A_SLICE": 30,
    "graphtide.dataflow.serving.dump._VERTICES_IN_A_SLICE": 30,
    "graphtide.dataflow.serving.view_publisher._RELEASED_AT_ONCE": 30,
    "graphtide.graph.adjacency.building._LEAST_STEP_WORDS": 30,
    "graphtide.graph.adjacency.staging._LEAST_DEALT": 30,
    "graphtide.graph.adjacency.staging._MOST_WAVE_WORDS": 30,
    "graphtide.graph.snapshot.restoring._BYTES_AT_ONCE": 30,
    "graphtide.graph.retention.expiry.ARCS_IN_A_SLICE": 30,
    "graphtide.graph.retention.latest._VERTICES_IN_A_SLICE": 30,
    "graphtide.graph.resolve_removals.CELLS_IN_A_SLICE": 9,
    "graphtide.graph.partition.ARCS_IN_A_SLICE": 7,
    "graphtide.graph.partition.RECORDS_IN_A_SLICE": 50,
    "graphtide.graph.idle._SWEEP_SLACK": 0,
    "graphtide.graph.idle._SWEPT_AT_ONCE": 15,
    "graphtide.kernels.threads._CORES_FOR_A_SHARD_EACH": 1,
}
# Past each of these, the engine gives up a shortcut. So only some trials have them.
_SOMETIMES = {
    "graphtide.dataflow.operators.cache._ARCS_ADMITTED": 10,
    "graphtide.dataflow.overlays.publication.MOST_COPIED_BYTES": 5000,
    "graphtide.dataflow.serving.reader.LAST_EDITION": 3,
    "graphtide.graph.partition._LEAST_ARCS_KEPT": 20,
}


def small_pieces(slice_bytes: int) -> dict[str, int]:
    """By their names, the constants with which rounds and changes come in many pieces."""
    return {
        "graphtide.dataflow.exchange.multicast.SLICE_BYTES": slice_bytes,
        "graphtide.dataflow.exchange.multicast._BYTES_FOR_A_THREAD": 0,
        "graphtide.dataflow.exchange.rounds.HELD_BYTES": 4 * slice_bytes,
        "graphtide.dataflow.exchange.rounds.WORTH_SENDING_BYTES": slice_bytes // 2,
        "graphtide.dataflow.exchange.routing._UPDATES_AT_ONCE": 50,
        "graphtide.dataflow.exchange.tables.MAX_CHUNK_BYTES": 2 * slice_bytes,
        "graphtide.dataflow.operators.deltas.QUEUED_DELTAS": 50,
        "graphtide.dataflow.operators.hubs.EARLY_ROWS": 4,
        "graphtide.dataflow.operators.layer.FLOODED_LENGTH": 200,
        "graphtide.dataflow.serving.reader._IDS_AT_ONCE": 7,
        "graphtide.graph.index._LEAST_CELLS_COPIED": 1,
        "graphtide.graph.adjacency.lists.ARCS_IN_A_SLICE": 7,
        "graphtide.graph.snapshot.writing.FEATURES_IN_A_PIECE": 400,
    }


@contextmanager
def tiny_sizes(seed: int) -> Iterator[None]:
    """Meanwhile, in this process, caches fill, numbers are reused and arrays move all the time.

    Arrays that double move together, which hides a reader's mixing of an old one with a new one.
    Here each has a random part of the spare room.
    """
    chance = random.Random(seed)

    def less_room(length: int, *given: Any) -> NDArray[Any]:
        return room_for(length, *given)[: length + chance.choice((0, 2, length))]

    replaced: dict[str, object] = {**small_pieces(1000), **_TINY}
    replaced |= {f"graphtide.graph.{name}.room_for": less_room for name in ("columns", "rows")}
    replaced["graphtide.graph.columns.give_back"] = lambda part: part.fill(0)  # as if it were large
    replaced |= {name: value for name, value in _SOMETIMES.items() if chance.random() < 0.2}
    if seed % 2:  # the hubs' aggregates are published, however cheap the update is
        replaced["graphtide.model.cost._PRICE_OF_AN_AGGREGATE"] = 0
    if seed % 3:  # dense passes are transposed wherever they can be
        for name in ("LEAST_LINES", "LEAST_ARCS_OF_A_SENDER"):
            replaced[f"graphtide.dataflow.operators.transposed_scan.{name}"] = 0
        replaced["graphtide.dataflow.operators.transposed_scan.LARGEST_SUM"] = 1 << 36
    with ExitStack() as stack:
        for name, value in replaced.items():
            stack.enter_context(patch(name, value))
        yield
