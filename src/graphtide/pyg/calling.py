"""Calling a model as its author would: in eval mode, with what its parameters' names ask for."""

import copy
import inspect
import re
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from operator import attrgetter
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn.parameter import is_lazy
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS
from graphtide.pyg.borrowing import tensors_of
from graphtide.pyg.example import ATTRIBUTES, Example, TensorSlot
from graphtide.pyg.tracing.authors import is_librarys
from graphtide.pyg.tracing.symbols import leaves

_ALIASES = {
    "edge_index": ("adj_t",),
    "adj_t": ("edge_index",),
    "edge_weight": ("edge_attr",),
    "edge_attr": ("edge_weight",),
}
_OF_GRAPHS = ("x", "edge_index", "adj_t", "edge_type", "edge_label_index", *ATTRIBUTES)
_OF_EDGES = ("edge_index", "adj_t")
_PARALLEL = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)
_OF_TRAINING = ("batch", "ptr", "y", "train_mask", "val_mask", "valid_mask", "test_mask")
_OF_SIZES = ("batch_size", "num_nodes", "num_sampled_")


def not_served(name: str) -> str:
    """Why a model that takes this argument is refused, if there is no example."""
    return (
        f"it takes {name}, and would be served without that. Give export an example= that has it. "
        f"If it was also trained without, export it with omit=[{name!r}]"
    )


def for_inference(model: torch.nn.Module, data: object, widens: bool = True) -> torch.nn.Module:
    """A copy of a borrowed model on the CPU, in float64 if it `widens`.

    If the model refers to the example's `data`, so does the copy.
    """
    inner = without_compiler(model)
    # Torch refuses to copy what a model has kept of its results in training.
    copies: Any = {id(x): x.detach().clone() for x in tensors_of(inner) if not x.is_leaf}
    copies[id(data)] = data
    copied = copy.deepcopy(inner, copies).cpu().eval()
    for module in inner.modules():
        if isinstance(module, torch.fx.GraphModule) and id(module) in copies:  # from to_hetero
            _give_hooks(module, copies[id(module)])
    if inner is not model:
        _give_hooks(model, copied)
    for module in copied.modules():
        for name, each in vars(module).items():
            if isinstance(each, Tensor) and each.is_floating_point():
                vars(module)[name] = each.cpu().double() if widens else each.cpu()
    return copied.double() if widens else copied


def _give_hooks(owner: torch.nn.Module, copied: torch.nn.Module) -> None:
    """Those that the copy has lost. They go around any that it has."""
    for key, hook in reversed(owner._forward_pre_hooks.items()):
        if key not in copied._forward_pre_hooks:
            with_kwargs = key in owner._forward_pre_hooks_with_kwargs
            copied.register_forward_pre_hook(hook, prepend=True, with_kwargs=with_kwargs)
    for key, hook in owner._forward_hooks.items():
        if key not in copied._forward_hooks:
            copied.register_forward_hook(hook, with_kwargs=key in owner._forward_hooks_with_kwargs)


def without_compiler(model: torch.nn.Module) -> torch.nn.Module:
    """The model within torch.compile's wrapper, if it has one."""
    return getattr(model, "_orig_mod", model)


def uncompiled() -> AbstractContextManager[object]:
    """Within it, torch.compile does nothing. It would take minutes, and needs a compiler."""
    can_be_told = hasattr(torch.compiler, "set_stance")  # since torch 2.6
    return torch.compiler.set_stance("force_eager") if can_be_told else nullcontext()


def dtype_of(model: torch.nn.Module, example: Example) -> torch.dtype:
    """That of its weights. If they have several, that of the example's features is its own."""
    dtypes = [each.dtype for each in model.parameters() if each.is_floating_point()]
    given = [x.dtype for x in map(example.features, example.counts) if x is not None]
    fitting = (each for each in (*given, torch.float32, *dtypes) if each in dtypes)
    return next(fitting, torch.float32)


def moved(
    tensors: Mapping[TensorSlot, Tensor], model: torch.nn.Module, example: Example
) -> dict[TensorSlot, Tensor]:
    """On the model's device, and floats in its dtype."""
    device = next((each.device for each in model.parameters()), "cpu")
    dtype = dtype_of(model, example)
    return {
        slot: x.to(device, dtype if x.is_floating_point() else None) for slot, x in tensors.items()
    }


def lazy_weights(model: torch.nn.Module) -> int:
    """How many have yet to get their sizes."""
    return sum(map(is_lazy, model.parameters()))


