"""The rows of a vertex with no features and no edges, which every vertex starts with.

They come from the very kernel that computes a hub, so computing such a vertex changes no bit.
"""

import numpy as np

from graphtide.dataflow.operators import aggregators, scan
from graphtide.dataflow.operators.aggregators import Totals
from graphtide.kernels.compiling import kernel
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import GROUP
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Floats
from graphtide.protocol.schema import TYPE_SHIFT


def blank_outputs(model: Model) -> list[Floats]:
    """Of each layer, with a row for each type of vertex."""
    types = np.arange(len(model.output_widths))
    plain = np.zeros((1, model.layers[0].input_width), np.float32)
    rows: list[Floats] = [model.encoder.blanks if model.encoder else plain]
    row_types = [*(each.aggregation.row_type for each in model.layers[1:]), np.dtype(np.float32)]
    for weights, row_type in zip(model.layers, row_types, strict=True):
        scratch = scan.empty_scratch(weights, 0, row_type)
        _clear(weights.aggregation, scratch.totals)
        rows.append(np.empty((len(types), weights.output_width), row_type))
        given = np.vstack([rows[-2], rows[-2][-1:]])  # attention loads lanes beyond a row's end
        for first in range(0, len(types), GROUP):
            some, ids = types[first : first + GROUP], types << TYPE_SHIFT
            scan.compute_hubs(weights, given, ids, scratch.totals, 0 * some, some, scratch)
            rows[-1][some] = scratch.outputs[: len(some)]
    return rows[1:]


@kernel
def _clear(aggregation: Aggregation, totals: Totals) -> None:
    aggregators.clear(aggregation, totals, 0)
