"""What torch's and PyG's functions do with edges: fetch rows, add loops, and aggregate.

Convolutions are traced through, down to these functions. Only three need handlers of their own,
since they sort, renumber or overwrite their edges.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import torch
from msgspec import structs
from torch import Tensor
from torch_geometric import nn, utils
from torch_geometric.nn.aggr.fused import FusedAggregation

from graphtide.model.program import Attend, AttentionSource, Value
from graphtide.pyg.tracing import messages, row_functions
from graphtide.pyg.tracing.authors import is_librarys
from graphtide.pyg.tracing.builder import (
    DST,
    SRC,
    Carry,
    Gather,
    ProgramBuilder,
    Softmax,
    TracedArcs,
    Unsupported,
)
from graphtide.pyg.tracing.symbols import (
    WHOLE_GRAPH,
    Ids,
    Kinds,
    Mask,
    Refused,
    Symbol,
    TracedCall,
    TracedIndex,
    TracedRows,
    array,
)

_AGGREGATORS = {"add": "sum", "amax": "max", "amin": "min"}
_AGGREGATORS |= {name: name for name in ("sum", "mean", "max", "min", "var", "std")}
_STEPS = ("propagate", "message", "aggregate", "message_and_aggregate", "update", "reduce")
_EVERYTHING = slice(None)
OTHER_TYPE = (
    "it is given rows of another type of vertex than its edges have. Give a convolution between "
    "two types the pair (x_src, x_dst), and add_self_loops=False"
)
OTHER_EDGES = (
    "it passes messages along edges that are not simply the example's. Give it edge_index as an "
    "argument, leave that as it is but for self loops, and change the graph by writes"
)


def _arcs_of(edge_index: object) -> TracedArcs:
    """An edge_index as arcs from its first row to its second."""
    if not (isinstance(edge_index, TracedIndex) and sorted(edge_index.ends) == [SRC, DST]):
        raise Unsupported(OTHER_EDGES)
    return edge_index.arcs if edge_index.ends[0] == SRC else messages.reverse(edge_index.arcs)


def _end_of(index: object) -> tuple[TracedArcs, int]:
    if not (isinstance(index, TracedIndex) and len(index.ends) == 1):
        raise Unsupported(WHOLE_GRAPH)
    return index.arcs, index.ends[0]


def _gather(builder: ProgramBuilder, value: Value, arcs: TracedArcs, end: int) -> Value:
    if builder.domains[value] != arcs.types[end]:
        raise Unsupported(OTHER_TYPE)
    return builder.add(Gather(value, end), arcs, builder.widths[value])


def _on_arcs(call: TracedCall, argument: Any, arcs: TracedArcs, dim: int = 0) -> TracedRows:
    """The rows that an argument has for these arcs, along `dim`."""
    if not isinstance(argument, Symbol):
        shape, axis = tuple(argument.shape), dim % argument.dim()
        return TracedRows(call.uniform(argument, shape, axis, arcs), shape, axis)
    if not isinstance(argument, TracedRows) or call.builder.domains[argument.value] != arcs:
        raise Unsupported(OTHER_EDGES)
    if argument.axis != dim % len(argument.shape):
        raise Unsupported(WHOLE_GRAPH)
    return argument


def _carry(
    call: TracedCall, rows: TracedRows, arcs: TracedArcs, result: Tensor, fill: Value | None = None
) -> TracedRows:
    value = call.builder.add(Carry(rows.value, fill), arcs, rows.columns.size)
    return TracedRows(value, tuple(result.shape))


# Indexing.


def _index_select(call: TracedCall, input: Any, dim: int, index: Any) -> Any:
    if not isinstance(index, TracedIndex):
        return row_functions.rearrange(call, input, dim, index)
    (arcs, end), shape = _end_of(index), tuple(call.result.shape)
    if not isinstance(input, Symbol):
        axis = dim % len(shape)
        input = TracedRows(
            call.uniform(input, tuple(input.shape), axis, arcs.types[end]), shape, axis
        )
    if isinstance(input, Ids):
        raise Unsupported(
            f"it fetches the integers of the example's {input.name} for each edge, which is not "
            "served. Make them part of x, and cast them or look up their rows before that"
        )
    if not isinstance(input, TracedRows) or input.axis != dim % len(shape):
        raise Unsupported(OTHER_EDGES)
    return TracedRows(_gather(call.builder, input.value, arcs, end), shape, input.axis)


def _getitem(call: TracedCall, input: Any, key: Any) -> Any:
    first, *rest = key if isinstance(key, tuple) and key else (key,)
    takes_rest = all(x is Ellipsis or (type(x) is slice and x == _EVERYTHING) for x in rest)
    if isinstance(input, TracedIndex) and len(input.ends) == 2:
        if isinstance(first, int | list) and takes_rest:
            return TracedIndex(input.arcs, tuple(np.array(input.ends)[np.ravel(first)].tolist()))
        if len(rest) == 1 and isinstance(rest[0], Mask) and rest[0].whole == input.arcs:
            return TracedIndex(rest[0].part, input.ends)
    if isinstance(first, Mask) and takes_rest:
        if isinstance(input, TracedIndex) and input.arcs == first.whole:
            return TracedIndex(first.part, input.ends)
        return _carry(call, _on_arcs(call, input, first.whole), first.part, call.result)
    if isinstance(first, TracedIndex) and takes_rest:
        return _index_select(call, input, 0, first)
    return row_functions.rearrange(call, input, key)


def _unbind(call: TracedCall, input: Any, dim: int = 0) -> Any:
    if isinstance(input, TracedIndex) and len(input.ends) == 2 and dim == 0:
        return tuple(TracedIndex(input.arcs, (end,)) for end in input.ends)
    return row_functions.rearrange(call, input, dim)


def _flip(call: TracedCall, input: Any, dims: Any) -> Any:
    if isinstance(input, TracedIndex) and len(input.ends) == 2 and np.ravel(dims).tolist() == [0]:
        return TracedIndex(input.arcs, input.ends[::-1])
    return row_functions.rearrange(call, input, dims)


def _stack(call: TracedCall, tensors: list[Any], dim: int = 0) -> Any:
    if dim == 0 and len(tensors) == 2 and all(isinstance(each, TracedIndex) for each in tensors):
        (arcs, first), (others, second) = map(_end_of, tensors)
        if arcs == others:
            return TracedIndex(arcs, (first, second))
    return row_functions.HANDLERS["stack"](call, tensors, dim)


def _equal(call: TracedCall, input: Any, other: Any) -> Symbol:
    if isinstance(input, Kinds) and isinstance(other, int):
        return Mask(input.arcs, input.numbered(other))
    return row_functions.is_infinite(call, input, other)


# Self loops. Weights that were not given are refused only if they are used, so they pass through.


def _with_loops(arcs: TracedArcs, self_loops: str | None, has_loops: bool) -> TracedArcs:
    if arcs.types[SRC] != arcs.types[DST]:
        raise Unsupported("there are no self loops between two types; pass add_self_loops=False")
    if arcs.has_loops and self_loops is None:
        raise Unsupported("it adds self loops twice; add them once")
    relation = structs.replace(arcs.relation, self_loops=self_loops or arcs.relation.self_loops)
    return arcs._replace(relation=relation, has_loops=has_loops)


def _looped(
    call: TracedCall,
    edge_index: TracedIndex,
    edge_attr: Any,
    arcs: TracedArcs,
    fill: Callable[[TracedRows], Value | None],
) -> tuple[TracedIndex, Any]:
    if edge_attr is not None and not isinstance(edge_attr, Refused):
        rows = _on_arcs(call, edge_attr, edge_index.arcs)
        edge_attr = _carry(call, rows, arcs, call.result[1], fill(rows))
    return TracedIndex(arcs, edge_index.ends), edge_attr


def _fill(call: TracedCall, fill_value: Any, arcs: TracedArcs, rows: TracedRows) -> Value | None:
    if isinstance(fill_value, str):
        if fill_value != "mean":
            raise Unsupported(
                'a self loop\'s attributes are served for fill_value="mean" or a number'
            )
        return None
    row = np.broadcast_to(array(1 if fill_value is None else fill_value), rows.columns.shape)
    return call.builder.constant(arcs.types[DST], row)


def _remove_self_loops(call: TracedCall, edge_index: TracedIndex, edge_attr: Any = None) -> Any:
    _arcs_of(edge_index)
    arcs = _with_loops(edge_index.arcs, "never", False)
    return _looped(call, edge_index, edge_attr, arcs, lambda _: None)


def _add_self_loops(
    call: TracedCall,
    edge_index: TracedIndex,
    edge_attr: Any = None,
    fill_value: Any = None,
    num_nodes: Any = None,
) -> Any:
    _arcs_of(edge_index)
    arcs = _with_loops(edge_index.arcs, None, True)
    return _looped(call, edge_index, edge_attr, arcs, partial(_fill, call, fill_value, arcs))


def _add_remaining_self_loops(
    call: TracedCall,
    edge_index: TracedIndex,
    edge_attr: Any = None,
    fill_value: Any = None,
    num_nodes: Any = None,
) -> Any:
    """A vertex keeps its own loop's weight. Of several, PyG keeps the last, we the heaviest."""
    if _arcs_of(edge_index).is_matrix:  # GCN adds a loop to an adj_t, whatever it has
        return _add_self_loops(call, edge_index, edge_attr, fill_value)
    builder, before = call.builder, edge_index.arcs
    arcs = _with_loops(before, "never", True)

    def fill(rows: TracedRows) -> Value | None:
        default = _fill(call, fill_value, arcs, rows)
        if default is None or before.has_loops:
            raise Unsupported(
                "it adds self loops twice, or fills them by a reduction; use a number"
            )
        if before.relation.self_loops == "never":
            return default
        only = structs.replace(before.relation, direction="forward", self_loops="only")
        loops = before._replace(relation=only)
        carried = builder.add(Carry(rows.value), loops, rows.columns.size)
        count = builder.aggregate(loops, None, "sum", "one")
        lacks = builder.combine(builder.constant(arcs.types[DST], 1), "subtract", count)
        missing = builder.combine(builder.apply(lacks, "relu"), "multiply", default)
        return builder.combine(messages.on_the_heaviest_loop(builder, carried), "add", missing)

    return _looped(call, edge_index, edge_attr, arcs, fill)


