"""A model as its file describes it: a graph of operations, in an order in which they can be done.

Each operation gives a *value*: a row for every vertex of one type. It names its inputs by their
places in the list. Only `Aggregate` and `Attend` look at other vertices. A plain graph has the one
type 0. A weight is [outputs, inputs]. Nothing here knows how the operations are computed.
"""

from typing import Literal

from msgspec import Struct

from graphtide.protocol.arrays import Float64s
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.schema import EdgeType, KeepRule, VertexType

Value = int


class _Strict(Struct, forbid_unknown_fields=True, frozen=True):
    pass


class _Operation(_Strict, tag_field="op", tag=str.lower, frozen=True):
    pass


class InputFeatures(_Operation, tag="features", frozen=True):
    """All the features of a type's vertices."""

    type: int


class Constant(_Operation, frozen=True):
    """The same row for every vertex of a type."""

    type: int
    row: Float64s


class Linear(_Operation, frozen=True):
    """`weight @ input + bias`. Batch norm in eval mode is one too."""

    input: Value
    weight: Float64s
    bias: Float64s


class Select(_Operation, frozen=True):
    """These columns of the input, which may repeat."""

    input: Value
    columns: tuple[int, ...]


class Concatenate(_Operation, frozen=True):
    """The inputs side by side."""

    inputs: tuple[Value, ...]


class Apply(_Operation, frozen=True):
    """A function of each number, as torch has it.

    `parameter` is the slope of leaky_relu, the alpha of elu, and the exponent of power. That is -1,
    -0.5 or 0.5, and the power of a number that is not positive is 0, as GCN has it for degrees.
    """

    input: Value
    function: Literal[
        "relu", "leaky_relu", "elu", "gelu", "gelu_tanh", "silu", "tanh", "sigmoid", "softplus",
        "log1p", "power",
    ]  # fmt: skip
    parameter: float = 0.0


class Combine(_Operation, frozen=True):
    """A function of each pair of numbers. An input of width 1 is broadcast."""

    left: Value
    right: Value
    function: Literal["add", "subtract", "multiply", "max", "min"]


class Normalize(_Operation, frozen=True):
    """A function of the whole row, as torch has it, with no learned scale or shift."""

    input: Value
    function: Literal["l2", "layer_norm", "rms_norm", "softmax", "log_softmax"]
    epsilon: float = 0.0


class Relation(_Strict, frozen=True):
    """The arcs of edges of these `kinds`, or of all: from src to dst, the "reverse", or "both".

    With "both", a self loop is two arcs, unless it counts "once", as `ToUndirected` lists it: then
    it is its forward arc. All arcs of a relation lead from one type to one type.
    """

    kinds: tuple[int, ...] | None
    direction: Literal["forward", "reverse", "both"]
    self_loops: Literal["too", "once", "never", "only"] = "too"


class Aggregate(_Operation, frozen=True):
    """An aggregate of the messages along a relation. Of no messages it is 0. With x the sender's
    `input` and a the edge's attributes, a message is:

        "row"        x
        "weighted"   a[0] * x
        "gine"       relu(x + edge_weight @ a)
        "one"        1, with no input: its sum is the degree
        "weight"     a[0], with no input: its sum is the weighted degree

    "var" and "std" are PyG's, with its cutoff.
    """

    relation: Relation
    input: Value | None
    aggregator: Literal["sum", "mean", "max", "min", "var", "std"]
    message: Literal["row", "weighted", "gine", "one", "weight"] = "row"
    edge_weight: Float64s | None = None


class AttentionSource(_Strict, frozen=True):
    """What the senders of one relation offer to attention: a key and a value, head by head.

    The edge's attributes a add `edge_key @ a` to the key, and `edge_value @ a` to the value.
    """

    relation: Relation
    key: Value
    value: Value
    edge_key: Float64s | None = None
    edge_value: Float64s | None = None


class Attend(_Operation, frozen=True):
    """For each head, the values of all sources' arcs, weighted by the softmax of their logits.

    The heads lie side by side, and with no arcs they are 0. With q a head of the receiver's `query`
    and k one of a key, a logit is:

        "gat"     leaky_relu(q + k, slope), where each is one number
        "gatv2"   vector[head] @ leaky_relu(q + k, slope)
        "dot"     q @ k

    With `self_loop`, the vertex is one more sender of the first source. That arc has the attributes
    `loop_attributes`, or without them the mean of the other arcs'.
    """

    query: Value
    sources: tuple[AttentionSource, ...]
    heads: int
    logit: Literal["gat", "gatv2", "dot"]
    slope: float = 0.0
    vector: Float64s | None = None  # [heads, the width of a head of the keys]
    self_loop: bool = False
    loop_attributes: Float64s | None = None


Operation = (
    InputFeatures | Constant | Linear | Select | Concatenate | Apply | Combine | Normalize
    | Aggregate | Attend
)  # fmt: skip


class Categories(_Strict, frozen=True):
    """Columns of a type's features that are one row of a table. No operation uses it."""

    type: int
    start: int
    stop: int
    digests: Float64s  # [pairs, 2]: see `graphtide.model.categories`
    is_identity: bool = False  # the row is the vertex's own, so no category chooses it
    lists_padding: bool = False  # a file of 0.9.0 may leave out a table's rows of zeros

    @property
    def place(self) -> tuple[int, int, int]:
        return self.type, self.start, self.stop


class CategoryTable(_Strict, frozen=True):
    """The table whose row a column of a stored x chooses, for a write that leaves that row out."""

    type: int
    start: int  # of the columns that hold the row
    by: int
    first: int  # the category of row 0
    rows: Float64s

    @property
    def stop(self) -> int:
        return self.start + int(self.rows.shape[1])


class Program(_Strict, frozen=True):
    """A whole model. `outputs` has each type's embedding, or None for a type that has none.

    A plain graph has no types, `width` features, and `attribute_width` attributes on every edge.
    """

    operations: tuple[Operation, ...]
    outputs: tuple[Value | None, ...]
    width: int = 0
    attribute_width: int = 0
    vertex_types: tuple[VertexType, ...] = ()
    edge_types: tuple[EdgeType, ...] = ()
    name: str = ""  # of the model's class, for people
    conventions: Conventions = ()  # those that its operations do not show
    keep: tuple[KeepRule, ...] = ()  # as in `Schema`
    feature_limit: float | None = None  # the highest for which export has shown it to be exact
    categories: tuple[Categories, ...] = ()  # those that are not stored
    category_tables: tuple[CategoryTable, ...] = ()  # of those that are
    architecture: Literal["program"] = "program"
    version: Literal[1] = 1
