"""Rows that a model picks out of its embeddings, and whether it goes on to score them in pairs."""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch import Tensor

from graphtide.pyg.tracing.symbols import Ids, Refused, Rows, Symbol, leaves

PICKING = {"getitem", "index_select", "narrow", "split", "tensor_split"}
_JOINING = {"cat", "concat", "concatenate", "vstack"}
_AGGREGATING = ("scatter", "segment", "sparse", "setitem", "index_add", "index_put", "index_reduce")
_POOLING = {"sum", "mean", "max", "min", "amax", "amin", "std", "var", "norm", "logsumexp"}


@dataclass(frozen=True, eq=False)
class Pick:
    """Some vertices' rows were picked out of `tensor`, as a link predictor's decoder does."""

    rows: Rows
    tensor: Tensor
    key: Hashable = None  # which two picks share if they are of the same vertices
    is_by_argument: bool = False  # the example says which, as with an edge_label_index
    is_by_graph: bool = False  # they are chosen by its size or its rows


class Picks(NamedTuple):
    """Those from which a tensor is computed, with no other rows."""

    sources: frozenset[Pick] = frozenset()
    are_unchanged: bool = False  # it is just those rows
    are_paired: bool = False  # different vertices' rows have been combined, and not only listed


def picks_of(
    rows: Rows, type: object, args: Any, symbols: Mapping[int, Symbol], result: Tensor, place: int
) -> Picks:
    """Those of a function that is `PICKING`, for the result at this place among its results.

    It picks from `args[0]`, whose vertices are of this type. The other arguments say which, and
    have these `symbols`, by their ids.
    """
    added = result.dim() - len(rows.shape)
    if rows.axis or result.shape[added + 1 :] != rows.shape[1:]:
        return Picks()
    given = leaves(args[1:])
    is_by_argument = any(
        isinstance(symbols.get(id(x)), Ids | Refused) and x.dtype != torch.bool for x in given
    )
    is_by_graph = any(isinstance(x, Refused) and x.is_of_graph for x in symbols.values())
    key = type, place, *(x.numpy().tobytes() if isinstance(x, Tensor) else repr(x) for x in given)
    # As in h[edge_index]. But h[ids[:, None]] has one vertex in each row.
    index_shape = result.shape[: added + 1]
    are_pairs = added > 0 and (2 in index_shape or min(index_shape) > 1)
    pick = Pick(rows, args[0].clone(), key, is_by_argument, is_by_graph)
    return Picks(frozenset([pick]), True, are_pairs)


def picks_after(name: str, args: Any, given: list[Picks], result: Tensor) -> Picks:
    """Those of any other function's result, whose followed arguments have the `given` ones."""
    picked = [each for each in given if each.sources]
    sources = frozenset(pick for each in picked for pick in each.sources)
    were_paired = any(each.are_paired for each in picked)
    is_pooled = name in _POOLING and bool(args) and result.shape[:1] != args[0].shape[:1]
    if name.startswith(_AGGREGATING) or (is_pooled and not were_paired):
        return Picks()
    if name in _JOINING and args and len(result) == sum(map(len, args[0])):
        return Picks(sources, all(each.are_unchanged for each in given), were_paired)
    vertices = {frozenset(pick.key for pick in each.sources) for each in picked}
    return Picks(sources, False, were_paired or len(vertices) > 1)