# Aggregating.


def _scatter(
    call: TracedCall, src: Any, index: Any, dim: int = 0, dim_size: Any = None, reduce: str = "sum"
) -> TracedRows:
    arcs, end = _end_of(index)
    if reduce not in _AGGREGATORS:
        raise Unsupported(f"it aggregates by {reduce!r}; use sum, mean, max, min, var or std")
    rows = _on_arcs(call, src, arcs, dim)
    value = messages.aggregate(call.builder, rows.value, end, _AGGREGATORS[reduce])
    return TracedRows(value, tuple(call.result.shape), rows.axis)


def _index_add(
    call: TracedCall, input: Any, dim: int, index: Any, source: Any = None, src: Any = None
) -> TracedRows:
    total = _scatter(call, src if source is None else source, index, dim)
    return total.with_value(call.builder.combine(total.value, "add", call.lift(input, total)))


def _by_module(
    name: str,
    call: TracedCall,
    module: object,
    x: TracedRows,
    index: Any = None,
    ptr: Any = None,
    dim_size: Any = None,
    dim: int = -2,
) -> TracedRows:
    return _scatter(call, x, index, dim, dim_size, name)


def _fused(
    call: TracedCall, module: FusedAggregation, *args: Any, **kwargs: Any
) -> list[TracedRows]:
    names = [name.removesuffix("Aggregation").lower() for name in module.aggr_names]
    return [
        _by_module(name, replace(call, result=call.result[0]), module, *args, **kwargs)
        for name in names
    ]