def tables_of(model: torch.nn.Module) -> Iterator[tuple[str, Tensor, bool]]:
    """Each matrix that might have a row for each vertex, named, and if it is an Embedding's."""
    for prefix, module in model.named_modules():
        is_embedding = isinstance(module, torch.nn.Embedding)
        is_users = not type(module).__module__.startswith(("torch.", "torch_geometric."))
        if is_embedding or is_users or isinstance(module, torch.nn.ParameterDict):
            for name, each in module.named_parameters(prefix, recurse=False):
                if not is_lazy(each) and each.dim() == 2:
                    yield name.removesuffix(".weight"), each, is_embedding


def kinds_of(model: torch.nn.Module, is_inverse: bool) -> int | None:
    """How many kinds of edge the model's R-GCN tells apart, if it has one."""
    counts = {each.num_relations for each in model.modules() if isinstance(each, nn.RGCNConv)}
    if not counts:
        return None
    kinds, odd = divmod(min(counts), 2 if is_inverse else 1)
    if odd or max(counts) > KINDS * (1 + is_inverse) or (is_inverse and len(counts) > 1):
        raise InvalidInput(
            f"cannot export the model: it needs one relation for each of at most {KINDS} kinds, "
            'or two with the direction "inverse"'
        )
    return int(kinds)


def first_width(model: torch.nn.Module) -> int:
    """A guess at the number of features, for a model that comes without an example."""
    for module in model.modules():
        if isinstance(module, nn.RGCNConv):
            return int(module.in_channels_l)
        if isinstance(module, torch.nn.BatchNorm1d):
            return module.num_features
        if isinstance(width := getattr(module, "in_channels", None), int) and width > 0:
            return width
        if isinstance(module, nn.SAGEConv) and isinstance(module.aggr, list):
            return int(module.lin_l.weight.shape[1]) // len(module.aggr)
        if isinstance(module, torch.nn.Linear | nn.Linear):
            return int(module.weight.shape[1])
    raise InvalidInput("cannot tell how many features the model takes; pass example= or width=")


