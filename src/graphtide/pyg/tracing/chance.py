"""Making a model's random draws low, high, or a number that it names, to show what is seldom drawn.

Only the draws of the thread that calls the model are changed.
"""

import math
import random
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import pairwise
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode

from graphtide.pyg.tracing.counts import Site, own_numbers, own_sites
from graphtide.pyg.tracing.interception import Function
from graphtide.pyg.tracing.symbols import leaves

Draw = tuple[Site, ...]  # the model's own calls that are under way
Origin = tuple[Draw, Hashable]  # with its generator's state and its shape, which decide it

_MOST_REPEATS = 20  # of one draw, since a loop may go on until it gets another number
# Not 0 and 1 themselves, which would tell `rand > p` from no mask where p is 0 in eval mode.
_LEAST, _MOST, _MOST_IN_FLOAT32 = 1e-30, 1 - 2.0**-50, 1 - 2.0**-24
_DEVIATIONS = 8


def _uniform(share: float, low: Any = 0.0, high: Any = 1.0, *_: Any, **__: Any) -> Any:
    return low + share * (high - low)


def _normal(share: float, loc: Any = 0.0, scale: Any = 1.0, *_: Any, **__: Any) -> Any:
    return loc + scale * math.copysign(_DEVIATIONS, share - 0.5)


def _integer(share: float, low: Any, high: Any = None, *_: Any, **__: Any) -> Any:
    low, high = (0, low) if high is None else (low, high)
    return high - 1 if share > 0.5 else low


def _binomial(share: float, n: Any, p: Any, *_: Any, **__: Any) -> Any:
    return n * (p > 0 if share > 0.5 else p >= 1)


def _unlikeliest(weights: Tensor) -> Tensor:
    return weights.masked_fill(weights <= 0, math.inf).argmin(-1, keepdim=True)


# Each is given how far along its range the draw is, and then the function's own arguments.
OF_NUMPY: dict[str, Function] = {
    **dict.fromkeys(("random", "rand"), lambda share, *_, **__: share),
    **dict.fromkeys(("standard_normal", "randn"), lambda share, *_, **__: _normal(share)),
    **dict.fromkeys(("randint", "integers"), _integer),
    "uniform": _uniform,
    "normal": _normal,
    "binomial": _binomial,
}
# Each is given the arguments by name.
_OF_TORCH: dict[str, Callable[[float, dict[str, Any]], Any]] = {
    "rand": lambda share, _: share,
    "randn": lambda share, _: _normal(share),
    "uniform": lambda share, given: _uniform(share, given["from"], given["to"]),
    "normal": lambda share, given: _normal(share, given["mean"], given["std"]),
    "randint": lambda share, given: _integer(share, given.get("low", 0), given["high"]),
    "random": lambda share, given: _integer(share, given.get("from", 0), given.get("to") or 2),
    "bernoulli": lambda share, given: _binomial(share, 1, given.get("p", given["self"])),
    "poisson": lambda share, given: _binomial(share, 1, given["self"].clamp(max=0.5)),
    "exponential": lambda share, given: -math.log1p(-share) / given["lambd"],
    "multinomial": lambda _, given: _unlikeliest(given["self"]),
}