def _degree(call: TracedCall, index: Any, num_nodes: Any = None, dtype: Any = None) -> TracedRows:
    return _scatter(call, torch.ones(1), index)


def _softmax(
    call: TracedCall,
    src: Any,
    index: Any = None,
    ptr: Any = None,
    num_nodes: Any = None,
    dim: int = 0,
) -> TracedRows:
    arcs, end = _end_of(index)
    rows = _on_arcs(call, src, arcs, dim)
    return rows.with_value(call.builder.add(Softmax(rows.value, end), arcs, rows.columns.size))


# Convolutions that cannot be traced through.


def _require_unchanged(conv: nn.MessagePassing) -> None:
    """Its handler stands for all that it calls, so nothing there may be the user's own."""
    parts: list[Any] = []
    for module in conv.modules():
        owners = [vars(module), *map(vars, type(module).__mro__)]
        steps = _STEPS if module is conv else (*_STEPS, "forward")
        parts += [owner[step] for owner in owners for step in steps if step in owner]
        for name, hooks in vars(module).items():
            is_around = module is conv and name.startswith("_forward")  # so it is traced
            if name.endswith(("forward_hooks", "forward_pre_hooks")) and not is_around:
                parts += hooks.values()
    if not all(map(is_librarys, parts)):
        raise Unsupported(
            "it overrides or hooks a step of a convolution that is served only as PyG has it. "
            "Remove that, or write the convolution as a MessagePassing of your own"
        )


