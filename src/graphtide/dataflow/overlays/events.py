"""A batch of updates, laid out for an overlay's kernels."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.dataflow.overlays.overlay import EVENT, NEVER
from graphtide.graph.retention.times import lifetimes_of, put_times
from graphtide.graph.widths import Widths
from graphtide.kernels.lanes import LANES, padded
from graphtide.kernels.threads import Pool
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Floats, Int64s
from graphtide.protocol.updates import Batch, Op, attribute_widths


class Events(NamedTuple):
    """An overlay refers to these arrays, so they must outlive its use."""

    table: NDArray[Any]  # of `EVENT`
    payloads: Float32s
    features: Floats  # the rows of level 0: each type's blank, and then those that events set
    sets_features: bool


class EventEncoder:
    """For one thread."""

    def __init__(self, model: Model) -> None:
        self._schema, self._encoder, self._pool = model.schema, model.encoder, Pool()
        self._widths = Widths.of(model.schema)
        plain = np.zeros((1, padded(model.schema.width)), np.float32)
        blanks = model.encoder.blanks if model.encoder else plain
        self._blanks = np.vstack([blanks, blanks[-1:]])  # attention loads lanes beyond a row's end
        self.lifetimes = lifetimes_of(model.schema)

    def encode(self, batch: Batch, firsts: Int64s | int, clocks: Int64s) -> Events:
        """Given the first moment that sees each update, and the clock at each moment.

        Additions must have their times already.
        """
        count, widths = len(batch.op), self._widths
        table = np.zeros(count, EVENT)
        table["op"], table["kind"], table["first"], table["stop"] = (
            batch.op,
            batch.kind,
            firsts,
            NEVER,
        )
        payloads = np.zeros((count + LANES, widths.payload), np.float32)[:count]
        if widths.attributes:
            are_given = np.arange(widths.payload) < attribute_widths(batch, self._schema)[:, None]
            payloads[are_given] = batch.attributes
        if widths.has_times:
            put_times(payloads, batch.time)
            table["stop"] = clocks.searchsorted(batch.time + self.lifetimes[batch.kind])
        if Op.SET_FEATURES not in batch.op.tobytes():
            return Events(table, payloads, self._blanks, sets_features=False)
        return Events(table, payloads, self._features(batch, table), sets_features=True)

    def _features(self, batch: Batch, table: NDArray[Any]) -> Floats:
        widths, first = self._widths, len(self._blanks)
        places = np.flatnonzero(batch.op == Op.SET_FEATURES.value)
        table["row"][places] = first + np.arange(len(places))
        rows = np.zeros((first + len(places) + 1, self._blanks.shape[1]), self._blanks.dtype)
        rows[:first], given = self._blanks, batch.features.reshape(-1, widths.unit) + np.float32(0)
        if self._encoder is None:
            rows[first:-1, : widths.unit] = given
            return rows
        starts = widths.starts(batch.src[places])
        for vertex_type, some in widths.group(batch.src[places]):
            features = widths.by_start(given, vertex_type)[starts[some]]
            rows[first + some] = self._encoder.encode(vertex_type, features, self._pool)
        return rows
