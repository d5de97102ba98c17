"""Rows that a model picks out of its embeddings, and whether it goes on to score them in pairs."""

from collections.abc import Hashable
from dataclasses import dataclass, replace
from itertools import combinations, permutations
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from graphtide.pyg.tracing.symbols import Ids, Refused, Symbol, TracedRows, leaves

PICKING = {"getitem", "index_select", "narrow", "split", "tensor_split"}
_JOINING = {"cat", "concat", "concatenate", "vstack"}
_AGGREGATING = ("scatter", "segment", "sparse", "setitem", "index_add", "index_put", "index_reduce")
_POOLING = {"sum", "mean", "max", "min", "amax", "amin", "std", "var", "norm", "logsumexp"}


@dataclass(frozen=True, eq=False)
class Pick:
    """Some vertices' rows were picked out of `tensor`, as a link predictor's decoder does."""

    rows: TracedRows
    tensor: Tensor
    key: Hashable = None  # which two picks share if they are of the same vertices
    length: int = 0  # how many were picked
    is_by_ids: bool = False  # they are listed, and are not a slice or a single row
    is_by_argument: bool = False  # the example says which, as with an edge_label_index
    is_by_graph: bool = False  # they are chosen by its size or its rows


class Picks(NamedTuple):
    """Those from which a tensor is computed, with no other rows."""

    sources: frozenset[Pick] = frozenset()
    are_unchanged: bool = False  # it is just those rows
    are_paired: bool = False  # different vertices' rows have been combined, and not only listed
    are_scores: bool = False  # and the result is about those pairs


def picks_of(
    rows: TracedRows,
    type: object,
    tensor: Tensor,
    ids: Tensor,
    given: Any,
    symbols: list[Symbol],
    is_by_ids: bool,
) -> Picks:
    """Those of a function that is `PICKING`, which has taken these `ids` of the tensor's vertices.

    The other arguments that it was `given` say which, and some of them have `symbols`.
    """
    added = ids.dim() - len(rows.shape)
    if rows.axis or ids.shape[added + 1 :] != rows.shape[1:]:
        return Picks()
    is_masked = any(isinstance(x, Tensor) and x.dtype == torch.bool for x in leaves(given))
    is_by_argument = not is_masked and any(isinstance(each, Ids | Refused) for each in symbols)
    is_by_graph = any(isinstance(each, Refused) and each.is_of_graph for each in symbols)
    for _ in rows.shape[1:]:
        ids = ids[..., 0]
    # Slices that begin beyond a trial's last vertex are all empty there.
    key = type, ids.numpy().tobytes() or repr(given)
    # As in h[edge_index]. But h[ids[:, None]] has one vertex in each row.
    are_pairs = added > 0 and (2 in ids.shape or min(ids.shape) > 1)
    pick = Pick(rows, tensor.clone(), key, ids.numel(), is_by_ids, is_by_argument, is_by_graph)
    return Picks(frozenset([pick]), True, are_pairs, are_pairs)


def numbered(tensor: Tensor) -> Tensor:
    """Of the same shape, with each row's number all along that row."""
    return torch.arange(len(tensor)).view(-1, *[1] * (tensor.dim() - 1)).expand(tensor.shape)


def listed_ids(name: str, args: Any, kwargs: dict[str, Any]) -> int | None:
    """How many rows a function looks up by a tensor or a list of ids, if it does."""
    if name == "getitem":
        index = args[1][0] if type(args[1]) is tuple and args[1] else args[1]
    elif name == "index_select":
        index = kwargs.get("index", args[-1] if args else None)
    else:
        index = args[0] if name == "embedding" and args else None
    if not isinstance(index, Tensor | np.ndarray | list) or not np.ndim(ids := np.asarray(index)):
        return None
    return int(ids.sum() if ids.dtype == bool else ids.size)


def picks_after(name: str, args: Any, given: list[Picks], result: Tensor, ids: int | None) -> Picks:
    """Those of any other function's result, whose followed arguments have the `given` ones.

    It may have looked up so many `ids` in rows that were picked before, as in `h[:users][ids]`.
    """
    picked = [each for each in given if each.sources]
    sources = frozenset(pick for each in picked for pick in each.sources)
    were_paired = any(each.are_paired for each in picked)
    if ids is not None and not were_paired:
        sources = frozenset(replace(pick, length=ids, is_by_ids=True) for pick in sources)
    is_pooled = name in _POOLING and bool(args) and result.shape[:1] != args[0].shape[:1]
    if (
        name.startswith(_AGGREGATING)
        or (is_pooled and not were_paired)
        or _attends(name, args, given)
    ):
        return Picks()
    were_scores = were_paired and all(each.are_scores for each in picked)
    if name in _JOINING and args and len(result) == sum(map(len, args[0])):
        return Picks(sources, all(each.are_unchanged for each in given), were_paired, were_scores)
    vertices = {frozenset(pick.key for pick in each.sources) for each in picked}
    are_paired = were_paired or len(vertices) > 1
    are_scores = were_scores or (are_paired and _are_scores(sources, result))
    return Picks(sources, False, are_paired, are_scores)


def _attends(name: str, args: Any, given: list[Picks]) -> bool:
    """Whether it adds up some vertices' rows, with scores for their weights."""
    if name not in ("matmul", "mm") or not len(given) == len(args) == 2 == args[1].dim():
        return False
    return given[0].are_scores and any(pick.length == len(args[1]) for pick in given[1].sources)


def _are_scores(picks: frozenset[Pick], result: Tensor) -> bool:
    """Whether what combines these picks' rows is about pairs, and is no new row for each vertex.

    It is if ids name both ends of the pairs. Slices name none: then it must have one number for
    each pair, or an axis for each end. So `h[:-1] + h[-1]` is not.
    """
    by_key = {pick.key: pick for pick in picks}.values()
    if sum(pick.is_by_ids for pick in by_key) >= min(2, len(by_key)):
        return True
    ends = {(one.length, other.length) for one, other in permutations(by_key, 2)}
    return result.shape[1:].numel() == 1 or not ends.isdisjoint(combinations(result.shape, 2))