class Luck(TorchDispatchMode):
    """Every draw `is_high`, or else low, but for the `exceptions`. It counts them.

    If `is_high` is None, they are left to chance, but for those that can be this `number`.
    Those that are `seeded` are always left as they are.
    """

    def __init__(
        self,
        is_high: bool | None,
        exceptions: Collection[Draw] = (),
        seeded: Collection[Origin] = (),
        number: float | None = None,
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.draws, self.origins = Counter[Draw](), set[Origin]()
        self.notable = set[float]()  # which a draw can be, and the model may look for
        self._is_high, self._exceptions, self._seeded = is_high, exceptions, seeded
        self._number = number

    def chosen(self, state: Hashable, at: Callable[[float], Any], most: float = _MOST) -> Any:
        """What the current draw is to be, or None. It is `at` some share of its range."""
        self.origins.add(origin := (draw := own_sites(), hash(state)))
        if origin in self._seeded:
            return None
        self.draws[draw] += 1
        if self.draws[draw] > _MOST_REPEATS:
            return None
        low, high = at(_LEAST), at(most)
        self.notable |= (notable := _notable_between(low, high))
        if self._is_high is None:
            return type(low)(self._number) if self._number in notable else None
        return high if self._is_high != (draw in self._exceptions) else low

    @contextmanager
    def imposed(self) -> Iterator[None]:
        """On one call of the model."""
        self.draws.clear()
        before = _luck.set(self)
        try:
            with self:
                yield
        finally:
            _luck.reset(before)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        extreme = _OF_TORCH.get(func.overloadpacket.__name__.rstrip("_").removesuffix("_like"))
        if extreme is None:
            return func(*args, **(kwargs or {}))
        given = _by_name(func, args, kwargs or {})
        state = (given.get("generator") or torch.default_generator).get_state().numpy().tobytes()
        result = func(*args, **(kwargs or {}))
        if result.is_meta:
            return result
        most = _MOST if result.dtype == torch.float64 else _MOST_IN_FLOAT32
        number = self.chosen((state, result.shape), lambda share: extreme(share, given), most)
        if number is not None:
            result.copy_(torch.as_tensor(number, dtype=result.dtype))
        return result


_luck: ContextVar[Luck | None] = ContextVar("luck", default=None)


def _by_name(operator: Any, args: Any, kwargs: dict[str, Any]) -> dict[str, Any]:
    parameters = operator._schema.arguments
    defaults = {each.name: each.default_value for each in parameters}
    return defaults | dict(zip(defaults, args, strict=False)) | kwargs


def _notable_between(low: Any, high: Any) -> set[float]:
    """The numbers that the model's code has at hand, and others that those may single out.

    For floats those are between each two, and for integers 1 less, which `randint(1, n)` adds.
    Not 0, by which noise that is normalised would be divided.
    """
    if type(low) not in (int, float) or type(high) is not type(low):
        return set()
    numbers = sorted({each for each in own_numbers() if low < each < high})
    if type(low) is int:
        return {x - less for x in numbers if type(x) is int for less in (0, 1) if x != less}
    return {*numbers, *((one + next) / 2 for one, next in pairwise(numbers))} - {0}


def by_numpy(function: Function, *args: Any, **kwargs: Any) -> Any:
    """What one of its functions draws."""
    luck, extreme = _luck.get(), OF_NUMPY.get(function.__name__)
    if luck is None or extreme is None:
        return function(*args, **kwargs)
    state, result = _state_of(cast(Any, function).__self__), function(*args, **kwargs)
    number = luck.chosen((state, np.shape(result)), lambda share: extreme(share, *args, **kwargs))
    if number is None:
        return result
    return np.full_like(result, number) if isinstance(result, np.ndarray) else type(result)(number)


def _state_of(generator: np.random.Generator | np.random.RandomState) -> Hashable:
    """NumPy's global functions are the methods of a `RandomState`."""
    if isinstance(generator, np.random.RandomState):
        parts = leaves(generator.get_state(legacy=False))  # with a normal draw that it has in hand
    else:
        parts = leaves(generator.bit_generator.state)
    return tuple(each.tobytes() if isinstance(each, np.ndarray) else each for each in parts)


def _by_python(generator: random.Random, at: Callable[[float], Any]) -> Any:
    luck = _luck.get()
    return luck.chosen(random.Random.getstate(generator), at) if luck else None


def fraction(function: Function, *args: Any) -> Any:
    """Python's `random`, from which it computes all its other floats."""
    return _by_python(args[0] if args else cast(Any, function).__self__, float) or function(*args)


def _below(function: Function, generator: random.Random, end: int) -> Any:
    number = _by_python(generator, lambda share: _integer(share, end))
    return function(generator, end) if number is None else number


OF_PYTHON = {(random.Random, "random"): fraction, (random.Random, "_randbelow"): _below}
