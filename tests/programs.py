"""Small untrained programs of every family, built by hand so that tests need no torch.

`FAMILIES[name]()` gives one. `reference.embeddings` says what it should compute.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from graphtide.model.program import (
    Aggregate,
    Apply,
    Attend,
    AttentionSource,
    Combine,
    Concatenate,
    Constant,
    InputFeatures,
    Linear,
    Normalize,
    Program,
    Relation,
    Select,
)
from graphtide.protocol.schema import EdgeType, VertexType

WIDTH = 6  # of a plain graph's features
BOTH = Relation(None, "both")
FORWARD = Relation(None, "forward")
NO_LOOPS = Relation(None, "both", "never")
VERTEX_TYPES = (("buyer", 5), ("listing", 20), ("seller", 3))


class Sketch:
    """A program in the making, with random weights. Methods return the value that they add."""

    def __init__(self, seed=0):
        self.operations, self.widths, self.random = [], [], np.random.default_rng(seed)

    def add(self, operation, width):
        self.operations.append(operation)
        self.widths.append(width)
        return len(self.widths) - 1

    def matrix(self, outputs, inputs, scale=1.0):
        weights = self.random.uniform(-scale, scale, (outputs, inputs)) / inputs**0.5
        return weights.astype(np.float32).astype(np.float64)

    def features(self, width=WIDTH, type=0):
        return self.add(InputFeatures(type), width)

    def constant(self, number, type=0):
        return self.add(Constant(type, np.array([float(number)])), 1)

    def linear(self, x, width, scale=1.0, has_bias=True):
        weight, bias = self.matrix(width, self.widths[x], scale), self.matrix(1, width)[0]
        return self.add(Linear(x, weight, bias if has_bias else np.zeros(width)), width)

    def apply(self, x, function, parameter=0.0):
        return self.add(Apply(x, function, parameter), self.widths[x])

    def normalize(self, x, function, epsilon=0.0):
        return self.add(Normalize(x, function, epsilon), self.widths[x])

    def combine(self, left, function, right):
        return self.add(Combine(left, right, function), max(self.widths[left], self.widths[right]))

    def concatenate(self, *inputs):
        return self.add(Concatenate(inputs), sum(self.widths[x] for x in inputs))

    def aggregate(self, relation, x, aggregator="sum", message="row", edge_weight=None):
        width = 1 if x is None else self.widths[x]
        return self.add(Aggregate(relation, x, aggregator, message, edge_weight), width)

    def sage(self, relation, sent, own, width, aggregators=("mean",), message="row"):
        parts = [self.aggregate(relation, sent, each, message) for each in aggregators]
        joined = self.concatenate(*parts) if len(parts) > 1 else parts[0]
        return self.combine(self.linear(joined, width), "add", self.linear(own, width))

    def plain(self, output, attribute_width=0):
        return Program(tuple(self.operations), (output,), self.widths[0], attribute_width)

    def typed(self, outputs, edge_types):
        types = tuple(
            VertexType(name, width, 0 if output is None else self.widths[output])
            for (name, width), output in zip(VERTEX_TYPES, outputs, strict=True)
        )
        return Program(tuple(self.operations), outputs, vertex_types=types, edge_types=edge_types)


def sage(aggregators=("mean", "max"), relation=BOTH, message="row", width=WIDTH, hidden=8):
    """GraphSAGE, or with the message "weighted", GraphConv."""
    s = Sketch()
    x = s.features(width)
    x = s.apply(s.sage(relation, x, x, hidden, aggregators, message), "relu")
    return s.plain(s.sage(relation, x, x, 4, aggregators, message), int(message == "weighted"))


def means(widths=(32, 32, 32), relations=(BOTH,), scale=1.0, is_encoded=False):
    """Wide enough to be patched. If it `is_encoded`, it has skips too."""
    s = Sketch()
    x = s.features(widths[0])
    x = s.apply(s.linear(x, widths[0]), "gelu") if is_encoded else x
    for number, width in enumerate(widths[1:], 2):
        y = s.linear(x, width, scale)
        for relation in relations:
            y = s.combine(y, "add", s.linear(s.aggregate(relation, x, "mean"), width, scale))
        y = s.apply(y, "relu") if number < len(widths) else y
        x = s.combine(y, "add", x) if is_encoded else y
    return s.plain(x)


def skips(hidden=8):
    """An encoder, LayerNorm, residual skips, JumpingKnowledge and a log-softmax head."""
    s = Sketch()
    layers = [s.apply(s.linear(s.features(), hidden), "gelu")]
    for _ in range(2):
        x = s.normalize(s.sage(BOTH, layers[-1], layers[-1], hidden), "layer_norm", 1e-5)
        layers.append(s.combine(s.apply(x, "elu", 1.0), "add", layers[-1]))
    return s.plain(s.normalize(s.linear(s.concatenate(*layers), 5), "log_softmax"))


def functions():
    """Every operation on a row, side by side, after one layer."""
    s = Sketch()
    x = s.features()
    x, y = s.sage(BOTH, x, x, 3), s.linear(x, 3)
    names = ("relu", "gelu", "gelu_tanh", "silu", "tanh", "sigmoid", "softplus")
    parts = [s.apply(x, name) for name in names]
    parts += [s.apply(x, "leaky_relu", 0.2), s.apply(x, "elu", 1.5), s.apply(parts[0], "log1p")]
    positive = s.combine(parts[0], "add", s.constant(1))
    parts += [s.apply(positive, "power", exponent) for exponent in (-1.0, -0.5, 0.5)]
    parts += [s.combine(x, name, y) for name in ("add", "subtract", "max", "min")]
    parts += [s.combine(x, "multiply", s.apply(s.linear(y, 1), "sigmoid"))]
    parts += [s.normalize(x, name) for name in ("softmax", "log_softmax")]
    parts += [s.normalize(x, name, 1e-5) for name in ("layer_norm", "rms_norm")]
    parts += [s.normalize(x, "l2", 1e-12), s.add(Select(x, (2, 0, 0, 1)), 4)]
    return s.plain(s.concatenate(*parts))


def gcn(is_weighted=False, hidden=8, width=WIDTH, last=4, has_bias=True):
    """Each vertex has one self loop: of the mean weight of those in the graph, or else of 1."""
    s = Sketch()
    x, loop = s.features(width), s.constant(1)
    if is_weighted:
        loops = Relation(None, "forward", "only")
        count, total = (s.aggregate(loops, None, "sum", each) for each in ("one", "weight"))
        mean = s.combine(total, "multiply", s.apply(count, "power", -1.0))
        loop = s.combine(mean, "add", s.combine(loop, "subtract", s.combine(count, "min", loop)))
    degree = s.aggregate(NO_LOOPS, None, "sum", "weight" if is_weighted else "one")
    factor = s.apply(s.combine(degree, "add", loop), "power", -0.5)
    for layer, outputs in enumerate((hidden, last)):
        sent = s.combine(s.linear(x, outputs, has_bias=has_bias), "multiply", factor)
        x = s.aggregate(NO_LOOPS, sent, "sum", "weighted" if is_weighted else "row")
        x = s.combine(s.combine(x, "add", s.combine(sent, "multiply", loop)), "multiply", factor)
        x = x if layer else s.apply(x, "relu")
    return s.plain(x, int(is_weighted))


def light_gcn():
    """The mean of three rounds of smoothing. Self loops count once, as any other arc."""
    s, relation = Sketch(), Relation(None, "both", "once")
    total = x = s.features()
    factor = s.apply(s.aggregate(relation, None, "sum", "one"), "power", -0.5)
    for _ in range(2):
        x = s.combine(s.aggregate(relation, s.combine(x, "multiply", factor)), "multiply", factor)
        total = s.combine(total, "add", x)
    return s.plain(s.combine(total, "multiply", s.constant(1 / 3)))


def gine():
    """With three attributes on each edge."""
    s = Sketch()
    x = s.features()
    for width in (8, 4):
        summed = s.aggregate(BOTH, x, "sum", "gine", s.matrix(s.widths[x], 3))
        x = s.linear(s.apply(s.linear(s.combine(summed, "add", x), 8), "relu"), width)
    return s.plain(x, 3)


def attention(logit, attribute_width=0, scale=1.0, heads=2, widths=(8, 4)):
    """GAT, GATv2 or, for "dot", TransformerConv. A large `scale` gives extreme logits."""
    s = Sketch()
    x = s.features()
    for width in widths:
        value, keys = s.linear(x, width), heads if logit == "gat" else width
        key = value if logit == "gatv2" else s.linear(x, keys, scale)
        edge_key = s.matrix(keys, attribute_width) if attribute_width else None
        vector = s.matrix(heads, width // heads, scale) if logit == "gatv2" else None
        is_dot = logit == "dot"
        source = AttentionSource(NO_LOOPS, key, value, edge_key)
        if is_dot:
            source = AttentionSource(BOTH, key, value, edge_key, edge_key)
        query = s.linear(x, keys, 1.0 if logit == "gatv2" else scale)
        slope = 0.0 if is_dot else 0.2
        y = s.add(Attend(query, (source,), heads, logit, slope, vector, not is_dot), width)
        x = s.apply(s.combine(y, "add", s.linear(x, width)) if is_dot else y, "elu", 1.0)
    return s.plain(x, attribute_width)


def _edge_types(attribute_width):
    return (
        EdgeType("buyer", "buys", "listing", attribute_width, reverse="rev_buys"),
        EdgeType("seller", "sells", "listing"),
        EdgeType("buyer", "knows", "buyer", is_undirected=True),
    )


_BOUGHT, _BUYERS = Relation((0,), "reverse"), Relation((0,), "forward")
_SELLERS, _FRIENDS = Relation((1,), "forward"), Relation((2,), "both")


def typed_sage(message="row", hidden=8):
    """Three types, with LayerNorm and skips. Nothing reaches sellers, which have no embedding."""
    s = Sketch()
    buyer, listing, seller = (s.features(w, type) for type, (_, w) in enumerate(VERTEX_TYPES))

    def update(own, first, second):
        x = s.apply(s.normalize(s.combine(first, "add", second), "layer_norm", 1e-5), "relu")
        return s.combine(x, "add", own if s.widths[own] == hidden else s.linear(own, hidden))

    for _ in range(2):
        bought = s.sage(_BOUGHT, listing, buyer, hidden, message=message)
        buyers = s.sage(_BUYERS, buyer, listing, hidden, message=message)
        friends = s.sage(_FRIENDS, buyer, buyer, hidden)
        sellers = s.sage(_SELLERS, seller, listing, hidden)
        buyer, listing = update(buyer, bought, friends), update(listing, buyers, sellers)
    return s.typed((s.linear(buyer, 3), listing, None), _edge_types(int(message == "weighted")))


def typed_means(hidden=32, of_listings=16):
    """Three types, of which one gathers nothing, and one sends to two of unequal widths."""
    s = Sketch()
    features = [s.features(w, type) for type, (_, w) in enumerate(VERTEX_TYPES)]
    buyer = s.apply(s.linear(features[0], hidden), "tanh")
    listing = s.apply(s.linear(features[1], of_listings), "tanh")
    for _ in range(2):
        both = s.sage(_FRIENDS, buyer, buyer, hidden), s.sage(_BUYERS, buyer, listing, 20)
        buyer, listing = (s.apply(each, "relu") for each in both)
    return s.typed((buyer, listing, None), _edge_types(0))


def typed_attention(width=8):
    """As in HGT, one softmax spans all the relations that reach a type."""
    s = Sketch()
    rows = [s.linear(s.features(w, type), width) for type, (_, w) in enumerate(VERTEX_TYPES)]

    def attend(own, *senders):
        sources = tuple(
            AttentionSource(each, s.linear(x, width), s.linear(x, width)) for each, x in senders
        )
        return s.combine(s.add(Attend(s.linear(own, width), sources, 2, "dot"), width), "add", own)

    for _ in range(2):
        buyer, listing, seller = rows
        rows[0] = attend(buyer, (_BOUGHT, listing), (_FRIENDS, buyer))
        rows[1] = attend(listing, (_BUYERS, buyer), (_SELLERS, seller))
    return s.typed(tuple(rows), _edge_types(0))


def marketplace_sage(hidden=8):
    """Of the benchmark's types, with weights. Buyers' embeddings are narrower than listings'."""
    s = Sketch()
    rows = [s.features(WIDTH, type) for type in range(2)]
    for widths in ((hidden, hidden), (3, 4)):
        buyer, listing = rows
        rows = [
            s.sage(Relation((0, 1, 2), "reverse"), listing, buyer, widths[0], message="weighted"),
            s.sage(Relation((0, 2), "forward"), buyer, listing, widths[1], message="weighted"),
        ]
    types = (VertexType("buyer", WIDTH, 3), VertexType("listing", WIDTH, 4))
    kinds = tuple(EdgeType("buyer", name, "listing", 1, f"rev_{name}") for name in "abc")
    return Program(tuple(s.operations), tuple(rows), vertex_types=types, edge_types=kinds)