def _rgcn(
    call: TracedCall, conv: nn.RGCNConv, x: Any, edge_index: Any, edge_type: Any = None
) -> TracedRows:
    _require_unchanged(conv)
    builder, arcs = call.builder, _arcs_of(edge_index)
    sent, own = x if isinstance(x, tuple) else (x, x)
    if not (isinstance(sent, TracedRows) and isinstance(own, TracedRows)):
        raise Unsupported("it has no features; give it the rows of an Embedding as x")
    if not (isinstance(edge_type, Kinds) and edge_type.arcs == arcs):
        raise Unsupported("its edge_type is not simply the example's; pass that as it is")
    weights = conv.weight
    if conv.num_bases is not None:
        weights = torch.einsum("rb,bio->rio", conv.comp, conv.weight)
    elif conv.num_blocks is not None:
        weights = [torch.block_diag(*blocks) for blocks in conv.weight]  # type: ignore[no-untyped-call]
    if not isinstance(conv.aggr, str) or conv.aggr not in _AGGREGATORS:
        raise Unsupported(f"it aggregates by {conv.aggr!r}; use sum, mean, max, min, var or std")
    end = DST if conv.flow == "source_to_target" else SRC
    parts = [] if conv.root is None else [builder.linear(own.value, array(conv.root).T)]
    for number, weight in enumerate(weights):
        message = _gather(builder, sent.value, edge_type.numbered(number), 1 - end)
        total = messages.aggregate(builder, message, end, _AGGREGATORS[conv.aggr])
        parts.append(builder.linear(total, array(weight).T))
    bias = 0 if conv.bias is None else array(conv.bias)
    return TracedRows(
        builder.with_constant(builder.fold("add", parts), "add", bias), call.result.shape
    )


def _chebyshev_norm(
    call: TracedCall,
    conv: nn.ChebConv,
    edge_index: TracedIndex,
    num_nodes: Any,
    edge_weight: Any,
    normalization: str | None,
    lambda_max: Any = None,
    dtype: Any = None,
    batch: Any = None,
) -> tuple[TracedIndex, TracedRows]:
    """The Laplacian L, as 2 L / lambda_max - I."""
    if normalization is None:
        raise Unsupported('its scale depends on the whole graph; use normalization="sym" or "rw"')
    builder, scale = call.builder, 1.0 if lambda_max is None else 2 / array(lambda_max).item()
    _arcs_of(edge_index)
    first, second = edge_index.ends
    given = _on_arcs(call, torch.ones(1) if edge_weight is None else edge_weight, edge_index.arcs)
    arcs = _with_loops(edge_index.arcs, "never", False)
    weight = builder.add(Carry(given.value), arcs, 1)
    degree = messages.aggregate(builder, weight, first, "sum")
    ends = (first, second) if normalization == "sym" else (first,)
    factor = builder.apply(degree, "power", -1 / len(ends))
    weight = builder.fold("multiply", [weight, *(_gather(builder, factor, arcs, e) for e in ends)])
    looped, fill = arcs._replace(has_loops=True), builder.constant(arcs.types[DST], scale - 1)
    value = builder.add(Carry(builder.with_constant(weight, "multiply", -scale), fill), looped, 1)
    return TracedIndex(looped, edge_index.ends), TracedRows(value, call.result[1].shape)


