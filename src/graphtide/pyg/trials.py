"""The small graphs, of the example's form, on which a model is traced and checked."""

import math
from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

import numpy as np
import torch
from torch import Tensor

from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.directions import Directions
from graphtide.pyg.example import Example, Owner, TensorSlot
from graphtide.pyg.layout import FeatureLayout

_SIZES = (0.01, 1.0, np.inf)  # of the features of a graph's three parts; the last is near the limit
EDGES_A_VERTEX = 6
_COPIES = 8  # of each edge, in a crowded graph

Style = Literal["mixed", "alike", "crowded", "isolating"]


class Trial(NamedTuple):
    """What the model is given, and the same graph as it would be written."""

    counts: dict[Owner, int]
    tensors: dict[TensorSlot, Tensor]
    used: dict[Owner, Int64s]  # the vertices that may have edges, in order; the others are ignored
    written: dict[Owner, tuple[Int64s, Float64s]]  # by type: edges, [n, 3], and their attributes


def the_example(layout: FeatureLayout) -> Trial:
    example = layout.example
    tensors = {slot: _copied(tensor) for slot, tensor in example.tensors.items()}
    used = {type: np.arange(count) for type, count in example.counts.items()}
    return Trial(example.counts, tensors, used, layout.written())


def part_of_the_example(layout: FeatureLayout, rows: int, keeps_counts: bool) -> Trial:
    """Its first vertices and some of their edges, about so many `rows` of each, listed anew."""
    example = layout.example
    share = 1 if keeps_counts else min(1, rows / sum(example.counts.values()))
    counts = {type: math.ceil(count * share) for type, count in example.counts.items()}
    tensors = {
        slot: _resized(slot, x, example.counts, counts) for slot, x in example.tensors.items()
    }
    for type, count in counts.items():
        if (x := example.features(type)) is not None:
            tensors[TensorSlot(type, "x")] = _copied(x[:count])
    written, most = {}, max(1, rows // 2 // len(layout.directions.written))
    for edge_type, (edges, attributes) in layout.written().items():
        sizes = [counts[type] for type in example.ends_of(edge_type)]
        kept = np.flatnonzero((edges[:, :2] < sizes).all(axis=1))
        kept = kept[:: len(kept) // most + 1]
        written[edge_type] = edges[kept], attributes[kept]
    used = {type: np.arange(count) for type, count in counts.items()}
    return Trial(counts, tensors | _listed(example, layout.directions, written), used, written)


def random_trial(
    example: Example,
    directions: Directions,
    size: int,
    times: int,
    kinds: Int64s,
    limit: float,
    style: Style = "mixed",
) -> Trial:
    """Of about `size` vertices a type, with hubs, repeats, self loops, and vertices with nothing.

    A model with a table for its vertices needs so many `times` the example's number of them.
    Any other is given 0 times, and the size decides, as it does for a type without vertices.
    Features that are "alike" are all near the
    limit, so that their differences are small. "crowded" also has each edge several times, so that
    sums of squares no longer fit float64 exactly. "isolating" leaves a vertex without edges even in
    the smallest type, unless it is the only one.
    """
    random = np.random.default_rng(size)
    counts = {
        type: count * times or size + 2 * number
        for number, (type, count) in enumerate(example.counts.items())
    }
    # The last vertex has edges, for a model that counts the vertices by them.
    used = {type: np.union1d(np.arange(min(n, size)), [n - 1]) for type, n in counts.items()}
    tensors = {
        slot: _resized(slot, x, example.counts, counts) for slot, x in example.tensors.items()
    }
    for type, vertices in used.items():
        if example.features(type) is not None:
            x = tensors[TensorSlot(type, "x")]
            rows = _features(random, len(vertices), x[0].numel(), limit, style)
            x[vertices] = torch.tensor(rows).view(len(rows), *x.shape[1:])
    written = {}
    for number, edge_type in enumerate(directions.written):
        senders, receivers = (used[type] for type in example.ends_of(edge_type))
        # Where the vertices are the same in every trial, the number of edges must still differ.
        edges = _edges(random, senders, receivers, kinds)[size // 50 if times else 0 :]
        edges = np.vstack([edges, edges[:number]])  # or two types' numbers would pass for one
        edges = edges.repeat(_COPIES if style == "crowded" else 1, axis=0)
        if any(
            way.written == edge_type and each in example.matrices
            for each, way in directions.of.items()
        ):
            edges = _without_repeats(edges, directions, edge_type)
        if style == "isolating":
            edges = edges[(edges[:, :2] >= [len(senders) > 1, len(receivers) > 1]).all(axis=1)]
        written[edge_type] = edges, _attributes(random, example, edge_type, edges)
    return Trial(counts, tensors | _listed(example, directions, written), used, written)


def with_one_edge(trial: Trial, layout: FeatureLayout, edge_types: Collection[Owner]) -> Trial:
    """The same, but with only the first edge of each of these types that are written."""
    written = trial.written | {
        each: (trial.written[each][0][:1], trial.written[each][1][:1]) for each in edge_types
    }
    tensors = trial.tensors | _listed(layout.example, layout.directions, written)
    return trial._replace(tensors=tensors, written=written)


def _listed(
    example: Example, directions: Directions, written: Mapping[Owner, tuple[Int64s, Float64s]]
) -> dict[TensorSlot, Tensor]:
    tensors: dict[TensorSlot, Tensor] = {}
    for edge_type, direction in directions.of.items():
        edges, attributes = directions.listed(edge_type, *written[direction.written])
        tensors |= edge_tensors(example, edge_type, edges, attributes)
    return tensors


def as_matrices(example: Example, trial: Trial) -> dict[TensorSlot, Tensor]:
    """The trial's tensors, with an adj_t wherever the example has one."""
    tensors = {slot: tensor.clone() for slot, tensor in trial.tensors.items()}
    for edge_type, layout in example.matrices.items():
        index = tensors[slot := TensorSlot(edge_type, "edge_index")]
        values = tensors.get(
            TensorSlot(edge_type, "edge_weight"), torch.ones(index.shape[1]).double()
        )
        shape = [trial.counts[type] for type in example.ends_of(edge_type)[::-1]]
        matrix = torch.sparse_coo_tensor(index.flip(0), values, shape, check_invariants=True)
        tensors[slot] = matrix.coalesce().to_sparse(layout=layout)
    return tensors


def _copied(tensor: Tensor) -> Tensor:
    return tensor.float().double() if tensor.is_floating_point() else tensor.clone()


def _resized(
    slot: TensorSlot, tensor: Tensor, before: Mapping[Owner, int], after: Mapping[Owner, int]
) -> Tensor:
    """What the trial does not replace must still fit it: labels, masks, and pairs to score."""
    if slot.name == "edge_index" or tensor.layout != torch.strided:
        return tensor
    if (
        slot.owner in before
        and tensor.shape[:1] == (before[slot.owner],)
        and "label" not in slot.name
    ):
        if slot.name == "x" and tensor.is_floating_point():
            return torch.zeros(after[slot.owner], *tensor.shape[1:], dtype=torch.float64)
        if not len(tensor):
            return _copied(tensor.new_zeros(after[slot.owner], *tensor.shape[1:]))
        return _copied(tensor[torch.arange(after[slot.owner]) % len(tensor)])
    is_of_vertices = tensor.dtype == torch.int64 and before != after
    return tensor % min(after.values()) if is_of_vertices else _copied(tensor)


def alike(random: np.random.Generator, shape: tuple[int, ...], limit: float) -> Float64s:
    """Features that are all near the limit."""
    return (limit * random.uniform(0.9, 0.9001, shape)).astype(np.float32).astype(np.float64)


def _features(
    random: np.random.Generator, count: int, width: int, limit: float, style: Style
) -> Float64s:
    if style in ("alike", "crowded"):
        return alike(random, (count, width), limit)
    sizes = np.minimum(np.resize(_SIZES, count), limit / 4)[:, None]
    features: Float64s = (random.standard_normal((count, width)) * sizes).clip(
        -0.9 * limit, 0.9 * limit
    )
    features[6::7] = 0
    return features.astype(np.float32).astype(np.float64)


def _edges(
    random: np.random.Generator, senders: Int64s, receivers: Int64s, kinds: Int64s
) -> Int64s:
    """Each joins vertices of one part, so that large features hide no error in small ones."""
    count = EDGES_A_VERTEX * max(len(senders), len(receivers))
    parts, ends = random.integers(len(_SIZES), size=count), []
    for vertices, skew in ((senders, 2), (receivers, 4)):
        places = (random.random(count) ** skew * 0.9 * len(vertices) / len(_SIZES)).astype(np.int64)
        ends.append(
            np.append(vertices[(places * len(_SIZES) + parts) % len(vertices)], vertices[-1])
        )
    return np.column_stack([*ends, kinds[random.integers(len(kinds), size=count + 1)]])


def _without_repeats(edges: Int64s, directions: Directions, edge_type: Owner) -> Int64s:
    """A matrix has one entry for each pair."""
    _, way, has_loops_once = directions.of[edge_type]
    if way == "both":
        edges = np.column_stack([np.sort(edges[:, :2]), edges[:, 2]])
        edges = edges if has_loops_once else edges[edges[:, 0] != edges[:, 1]]
    return edges[np.unique(edges[:, :2], axis=0, return_index=True)[1]]


def _attributes(
    random: np.random.Generator, example: Example, edge_type: Owner, edges: Int64s
) -> Float64s:
    """The first is positive, since it may be a weight."""
    widths = example.attribute_widths(edge_type)
    attributes = random.standard_normal((len(edges), sum(widths.values())))
    attributes[:, :1] = np.abs(attributes[:, :1]) + 0.1
    if not all(example.tensors[TensorSlot(edge_type, name)].is_floating_point() for name in widths):
        attributes = np.ceil(np.abs(attributes))
    return attributes.astype(np.float32).astype(np.float64)


def edge_tensors(
    example: Example, edge_type: Owner, edges: Int64s, attributes: Float64s
) -> dict[TensorSlot, Tensor]:
    """Those of these edges, in order of weight, since GCN keeps a vertex's last loop."""
    order = np.argsort(attributes[:, :1].sum(axis=1), kind="stable")
    edges, attributes = edges[order], attributes[order]
    tensors, start = {"edge_index": torch.tensor(edges[:, :2].T).contiguous()}, 0
    before = example.tensors[TensorSlot(edge_type, "edge_index")].shape[1]
    for (owner, name), tensor in example.tensors.items():
        is_of_edges = owner == edge_type and tensor.shape[:1] == (before,) and "label" not in name
        is_clear = name.startswith("edge_") or before != example.counts.get(owner)
        is_dense = tensor.layout == torch.strided
        if is_of_edges and is_clear and is_dense and name != "edge_index" and before:
            tensors[name] = _copied(tensor[torch.arange(len(edges)) % before])
    if TensorSlot(edge_type, "edge_type") in example.tensors:
        tensors["edge_type"] = torch.tensor(edges[:, 2])
    for name, width in example.attribute_widths(edge_type).items():
        like = _copied(example.tensors[TensorSlot(edge_type, name)][:0])
        columns = torch.tensor(attributes[:, start : start + width])
        tensors[name] = columns.reshape(len(edges), *like.shape[1:]).to(like)
        start += width
    return {TensorSlot(edge_type, name): tensor for name, tensor in tensors.items()}
