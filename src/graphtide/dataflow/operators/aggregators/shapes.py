"""Compiling the smallest shape of layer apart, from the same source.

With one relation, one limb and messages of one cache line, loops over those cost more than what is
in them. So a kernel asks `is_one_line`, and if so calls its inline body with `as_one_line`, whose
sizes are constants. LLVM then removes the loops from that copy.
"""

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import LANES, size_of
from graphtide.model.aggregation import Aggregation


@inline
def is_one_line(aggregation: Aggregation) -> bool:
    """For float64 rows it is false at compile time, so that no second copy is made."""
    return size_of(aggregation.identity) == 4 and aggregation.has_least_shape


@inline
def as_one_line(aggregation: Aggregation) -> Aggregation:
    """An equal one, given that it `is_one_line`."""
    return Aggregation(
        relation_of=aggregation.relation_of,
        offset_of=aggregation.offset_of,
        has_offsets=False,
        has_least_shape=True,
        plain_tags=aggregation.plain_tags,
        relations=1,
        width=LANES,
        row_width=LANES,
        limbs=1,
        scales=aggregation.scales,
        top_scale=aggregation.top_scale,
        has_sum=aggregation.has_sum,
        has_mean=aggregation.has_mean,
        extremes=aggregation.extremes & 1,
        has_count=aggregation.has_count,
        identity=aggregation.identity,
        functions=aggregation.functions,
    )