class Method:
    """What computes a model's embeddings. Unless it is named, that is the model itself."""

    def __init__(self, model: torch.nn.Module, name: str | None) -> None:
        called, model = model, without_compiler(model)
        self.name, self._model = (name := name or _usual_method(model)), model
        try:
            self._function = called if name in ("__call__", "forward") else attrgetter(name)(model)
        except (AttributeError, TypeError) as error:
            raise InvalidInput(f"the model has no method {name!r}") from error
        is_encoder = (name == "encode" and isinstance(model, nn.GAE)) or (
            self._function is called and _forward_of(model) is nn.GAE.forward
        )
        self._signed = _wrapped_by(model.encoder if is_encoder else self._function)
        self.parameters = _parameters(self._signed)

    @property
    def names(self) -> list[str]:
        return [each.name.removesuffix("_dict") for each in self.parameters]

    def optional_names(self) -> list[str]:
        """Those of the author's own parameters that might be edge weights by another name."""
        function = getattr(self._signed, "forward", self._signed)
        if is_librarys(function):  # its others are for sampling
            return []
        return [each.name for each in self.parameters[2:] if each.default is None]

    def optional_labels(self, example: Example) -> list[str]:
        """The example's labels and masks that it could take, and is not given."""
        has = {name for (_, name), x in example.tensors.items() if not _may_matter(name, x)}
        optional = {x.name.removesuffix("_dict") for x in self.parameters if x.default is None}
        if self._takes_keywords():
            optional |= has - {*self.names}
        return [] if example.is_call else sorted(has & optional - {*_OF_GRAPHS})

    def with_arguments(self, arguments: list[Any]) -> Callable[[], object]:
        """An encoder takes the first of the arguments that its whole model takes."""
        for place, name in enumerate(self.names[: len(arguments)]):
            if name == "batch_size" or name.startswith("num_sampled_"):
                arguments[place] = None  # so that no vertices are cut off
        is_variadic = any(map(_is_variadic, self.parameters))
        return partial(self._function, *arguments[: None if is_variadic else len(self.parameters)])

    def with_global(self, example: object, data: object) -> Callable[[], object]:
        """A method with no parameters reads the example from a variable. So change that one."""

        def call() -> object:
            contents = dict(vars(example))
            vars(example).update(vars(data))
            try:
                return self._function()
            finally:
                vars(example).update(contents)

        return call

    def with_data(
        self,
        data: Data | HeteroData,
        omit: Collection[str],
        rejected: Collection[str],
        is_invented: bool,
        labels: Collection[str],
    ) -> Callable[[], object]:
        """Raises `InvalidInput` if it needs an argument that the data lacks.

        Of the labels and masks that it can do without, it is given only these `labels`.
        """
        fixed = [each for each in self.parameters if not _is_variadic(each)]
        if takes_data := self._takes_data(fixed):
            fixed, arguments = fixed[1:], [data]
        else:
            arguments = [] if fixed else [self._fetch(data, name) for name in ("x", "edge_index")]
        given = {}
        for place, parameter in enumerate(fixed, len(arguments)):
            name, is_required = parameter.name, parameter.default is parameter.empty
            is_wanted = is_required or is_invented or name.removesuffix("_dict") in _OF_GRAPHS
            value = None if name in omit else self._fetch(data, name)
            if not (is_wanted or name.removesuffix("_dict") in labels or _may_matter(name, value)):
                value = None
            if value is None and is_required and name not in omit:
                value = self._guess(data, name, None if arguments else place, is_invented)
            if value is not None or is_required:
                given[name] = value
        for parameter in filter(_is_variadic, self.parameters):
            if is_invented and parameter.name not in omit and self._can_use_weights():
                raise InvalidInput(f"cannot export the model: {not_served(parameter.name)}")
        if self._takes_keywords() and not (is_invented or takes_data):
            keywords = self._keywords(data, omit, [arguments, given], labels)
            given |= {name: each for name, each in keywords.items() if name not in rejected}
        # Hooks and wrappers see only what is passed by position.
        positional = [each for each in fixed if each.kind != each.KEYWORD_ONLY]
        while positional and positional[-1].name not in given:
            positional.pop()
        arguments += [given.pop(each.name, each.default) for each in positional]
        return partial(self._function, *arguments, **given)

    def _takes_keywords(self) -> bool:
        """Whether its author's own code has a **kwargs, with which it may ask for anything."""
        functions = (without_compiler(self._function), self._signed)
        return any(
            each.kind == each.VAR_KEYWORD
            for function in functions
            if not is_librarys(getattr(function, "forward", function))
            for each in _parameters(function)
        )

    def _keywords(
        self, data: Data | HeteroData, omit: Collection[str], given: object, labels: Collection[str]
    ) -> dict[str, Any]:
        """Whatever else the data has. What it has by type is also offered as `name_dict`."""
        taken = {id(each) for each in leaves(given) if isinstance(each, Tensor)}
        keywords: dict[str, Any] = {}
        for name in sorted({*data.keys()} - {*omit, *self.names}):
            value = self._fetch(data, name)
            is_wanted = name in labels or _may_matter(name, value)
            if is_wanted and taken.isdisjoint(map(id, leaves(value))):
                keywords[name] = value
                if type(value) is dict:
                    keywords[f"{name}_dict"] = value
        return keywords

    def _takes_data(self, fixed: list[inspect.Parameter]) -> bool:
        required = [each for each in fixed if each.default is each.empty]
        if not fixed or fixed[0].name.removesuffix("_dict") in _OF_GRAPHS:
            return False
        return len(required) <= 1 or fixed[0].name.endswith(("data", "batch", "graph"))

    def _fetch(self, data: Data | HeteroData, parameter: str) -> Any:
        name = parameter.removesuffix("_dict")
        for each in (name, *(x for x in _ALIASES.get(name, ()) if x not in self.names)):
            if each in (store := data if isinstance(data, Data) else data._global_store):
                return store[each]
            if isinstance(data, HeteroData) and (by_type := _collected(data, each)):
                is_single = "label" in parameter and name == parameter and len(by_type) == 1
                return next(iter(by_type.values())) if is_single else by_type
        return None

    def _guess(
        self, data: Data | HeteroData, name: str, place: int | None, is_invented: bool
    ) -> Any:
        """A required argument whose name the data lacks."""
        if place in (0, 1) and name.removesuffix("_dict") not in ATTRIBUTES:
            value = self._fetch(data, "edge_index" if place else "x")
            if value is not None or not place:
                return value
        if name == "batch_size":
            return None
        if "label_index" in name:  # which only a decoder takes
            return torch.tensor([[0, 0], [1, 1]])
        if is_invented and place == 2 and "edge_type" in data:
            return data.edge_type
        reason = (
            f"it takes {name}, which the example lacks. Give the example that, or pass a tuple of "
            "the arguments of one call"
        )
        place_name = f"the model ({type(self._model).__name__})"
        raise InvalidInput(
            f"cannot export {place_name}: {not_served(name) if is_invented else reason}"
        )

    def _can_use_weights(self) -> bool:
        convolutions = (
            each for each in self._model.modules() if isinstance(each, nn.MessagePassing)
        )
        return any(each.name in ATTRIBUTES for conv in convolutions for each in _parameters(conv))