FAMILIES: dict[str, Callable[[], Program]] = {
    "sage": sage,
    "directed sage": partial(sage, ("sum", "min"), FORWARD),
    "wide inputs": partial(sage, ("mean",), width=96),
    "patched": means,
    "std": partial(sage, ("mean", "std", "var")),
    "skips": skips,
    "functions": functions,
    "gcn": gcn,
    "weighted gcn": partial(gcn, True),
    "weighted graphconv": partial(sage, ("sum", "max"), message="weighted"),
    "light gcn": light_gcn,
    "gine": gine,
    "gat": partial(attention, "gat"),
    "gat with attributes": partial(attention, "gat", 3),
    "gat with extreme logits": partial(attention, "gat", scale=300.0),
    "gatv2": partial(attention, "gatv2"),
    "gatv2 with attributes": partial(attention, "gatv2", 3),
    "transformer": partial(attention, "dot"),
    "transformer with attributes": partial(attention, "dot", 3),
    "typed sage": typed_sage,
    "typed weighted": partial(typed_sage, "weighted"),
    "typed attention": typed_attention,
    "packed gat": partial(attention, "gat", scale=30.0, widths=(40, 18)),
    "packed transformer": partial(attention, "dot", 3, widths=(16, 16)),
    "packed typed attention": partial(typed_attention, 20),
    "square gcn": partial(gcn, hidden=32, last=32, has_bias=False),
}
