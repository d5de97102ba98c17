"""An example's `edge_time`, which is in Unix seconds, as the engine's milliseconds."""

import numpy as np
import torch
from torch import Tensor

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.times import MAX_TIME, MIN_TIME

EDGE_TIME = "edge_time"
COMPUTES_WITH_TIMES = (
    "it computes with the example's edge_time. Times only decide which edges count, by keep=, "
    "since an edge's age would change every embedding at every tick of the clock. Put what never "
    "changes, such as the hour of the day, in edge_attr"
)


def milliseconds(seconds: Tensor, count: int) -> Int64s:
    """Of so many edges. Raises `InvalidInput`."""
    is_real = not (seconds.is_complex() or seconds.dtype == torch.bool)
    if not is_real or seconds.shape not in ((count,), (count, 1)):
        raise InvalidInput("the example's edge_time must have one number for each edge")
    whole = np.floor(exact := seconds.to_dense().double().numpy().ravel())
    if not ((whole >= MIN_TIME // 1000) & (whole <= MAX_TIME // 1000)).all():
        raise InvalidInput(
            "the example's edge_time must be in seconds since 1970, within the years 1 to 9999: "
            "check its unit, and fill in what is missing"
        )
    # To microseconds first, or 1.001 s, which is stored as a little less, would round down.
    times: Int64s = (whole * 1000 + np.round((exact - whole) * 1e6) // 1000).astype(np.int64)
    return times


def missing(edge_type: object) -> InvalidInput:
    """For edges that `keep` limits, and that have no times."""
    return InvalidInput(
        f"with keep=, the example needs an edge_time{f' for {edge_type}' if edge_type else ''}. "
        "Make it a Data or a HeteroData with an edge_index, and beside that a tensor edge_time "
        "with each edge's time in seconds since 1970"
    )