class Invocation(NamedTuple):
    """How a model, or its copy, is called with tensors of the example's form."""

    example: Example
    method: str
    output: int | str | None
    omit: Collection[str]
    is_invented: bool  # the example
    rejected: frozenset[str] = frozenset()  # keywords with which the model cannot be called
    labels: Collection[str] = ()  # that it is given, though it can do without

    @property
    def advice(self) -> str:
        """For a model that raises an error when it is called so."""
        if self.is_invented:
            return "Give export an example= with which the model can be called"
        return (
            "It was called in eval mode, with a trial graph of the example's form. Mend that line, "
            "or name another method to call with method="
        )

    def of(
        self, model: torch.nn.Module, tensors: Any, counts: Any, offered: Mapping[str, Tensor] = {}
    ) -> Callable[[], object]:
        """`offered` is what the example lacks and the model might take."""
        method, arguments = Method(model, self.method), self.example.arguments(tensors, counts)
        if self.example.is_call:
            for place, name in enumerate(method.names[: len(arguments)]):
                if name == "num_nodes" and arguments[place] == self.example.counts.get(None, -1):
                    arguments[place] = counts[None]
            return method.with_arguments(arguments)
        if not method.parameters:
            return method.with_global(self.example.data, arguments[0])
        for name, tensor in offered.items():
            arguments[0][name] = tensor
        data = arguments[0]
        return method.with_data(data, self.omit, self.rejected, self.is_invented, self.labels)

    def without_what_it_rejects(self, error: BaseException | None) -> "Invocation | None":
        """The next to try, if the model hands its **kwargs to what does not take one of them.

        The error does not tell `name` from `name_dict`, so each is left out before both are.
        """
        if not (found := re.search(r"(?:unexpected keyword argument|\(got) '(\w+)'", str(error))):
            return None
        name = found[1].removesuffix("_dict")
        steps = [set(), {f"{name}_dict"}, {name}, both := {name, f"{name}_dict"}]
        later = steps[steps.index(both & self.rejected) + 1 :]
        return self._replace(rejected=self.rejected - both | later[0]) if later else None

    def chosen(self, result: Any) -> object:
        try:
            return result if self.output is None else result[self.output]
        except (LookupError, TypeError) as error:
            raise InvalidInput(f"the model's result has no output={self.output!r}") from error


def _usual_method(model: torch.nn.Module) -> str:
    """The model is called, unless it cannot be."""
    others = [each for each in ("encode", "get_embedding", "encoder") if hasattr(model, each)]
    if others and _forward_of(model) is torch.nn.Module.forward:
        return others[0]
    if _forward_of(model) is nn.GAE.forward and not is_librarys(model.encode):
        raise InvalidInput(
            f"cannot export the model ({type(model).__name__}): it has an encode of its own, which "
            'calling it does not run. Choose with method="encode" or method="forward"'
        )
    return "__call__"


def usual_output(model: torch.nn.Module, method: str | None) -> int | None:
    """PyG's VGAE returns means and spreads, and in eval mode its embeddings are the means."""
    model = without_compiler(model)
    is_pygs = method is None and _forward_of(model) is nn.GAE.forward
    return 0 if is_pygs and isinstance(model, nn.VGAE | nn.ARGVA) else None


def _forward_of(model: torch.nn.Module) -> object:
    return getattr(model.forward, "__func__", model.forward)


def _collected(data: HeteroData, name: str) -> dict[Any, Any]:
    """By type. PyG also collects its stores' methods, such as `size`."""
    found = data.collect(name, allow_empty=True)
    return {type: each for type, each in found.items() if not inspect.ismethod(each)}


def _wrapped_by(function: Any) -> Any:
    """What a module such as DataParallel hands its *args to, or else the function itself."""
    function = without_compiler(function)
    parameters = _parameters(function)
    if isinstance(function, torch.nn.Module) and parameters and all(map(_is_variadic, parameters)):
        children = [_wrapped_by(each) for each in function.children()]
        names = [{p.name.removesuffix("_dict") for p in _parameters(each)} for each in children]
        of_graphs = (x for x, its in zip(children, names, strict=True) if its & {*_OF_EDGES})
        return children[0] if isinstance(function, _PARALLEL) else next(of_graphs, function)
    return function


def _parameters(function: Any) -> list[inspect.Parameter]:
    if isinstance(function, nn.Sequential):  # whose forward takes *args
        kind = inspect.Parameter.POSITIONAL_OR_KEYWORD
        return [inspect.Parameter(name, kind) for name in function.signature.param_dict]
    return list(inspect.signature(getattr(function, "forward", function)).parameters.values())


def _may_matter(name: str, value: object) -> bool:
    """Whatever the example has under a parameter's name does, unless it is only for training."""
    if name.removesuffix("_dict") in _OF_TRAINING or "label" in name or name.startswith(_OF_SIZES):
        return any(isinstance(each, Tensor) and each.is_floating_point() for each in leaves(value))
    return True


def _is_variadic(parameter: inspect.Parameter) -> bool:
    return parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD)
