"""Calls that fail for some graphs and not for others, where the model may catch the error.

Catching one is a branch. If a trial fails, the other side cannot be seen, so the model is refused
unless every graph would fail. If a trial does not, the call is noted, to be made to fail.
"""

import math
import operator
import re
from collections.abc import Callable, Iterator
from itertools import accumulate, product

import torch
from torch import Tensor

from graphtide.pyg.tracing.counts import Uses, counts_in
from graphtide.pyg.tracing.scaling import FAR_LARGER, error_at
from graphtide.pyg.tracing.sizes import (
    MOVING,
    ON_EACH_ROW,
    SHAPE_ONLY,
    Step,
    is_pointwise,
    only_shapes,
)
from graphtide.pyg.tracing.symbols import leaves

ERRORS = (IndexError, ValueError, vars(torch.linalg)["LinAlgError"])  # which is a RuntimeError
_OF_FORM = re.compile("type|stride|device|cuda|implemented|dimension out of", re.IGNORECASE)
_OF_SHAPES_ALONE = re.compile("meta|overflow", re.IGNORECASE)  # which a real call would not raise
_MOST_LENGTHS = 2  # that grow, for all their combinations to be tried
_LOOPING = re.compile("split|chunk|unbind|^lstm$|^gru$|^rnn")  # over rows, even with only shapes
_SUMMING_UP = {"max", "min", "norm", "std", "var", "any", "all", "sum", "item", "logsumexp"}


def fails_for_every_graph(step: Step, error: BaseException, is_pygs: bool) -> bool:
    """Whether it has failed by its widths, axes or dtypes, and not by its size or its numbers."""
    if isinstance(error, TypeError | NotImplementedError):
        return True
    if is_pygs or not _fails_by_shape(step, lambda length: length):
        return bool(_OF_FORM.search(str(error)))
    growing = [*{each.value for each in (*step.counts, *counts_in(step.shapes))}]
    return len(growing) <= _MOST_LENGTHS and all(
        _fails_by_shape(step, dict(zip(growing, lengths, strict=True)).__getitem__)
        for lengths in product(sorted({*_lengths_that_may_fit(step)}), repeat=len(growing))
    )


def may_fail_for_another_graph(step: Step, is_by_ids: bool) -> bool:
    """Of a call that has worked. It `is_by_ids` if it is given integers that the graph decides."""
    takes_any_count = is_pointwise(step.name) or only_shapes(step, False)
    if step.counts and not (takes_any_count and all(each.is_whole for each in step.counts)):
        return True
    if step.name == "getitem" and step.counts and not counts_in(step.shapes):  # it may be too short
        return True
    if is_by_ids and step.name not in MOVING | _SUMMING_UP:
        return True
    if not (step.name in ON_EACH_ROW | SHAPE_ONLY | _SUMMING_UP or is_pointwise(step.name)):
        return True
    return _fails_by_shape(step, lambda _: 2) or (
        not _LOOPING.search(step.name) and _fails_by_shape(step, lambda n: n * FAR_LARGER)
    )


def fits_only_so_far(step: Step, result: Tensor, uses: Uses) -> bool:
    """Of a call that could be served, and so works for every graph unless it has a fixed length."""
    if step.name == "embedding":
        return len(step.args[1]) not in uses.vertices
    if step.name in ("degree", "scatter", "index_add", "scatter_add"):
        return not {*result.shape} & {*uses.vertices}
    return uses.has_cut_rows and len(counts_in([step.counts, step.shapes])) > 1


def _fails_by_shape(step: Step, resized: Callable[[int], int]) -> bool:
    error = error_at(step.function, (step.args, step.kwargs), step.shapes, resized)
    is_known = error is not None and not isinstance(error, NotImplementedError | TypeError)
    return is_known and not _OF_SHAPES_ALONE.search(str(error))


def _lengths_that_may_fit(step: Step) -> Iterator[int]:
    """A call that works at just one size has that among its own numbers, or as their product."""
    given = leaves([step.args, step.kwargs])
    lists = [[x for x in each if type(x) is int and x > 0][::-1] for each in (given, *step.shapes)]
    rows = [math.prod(each) for each in lists[1:]]
    yield 2 if _LOOPING.search(step.name) else FAR_LARGER
    for numbers in lists:
        for total in (*numbers, *accumulate(numbers), *accumulate(numbers, operator.mul)):
            yield from (max(1, total // each) for each in (1, *rows))
