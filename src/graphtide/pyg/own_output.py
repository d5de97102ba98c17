"""The last check: the caller's own model, untraced and in its own dtype, against the engine.

Tracing sees a copy in float64, and the trials compare with that. Only this shows that the copy
computes what the model does. The model's own rounding is no difference, however large it is. So
where the two are apart, the model runs again with its rounding made worse, to measure it.
"""

from collections.abc import Mapping
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg import calling, trials
from graphtide.pyg.borrowing import borrowed
from graphtide.pyg.reference import PLAIN_MAGNITUDE, TOLERANCE
from graphtide.pyg.tracing.picks import PICKING
from graphtide.pyg.tracing.symbols import leaves
from graphtide.pyg.trials import Trial

_SLACK = 10  # by which two results may be further apart than the tolerance, or than the noise
_NOISE = 4  # in units of the last place, which every operation is given
_TERMS_FOR_A_UNIT = 32  # of more noise, since a hub's sum is rounded at each of its terms


class OutputPlace(NamedTuple):
    """Where a type's embeddings are: in this leaf of the result, or else given to a decoder."""

    leaf: int | None
    axis: int  # along which the vertices lie


class OwnOutput(NamedTuple):
    """What the model itself gives on a trial."""

    model: torch.nn.Module
    invocation: calling.Invocation
    trial: Trial
    places: Mapping[int, OutputPlace]  # by type

    def require_equal(self, served: Mapping[int, Float32s]) -> None:
        """Raises `InvalidInput` unless its own rounding explains how far these rows are from it."""
        own, noisy = self._candidates(served, nullcontext()), None
        for type, rows in served.items():
            distances = [_distance(each, rows[: len(each)]) for each in own[type]]
            nearest = min(distances, default=np.inf)
            if nearest <= _SLACK:
                continue
            if distances:
                noisy = noisy or self._candidates(served, _Noise(self._units_of_noise()))
                best = distances.index(nearest)
                if nearest <= _SLACK * _distance(own[type][best], noisy[type][best]):
                    continue
            raise InvalidInput(
                f"cannot export the model ({self.model.__class__.__name__}): embeddings would be "
                f"{nearest:.2g} times the tolerance from its own output. Export follows a copy in "
                "float64, so keep the model from depending on its dtype, on chance, or on anything "
                "that copy.deepcopy loses"
            )

    def _units_of_noise(self) -> float:
        ends = [edges[:, :2].ravel() for edges, _ in self.trial.written.values()]
        return _NOISE + int(np.bincount(np.hstack(ends)).max(initial=0)) / _TERMS_FOR_A_UNIT

    def _candidates(
        self, like: Mapping[int, Float32s], mode: AbstractContextManager[object]
    ) -> dict[int, list[Float32s]]:
        """By type, what may be the embeddings. Only with a decoder can there be several."""
        has_decoder = any(place.leaf is None for place in self.places.values())
        picked = _Picked({rows.size for rows in like.values()})
        results = self._run(picked if has_decoder else nullcontext(), mode)
        found = {}
        for type, (leaf, axis) in self.places.items():
            tensors = picked.tensors if leaf is None else results[leaf : leaf + 1]
            count, width = like[type].shape
            found[type] = [
                each.movedim(axis, 0).reshape(-1, width).float().cpu().numpy()
                for each in tensors
                if isinstance(each, Tensor)
                if each.numel() == count * width
                or (leaf is not None and _is_cut(each, count, width))
            ]
        return found

    def _run(self, *modes: Any) -> list[Any]:
        example = self.invocation.example
        tensors = calling.moved(trials.as_matrices(example, self.trial), self.model, example)
        call = self.invocation.of(self.model, tensors, self.trial.counts)
        with (
            borrowed(self.model),
            torch.no_grad(),
            torch.autocast("cpu", enabled=False),  # the caller's is not the model's
            torch.autocast("cuda", enabled=False),
            calling.uncompiled(),
            modes[0],
            modes[1],
        ):
            return leaves(self.invocation.chosen(call()))


class _Picked(TorchFunctionMode):
    """Keeps the tensors of these sizes from which anything is picked."""

    def __init__(self, sizes: set[int]) -> None:
        super().__init__()
        self.tensors, self._sizes = list[Tensor](), sizes

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func.__name__.strip("_") in PICKING and args and args[0].numel() in self._sizes:
            self.tensors.append(args[0].clone())
        return func(*args, **(kwargs or {}))


class _Noise(TorchDispatchMode):
    """Moves each number that an operation computes by about so many units of its last place."""

    def __init__(self, units: float) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._units, self._random = units, torch.Generator().manual_seed(0)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        for each in () if func.is_view else leaves(result):
            if (
                isinstance(each, Tensor)
                and each.is_floating_point()
                and each.layout == torch.strided
            ):
                size = min(self._units * torch.finfo(each.dtype).eps, 0.5)
                noise = torch.empty(each.shape, dtype=torch.float64)
                each.mul_(noise.uniform_(1 - size, 1 + size, generator=self._random).to(each))
        return result


def _is_cut(result: Tensor, count: int, width: int) -> bool:
    """Whether it has only the first rows, as `h[:users]` has where a trial is smaller than that."""
    return bool(result.dim()) and 0 < len(result) < count and result[0].numel() == width


def _distance(own: Float32s, other: Float32s) -> float:
    """In tolerances. Where the model has overflowed, it has no answer to differ from."""
    is_finite = np.isfinite(own).all(axis=1)
    own, other = own[is_finite], other[is_finite]
    tolerances = TOLERANCE * np.maximum(1, np.abs(own).max(axis=1, initial=0) / PLAIN_MAGNITUDE)
    with np.errstate(over="ignore"):
        errors = np.abs(own - other).max(axis=1, initial=0) / tolerances
    return float(np.nan_to_num(errors, nan=np.inf).max(initial=0))
