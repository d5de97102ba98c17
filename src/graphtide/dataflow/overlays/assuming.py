"""`read(ids, assuming=updates)`: an overlay with one moment."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.overlays.evaluation import Evaluator, FixedTypes
from graphtide.dataflow.overlays.events import EventEncoder, Events
from graphtide.dataflow.overlays.overlay import Overlay, add_events, empty_overlay, spread
from graphtide.dataflow.overlays.planning import Reads
from graphtide.dataflow.overlays.publication import Base, BaseGraph
from graphtide.graph.adjacency.cells import length_of
from graphtide.graph.names import NameTable
from graphtide.kernels.compiling import brief_kernel, kernel, uncompiled
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.columns import refuse_rows
from graphtide.protocol.errors import Unavailable
from graphtide.protocol.queries import MAX_ASSUMED, MAX_FEATURED_ARCS, MAX_QUESTION_IDS
from graphtide.protocol.text_ids import NamedIds, from_rows
from graphtide.protocol.updates import Batch, Op, ends_of, stamped, with_ends

QUICK_ARCS = 1 << 15  # about a millisecond
MOST_ARCS = 1 << 22  # for one read, which then holds up windows for some tenths of a second

_MEDIUM_ARCS = 1 << 19  # for which there is always memory
_BYTES_FOR_AN_ARC = 50  # of room, besides rows
_ROW_BYTES_FOR_AN_ARC = 16  # in each layer, which bounds the rows that are computed


class Assumer:
    """For one thread. Ids that are text come as rows, and need the graph's `names`."""

    def __init__(self, model: Model, names: NameTable | None = None) -> None:
        self.names = names
        self._model, self._encoder = model, EventEncoder(model)
        self._quick = _Room(model, QUICK_ARCS)

    def read_quickly(self, base: Base, ids: Int64s, batch: Batch) -> Float32s | None:
        """The embeddings of 1 to `MAX_QUESTION_IDS` ids, after a batch that may be assumed.

        None if that would not be quick, or needs a quiet base and this is none.
        """
        return self._read_in(self._quick, base, ids, batch)

    def read(self, base: Base, ids: Int64s, batch: Batch, spare_bytes: int = 1 << 62) -> Float32s:
        """The same from a quiet base, in as much room as it takes. Raises `Unavailable`."""
        assert base.graph.is_quiet
        arc_bytes = _BYTES_FOR_AN_ARC + _ROW_BYTES_FOR_AN_ARC * len(self._model.layers)
        arcs = min(MOST_ARCS, max(_MEDIUM_ARCS, spare_bytes // arc_bytes))
        if (embeddings := self.read_quickly(base, ids, batch)) is None:
            embeddings = self._read_in(_Room(self._model, arcs), base, ids, batch)
        if embeddings is None:
            raise Unavailable(
                f"this read would aggregate over {arcs:,} arcs anew, or too many rows: "
                "with `assuming`, read fewer ids, or none that is so near to a giant"
            )
        return embeddings

    def compile(self, base: Base, ids: Int64s, batch: Batch) -> None:
        """Run the kernels of both sizes of room."""
        for room in (self._quick, _Room(self._model, 2 * QUICK_ARCS)):
            self._read_in(room, base, ids, batch)

    def _read_in(self, room: "_Room", base: Base, ids: Int64s, batch: Batch) -> Float32s | None:
        assert 0 < len(ids) <= MAX_QUESTION_IDS
        assert len(batch.op) <= MAX_ASSUMED
        if self.names and self.names.schema.text_types:
            both = zip(ends_of(batch), from_rows(ids, self.names.schema), strict=True)
            own, ties = self.names.imagine(NamedIds._make(map(np.concatenate, both)))
            ends, ids = np.split(own, [2 * len(batch.op)])
            base, batch = base.with_ties(ties), with_ends(batch, NamedIds(ends))
        events = self._encoder.encode(stamped(batch, base.clock), 0, np.array([base.clock]))
        embeddings = np.empty((len(ids), self._model.output_width), np.float32)
        named = np.concatenate([batch.src, batch.dst, ids])
        return embeddings if room.fill(base, events, named, embeddings) else None


class _Room:
    """The memory for reads that aggregate up to so many arcs. It bounds their time too."""

    def __init__(self, model: Model, arcs: int) -> None:
        row_bytes = max(each.aggregation.row_type.itemsize for each in model.layers)
        row_bytes *= max(each.output_width for each in model.layers)
        nodes = 1 + _ROW_BYTES_FOR_AN_ARC * arcs // row_bytes
        ids = 2 * MAX_ASSUMED + MAX_QUESTION_IDS
        self._overlay = empty_overlay(len(model.layers), ids, arcs // 8)
        # Beside a window, getting the interpreter lock back takes longer than a quick read does.
        self._evaluator = Evaluator(model, arcs, nodes, keeps_gil=arcs <= QUICK_ARCS)
        self._lay_over = FixedTypes(_lay_over_briefly if arcs <= QUICK_ARCS else _lay_over)

    def fill(self, base: Base, events: Events, named: Int64s, embeddings: Float32s) -> bool:
        """Says whether it could. `named` are the ids that `add_events` takes."""
        overlay, count = self._overlay, len(embeddings)
        self._lay_over(base.graph, overlay, events.table, events.payloads, named)
        if events.sets_features:
            _refuse_features_of_giants(base, events, named)
        reads = Reads(named[-count:], np.zeros(count, np.int64), np.empty(count, np.int64))
        planned = self._evaluator.evaluate(base, overlay, events.features, reads, embeddings)
        return planned == count and min(reads.rows.tolist()) >= 0


@kernel
def _lay_over(
    base: BaseGraph, overlay: Overlay, events: NDArray[Any], payloads: Float32s, ids: Int64s
) -> None:
    add_events(base, overlay, events, payloads, ids)
    spread(base, overlay)


@brief_kernel
def _lay_over_briefly(
    base: BaseGraph, overlay: Overlay, events: NDArray[Any], payloads: Float32s, ids: Int64s
) -> None:
    _lay_over(base, overlay, events, payloads, ids)


def _refuse_features_of_giants(base: Base, events: Events, numbers: Int64s) -> None:
    heads, sources = base.graph.stored.heads, numbers[: len(events.table)]
    are_stored = (events.table["op"] == Op.SET_FEATURES.value) & (sources < len(heads))
    refuse_rows(
        uncompiled(length_of)(heads[sources * are_stored]) > MAX_FEATURED_ARCS,
        f"new features cannot be assumed for a vertex with over {MAX_FEATURED_ARCS:,} arcs",
    )
