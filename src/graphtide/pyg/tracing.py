"""Finding a model's steps by watching its forward pass, so that any way of writing it will do.

One tensor at a time holds the *current* rows. A convolution or a supported function may take it,
and its result becomes current. Any other use of it, or of earlier rows, is refused.
"""

import inspect
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch_geometric import nn

from graphtide.model.steps import Step
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.translation import FUNCTIONS, Unsupported, translate_convolution

_DESCRIBING = {"size", "dim", "__len__", "__get__", "is_floating_point"}
_COPYING = {"float", "double", "to", "contiguous", "clone", "detach"}


class Inputs(NamedTuple):
    """What a model is given while it is traced."""

    x: Tensor
    graph: dict[str, Tensor]  # the arguments, besides rows, that a convolution may be given
    attributes: dict[str, Tensor]  # of edges: serving has none, so any use of one is refused


def not_served(name: str) -> str:
    """Why a model that takes this argument is refused."""
    return (
        f"it takes {name}, and would be served without that. "
        f"If it was also trained without, export it with omit=[{name!r}]"
    )


def trace(
    model: torch.nn.Module, run: Callable[[], object], inputs: Inputs
) -> tuple[list[Step], Tensor]:
    """The steps that `run` applies to `inputs.x`, and its result. This leaves hooks on `model`."""
    tracer = _Tracer(model, inputs)
    try:
        with torch.no_grad(), tracer:
            tracer.require_current(run())
    except Unsupported as reason:
        raise InvalidInput(f"cannot export {tracer.places[-1]}: {reason}") from reason
    return tracer.steps, tracer.history[-1]


class _Tracer(TorchFunctionMode):
    def __init__(self, model: torch.nn.Module, inputs: Inputs) -> None:
        super().__init__()
        self.steps: list[Step] = []
        self.history = [inputs.x]  # the last is current
        self._graph = inputs.graph
        self._attributes = inputs.attributes
        self._convolution: nn.MessagePassing | None = None  # whose insides are not traced
        self._names = {
            module: f"{name or 'the model'} ({type(module).__name__})"
            for name, module in model.named_modules()
        }
        self.places = [self._names[model]]
        for module in self._names:
            module.register_forward_pre_hook(self._enter, with_kwargs=True)
            module.register_forward_hook(self._leave)

    def require_current(self, rows: object) -> None:
        if not isinstance(rows, Tensor):
            raise Unsupported(f"rows must be one tensor, not {type(rows).__name__}")
        if not self._is_traced(rows):
            raise Unsupported("its rows do not come from the features, as an embedding table's")
        if rows is not self.history[-1]:
            raise Unsupported("it goes back to earlier rows, as skip connections and branches do")

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        values = [] if self._convolution else _flattened([*args, *kwargs.values()])
        self._refuse_attributes(values)
        used = [value for value in values if self._is_traced(value)]
        if not used:
            return func(*args, **kwargs)
        result = func(*args, **kwargs)
        if func.__name__ in _COPYING and result.dtype in (torch.float32, torch.float64):
            return args[0]  # the trace stays in float64
        if func.__name__ in _DESCRIBING and not isinstance(result, Tensor):
            return result
        for rows in used:
            self.require_current(rows)
        if func not in FUNCTIONS:
            raise Unsupported(
                f"it applies {func.__name__}, and between convolutions only linear layers, "
                "ReLU, dropout, batch norm and normalize are supported"
            )
        self.steps += FUNCTIONS[func](*args, **kwargs)
        self.history.append(result)
        return result

    def _is_traced(self, value: object) -> bool:
        return any(value is rows for rows in self.history)

    def _refuse_attributes(self, values: list[Any]) -> None:
        for name, attribute in self._attributes.items():
            if any(value is attribute for value in values):
                raise Unsupported(not_served(name))

    def _enter(self, module: torch.nn.Module, args: Any, kwargs: dict[str, Any]) -> None:
        if self._convolution:
            return
        self.places.append(self._names[module])
        if isinstance(module, nn.MessagePassing):
            self.steps += translate_convolution(module, self.history[-1].shape[1])
            arguments = inspect.signature(module.forward).bind(*args, **kwargs).arguments
            self.require_current(arguments.pop("x"))
            self._refuse_attributes(list(arguments.values()))
            for name, value in arguments.items():
                is_known = name in self._graph and isinstance(value, Tensor)
                if value is not None and not (is_known and value.equal(self._graph[name])):
                    raise Unsupported(f"its {name} is not simply the graph's")
            self._convolution = module

    def _leave(self, module: torch.nn.Module, args: Any, result: Tensor) -> None:
        if module is self._convolution:
            self._convolution = None
            if isinstance(module, nn.GINConv):  # again, and this time in view
                self.require_current(module.nn(self.history[-1]))
            self.history.append(result)
        if not self._convolution:
            self.places.pop()


def _flattened(values: list[Any]) -> list[Any]:
    return [each for v in values for each in (v if isinstance(v, list | tuple) else [v])]