def _hgt(
    call: TracedCall,
    conv: nn.HGTConv,
    x_dict: dict[str, TracedRows],
    edge_index_dict: dict[Any, TracedIndex],
) -> dict[str, TracedRows]:
    _require_unchanged(conv)
    builder = call.builder

    def linear(module: nn.Linear, value: Value) -> Value:
        return builder.linear(value, array(module.weight), array(module.bias))

    keys, queries, values = (
        {
            name: builder.select(linear(conv.kqv_lin.lins[name], x.value), columns)
            for name, x in x_dict.items()
        }
        for columns in np.arange(3 * conv.out_channels).reshape(3, -1)
    )
    results = {}
    for name, result in call.result.items():
        sources = tuple(
            _hgt_source(builder, conv, edge_type, index, keys[edge_type[0]], values[edge_type[0]])
            for edge_type, index in edge_index_dict.items()
            if edge_type[2] == name
        )
        type, own = builder.domains[queries[name]], x_dict[name].value
        value = builder.constant(type, np.zeros(conv.out_channels))
        if sources:
            operation = Attend(queries[name], sources, conv.heads, "dot")
            value = builder.add(operation, type, conv.out_channels)
        value = linear(conv.out_lin.lins[name], builder.apply(value, "gelu"))
        if builder.widths[own] == conv.out_channels:
            share = conv.skip[name].sigmoid().item()
            value = builder.with_constant(value, "multiply", share)
            value = builder.combine(value, "add", builder.with_constant(own, "multiply", 1 - share))
        results[name] = TracedRows(value, result.shape)
    return results


def _hgt_source(
    builder: ProgramBuilder,
    conv: nn.HGTConv,
    edge_type: Any,
    index: TracedIndex,
    key: Value,
    value: Value,
) -> AttentionSource:
    def by_head(module: nn.HeteroLinear, rows: Value) -> Value:
        blocks = module.weight[conv.edge_types_map[edge_type] :: len(conv.edge_types)]
        return builder.linear(rows, array(torch.block_diag(*blocks)).T)  # type: ignore[no-untyped-call]

    arcs, width = _arcs_of(index), conv.out_channels // conv.heads
    if arcs.has_loops:
        raise Unsupported(OTHER_EDGES)
    priors = np.repeat(array(conv.p_rel["__".join(edge_type)]).ravel(), width) / math.sqrt(width)
    key = builder.with_constant(by_head(conv.k_rel, key), "multiply", priors)
    return AttentionSource(arcs.relation, key, by_head(conv.v_rel, value))


def _compiled(call: TracedCall, *args: Any, **kwargs: Any) -> Symbol:
    raise Unsupported("it calls TorchScript, which cannot be followed; call that without torch.jit")


HANDLERS: dict[str, Callable[..., Any]] = row_functions.HANDLERS | {
    "index_select": _index_select,
    "getitem": _getitem,
    "unbind": _unbind,
    "flip": _flip,
    "stack": _stack,
    "eq": _equal,
    "index_add": _index_add,
    "scatter_add": _index_add,
}

# Torch does not tell the tracer of calls of these, so it puts wrappers in their places.
PYG_FUNCTIONS: dict[Callable[..., Any], Callable[..., Any] | None] = {
    utils.add_remaining_self_loops: _add_remaining_self_loops,
    utils.add_self_loops: _add_self_loops,
    utils.remove_self_loops: _remove_self_loops,
    utils.degree: _degree,
    utils.scatter: _scatter,
    utils.softmax: _softmax,
    utils.is_undirected: None,  # only its answer is judged, and not its work with ids
}
PYG_METHODS: dict[tuple[type, str], Callable[..., Any]] = {
    (nn.StdAggregation, "forward"): partial(_by_module, "std"),
    (nn.VarAggregation, "forward"): partial(_by_module, "var"),
    (FusedAggregation, "forward"): _fused,
    (nn.RGCNConv, "forward"): _rgcn,
    (nn.FastRGCNConv, "forward"): _rgcn,
    (nn.ChebConv, "__norm__"): _chebyshev_norm,
    (nn.HGTConv, "forward"): _hgt,
    (torch._C.ScriptFunction, "__call__"): _compiled,
    (torch._C.ScriptMethod, "__call__"): _compiled,
}
PASS_REFUSED = (_add_remaining_self_loops, _add_self_loops, _remove_self_loops)
