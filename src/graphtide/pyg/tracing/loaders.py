"""A `DataLoader` over `range(count)`, by which a decoder may take its edges in batches.

That is a `split` of a numbering in other words, and is traced as one.
"""

from typing import Any

import torch
from torch.utils.data import DataLoader

from graphtide.pyg.tracing.counts import Count, Listing
from graphtide.pyg.tracing.interception import Function

_COUNT = "_graphtide_count"  # on each that is traced so


def is_over_a_count(loader: object) -> bool:
    return type(loader) is DataLoader and _COUNT in vars(loader)


def _initialise(function: Function, loader: Any, *args: Any, **kwargs: Any) -> None:
    numbers = args[0] if args else None
    is_plain = len(args) <= 3 and kwargs.keys() <= {"batch_size", "shuffle"}
    if not (type(loader) is DataLoader and is_plain and _is_a_whole_range(numbers)):
        function(loader, *args, **kwargs)
        return
    function(loader, args[0].value, *args[1:], **kwargs)
    # Any other use than a loop over it then reads the count.
    vars(loader)["dataset"] = vars(loader.sampler)["data_source"] = numbers
    if loader.batch_size:
        vars(loader)[_COUNT] = args[0].lengths[0]


def _is_a_whole_range(numbers: Any) -> bool:
    is_range = type(numbers) is Listing and numbers.is_numbering
    return is_range and [*map(type, numbers.lengths)] == [Count] and numbers.lengths[0].is_whole


def _iterate(function: Function, loader: Any) -> Any:
    if not is_over_a_count(loader):
        return function(loader)
    is_shuffled = isinstance(loader.sampler, torch.utils.data.RandomSampler)
    numbers = (torch.randperm if is_shuffled else torch.arange)(vars(loader)[_COUNT])
    return iter(torch.split(numbers, loader.batch_size))


METHODS = {(DataLoader, "__init__"): _initialise, (DataLoader, "__iter__"): _iterate}
