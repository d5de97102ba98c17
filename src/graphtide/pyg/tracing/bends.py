"""Whether trials can show that a model's code for an adj_t equals its code for an edge_index.

Sums, products and powers that agree on random graphs agree on all. Any other function may bend
beyond every trial, as a clamp at 1,000 does. So where only one of the two calls goes, the model's
own code may apply such a function only if the other's code does too, with the same constants.
"""

from typing import Any, NamedTuple

from graphtide.pyg.tracing.counts import Count
from graphtide.pyg.tracing.gate import Line, Site, own_line
from graphtide.pyg.tracing.symbols import Refused, leaves

_STRAIGHT = """
    add sub rsub mul div rdiv truediv rtruediv neg pow sqrt rsqrt reciprocal square sum mean
    matmul rmatmul mm addmm linear einsum sparse_mm sparse_addmm index_add scatter_add bincount diff
    getitem setitem index_select gather unbind cat stack view reshape squeeze unsqueeze flatten flip
    t T transpose expand expand_as repeat_interleave contiguous clone detach data dropout
    to float double long type_as cpu cuda to_dense to_sparse to_sparse_coo to_sparse_csr coalesce
    values indices crow_indices col_indices ccol_indices row_indices
    sparse_coo_tensor sparse_csr_tensor tensor arange zeros ones full
    zeros_like ones_like new_zeros new_ones eq ne isinf masked_fill where
    empty empty_like new_empty new_full full_like fill zero copy to_sparse_csc type int
    degree scatter gcn_norm add_self_loops add_remaining_self_loops remove_self_loops
"""
STRAIGHT = frozenset(_STRAIGHT.split())
_DIFFERS = (
    "it applies {} only when it is given an {}, so its two paths may differ where "
    "a vertex has more edges than in a trial. Do that on both, or give the example an edge_index"
)


class Bend(NamedTuple):
    """A call of a function that is not `STRAIGHT`."""

    site: Site
    name: str
    numbers: tuple[float, ...]  # the plain ones among its arguments
    line: Line | None


def bend_of(site: Site, name: str, args: Any, kwargs: dict[str, Any]) -> Bend:
    given = (each for each in leaves([args, kwargs]) if type(each) is not Count)
    return Bend(site, name, tuple(x for x in given if isinstance(x, int | float)), own_line())


def unmatched(with_an_index: list[Bend], with_a_matrix: list[Bend]) -> Refused | None:
    """The first that only one of the calls has, if there is one."""
    shared = {*with_an_index} & {*with_a_matrix}
    calls = [("adj_t", with_a_matrix, with_an_index), ("edge_index", with_an_index, with_a_matrix)]
    for given, bends, others in calls:
        matching = {(each.name, each.numbers) for each in others if each not in shared}
        for bend in bends:
            if bend not in shared and (bend.name, bend.numbers) not in matching:
                return Refused(_DIFFERS.format(bend.name, given), line=bend.line)
    return None
