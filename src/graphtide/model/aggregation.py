"""What a layer makes of the rows that arrive at a vertex: as kernels see it, and how it is planned.

One layer has one kind of message. Its arcs are divided into *relations*, which are aggregated apart
and numbered within the receiver's type. A *source* is the arcs whose messages are made in one way:
from the same columns, with the same parameters. Only attention has several in one relation.

The results are *staged* for the update, relation by relation, each in whole lanes:

    sum | mean | max | min | var | std | attention | count         as far as any is wanted
"""

import math
from collections.abc import Mapping, Sequence
from enum import IntEnum
from functools import lru_cache, reduce
from operator import or_
from typing import Any, NamedTuple

import numpy as np

from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.lanes import CACHE_LINE_BYTES, LANES, aligned_zeros, padded
from graphtide.model.packing import UNPACKED, Packing, cells_of
from graphtide.model.program import Aggregate, Attend, Relation, Value
from graphtide.protocol.arrays import Bools, Float64s, Int32s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS

LIMB = 2.0**32  # what one unit of a sum's limb is worth in the limb below
DIGIT_BITS = 31  # and of a digit. Two digits for each of 2^32 arcs add up within an int64
WORD_BITS = 50  # and of attention's digits

# A tag is (is a self loop, kind, side), as in `graphtide.graph.records`. Side 0 is src to dst.
_IS_LOOP, _KIND, _SIDE = np.indices((2, KINDS, 2), np.int32).reshape(3, -1)
_MOST_DIGITS, _MOST_WORDS = 14, 9
_TOO_WIDE = "the model's values range too widely to keep attention or var exact"
_FINEST_FLOAT32 = 2.0**149  # as a scale
_LARGEST_TOP_LIMB = 2.0**50
_LOGIT_MARGIN = 2.0**32  # an error in a logit is multiplied by the values
_CUTOFF_MARGIN = 2.0**12  # std jumps at a small variance, so that is kept much finer than a sum


class Function(IntEnum):
    """What a message is, as `Aggregate` says. The last three are the logits of `Attend`."""

    ROW = 0
    WEIGHTED = 1
    GINE = 2
    WEIGHT = 3
    GAT = 4
    GATV2 = 5
    DOT = 6


class Offset(IntEnum):
    """Where in a row attention finds things, in columns."""

    VALUE = 0  # from `START`
    KEY = 1  # the same
    QUERY = 2
    START = 3
    TAIL = 4  # of a packed value, from `START`


class Digits(NamedTuple):
    """A fixed-point format. The whole part of a number times `scale` is its first digit."""

    length: int
    scale: float


class Functions(NamedTuple):
    """All that a layer needs if it does more than add up and select its neighbours' plain rows."""

    function: int
    source_of: Int32s  # [tags]
    attributes: int  # how many of an edge's are used
    edge_values: Float64s  # [sources * attributes, columns]: what each adds to a value, or to GINE
    has_var: bool
    has_std: bool
    first_moment: Digits  # of var and std; or of attention's terms, for a weight of 1
    second_moment: Digits  # of var and std; or the format of the attributes' sums, for self loops
    # The rest is attention's.
    heads: int
    key_width: int  # of one head
    value_width: int
    value_step: float  # as in `Packing`
    slope: float
    offsets: Int64s  # [sources, `Offset`]
    edge_keys: Float64s  # [sources * attributes, columns]
    has_edge_values: bool
    vectors: Float64s  # [sources, columns]
    loop_sources: Int32s  # [types, relations]: that of the vertex's self loop, or -1
    loop_attributes: Float64s  # [sources, attributes, padded], NaN for the mean of the other arcs'


class Aggregation(NamedTuple):
    """What a layer keeps of the messages that arrive at a vertex, for each relation.

    A sum is a fixed-point number, in as many limbs as its range needs, the lowest first. The first
    extreme is the maximum, and the second is the maximum of the negated messages.

    Numba compiles kernels apart for each type of `identity` and `functions`, and leaves out all
    that the latter describes where it is None. With it, rows are float64. So there are three types.
    """

    relation_of: Int32s  # [tags], or -1 where such arcs carry no message
    offset_of: Int32s  # [tags]: in bytes, where in the sender's row a message's columns begin
    has_offsets: bool  # or else they are all 0
    has_least_shape: bool  # one relation, limb and set of lanes, with no offsets and no minima
    plain_tags: int  # all tags below this belong to the only relation
    relations: int
    width: int  # of a message; 0 for a layer that only counts, or attends
    row_width: int  # how many of the sender's columns are read from there on; 0 if none are sent
    limbs: int
    scales: Float64s  # [limbs]: a limb counts multiples of 1 / scale, a power of two
    top_scale: float  # the last of them, which a kernel can keep in a register
    has_sum: bool
    has_mean: bool
    extremes: int
    has_count: bool
    identity: np.floating[Any]  # no message is below it: 0 after a ReLU, otherwise minus infinity
    functions: Functions | None

    @property
    def row_type(self) -> np.dtype[np.floating[Any]]:
        """Float32 where that is provably enough, or else float64.

        Kernels take it from `identity`.
        """
        return self.identity.dtype

    @property
    def cache_lines(self) -> int:
        """How many a message's columns take, which is what fetching them costs."""
        return -(-self.row_width * self.row_type.itemsize // CACHE_LINE_BYTES)

    @property
    def attends(self) -> bool:
        """Whether a vertex's aggregates depend on its own row too."""
        return self.functions is not None and self.functions.heads > 0


def tags_of(relation: Relation) -> Bools:
    """Which tags the arcs of a relation have."""
    sides = {"forward": [0], "reverse": [1], "both": [0, 1]}[relation.direction]
    loops = {"never": [0], "only": [1]}.get(relation.self_loops, [0, 1])
    kinds = range(KINDS) if relation.kinds is None else relation.kinds
    tags = np.isin(_SIDE, sides) & np.isin(_IS_LOOP, loops) & np.isin(_KIND, kinds)
    if relation.self_loops == "once" and relation.direction == "both":
        tags[_IS_LOOP * _SIDE == 1] = False
    return tags


def fit_together(operations: Sequence[Aggregate | Attend], widths: Sequence[int]) -> bool:
    """Whether one layer can do them all. `widths` is by value."""
    messages = [each for each in operations if not _only_counts(each)]
    leaders = {_tag_bits(each): each for each in [*operations, *messages]}
    union = reduce(or_, leaders, 0)
    return (
        not (messages and any(map(_only_counts, leaders.values())))
        and len({_shape(each, widths) for each in messages}) <= 1
        and union.bit_count() == sum(map(int.bit_count, leaders))
        and all(
            not (bits := _tag_bits(each))
            or each is leaders[bits]
            or _share_a_relation(each, leaders[bits])
            for each in operations
        )
    )


class AggregationPlan:
    """One layer for operations that fit together, each with the type that it gives rows for."""

    def __init__(
        self,
        operations: Sequence[Aggregate | Attend],
        receivers: Sequence[int],
        widths: Sequence[int],
    ) -> None:
        self._types = max(receivers, default=0) + 1
        self._leaders: list[tuple[Aggregate | Attend, int, int]] = []  # with type and relation
        numbers = {
            place: self._relation_for(operations[place], receivers[place])
            for place in sorted(range(len(operations)), key=lambda i: _only_counts(operations[i]))
        }
        self._relations = max(numbers.values(), default=0) + 1
        self._sources = [source for leader in self._leaders for source in _sources_of(*leader)]
        weights = [weight for each in self._sources for weight in (each.edge_key, each.edge_value)]
        self._attributes = max((each.shape[1] for each in weights if each is not None), default=0)
        messages = [each for each in operations if not _only_counts(each)]
        self._function = _function_of(messages[0]) if messages else Function.ROW
        self._heads, self._key_width, self._value_width, self._slope = (
            _shape(messages[0], widths)[1:] if messages else (0, 0, 0, 0.0)
        )
        self.sent = tuple(dict.fromkeys(value for each in messages for value in _reads(each)))
        self.values = tuple(dict.fromkeys(it.reads[0] for it in self._sources if it.reads))
        self.values *= self._heads > 0  # those of attention
        self.width = 0  # each `Aggregate` reads so many columns, however few its input has
        if messages and not self._heads:
            self.width = padded(max((widths[value] for value in self.sent), default=1))
        self._results = self._lay_out({_result_of(each) for each in operations})
        block = sum(self._results.values())
        starts = dict(zip(self._results, np.cumsum([0, *self._results.values()]), strict=False))
        self.staged_width = self._relations * block
        self.staged_columns = [
            int(numbers[place] * block + starts[_result_of(each)])
            for place, each in enumerate(operations)
        ]
        self._has_spread = "var" in self._results or "std" in self._results
        self.needs_float64 = self._function != Function.ROW or self._has_spread

    def largest_message(self, largest_sent: float, attribute_limit: float) -> float:
        """No number in a message, or in attention's values, is larger."""
        if self._function in (Function.WEIGHTED, Function.WEIGHT):
            return attribute_limit * (largest_sent if self.sent else 1.0)
        edge_values = [each.edge_value for each in self._sources if each.edge_value is not None]
        gain = max((np.abs(weight).sum(axis=1).max() for weight in edge_values), default=0.0)
        return largest_sent + attribute_limit * float(gain)

    def build(
        self,
        columns: Mapping[Value, int],
        identity: np.floating[Any],
        scales: Float64s,
        largest_message: float,
        attribute_limit: float,
        packing: Packing = UNPACKED,
    ) -> Aggregation:
        """Given the column of each value in `sent`, and a number that none of the row is below.

        No aggregate is off by more than one unit of the first of `scales`, for each of its terms.
        """
        assert identity.dtype == np.float64 or not self.needs_float64
        sources, results = self._sources, self._results
        relation_of, offset_of, source_of = np.zeros((3, len(_KIND)), np.int32)
        relation_of -= 1
        offsets = np.array([each.offsets(columns, packing) for each in sources], np.int64)
        offsets = offsets.reshape(-1, len(Offset))
        row_width = self._row_width(offsets, packing)
        for number, source in enumerate(sources):
            relation_of[source.tags], source_of[source.tags] = source.relation, number
            offset_of[source.tags] = offsets[number, Offset.START] * identity.itemsize
        if self._function == Function.WEIGHT:  # exact, since a degree is divided by, however small
            excess = _FINEST_FLOAT32 * largest_message / _LARGEST_TOP_LIMB
            scales = _FINEST_FLOAT32 / LIMB ** np.arange(1 + math.ceil(math.log(excess, LIMB)))
        if self._function != Function.ROW:
            identity = np.float64(0.0 if self._function == Function.GINE else -np.inf)
        functions = None
        if self.needs_float64:
            formats = self._formats(scales[0], max(1.0, largest_message), attribute_limit)
            functions = self._functions(source_of, offsets, formats, packing)
        scales = scales if "sum" in results or "mean" in results else scales[:0]
        shape = (self._relations, len(scales), self.width, row_width)
        return Aggregation(
            relation_of,
            offset_of,
            bool(offset_of.any()),
            shape == (1, 1, LANES, LANES) and not offset_of.any() and "min" not in results,
            int(np.cumprod(relation_of == 0).sum()) if self._relations == 1 else 0,
            self._relations,
            self.width,
            row_width,
            len(scales),
            scales,
            float(scales[-1]) if len(scales) else 0.0,
            "sum" in results,
            "mean" in results,
            ("max" in results) + ("min" in results),
            "count" in results,
            identity,
            functions,
        )

    def _relation_for(self, operation: Aggregate | Attend, receiver: int) -> int:
        for leader, vertex_type, relation in self._leaders:
            if vertex_type == receiver and _share_a_relation(leader, operation):
                return relation
        relation = sum(vertex_type == receiver for _, vertex_type, _ in self._leaders)
        self._leaders.append((operation, receiver, relation))
        return relation

    def _lay_out(self, wanted: set[str]) -> dict[str, int]:
        """The width of each result of one relation, in the order in which they are staged."""
        wanted |= {"max"} if "min" in wanted else set()
        sizes = dict.fromkeys(("sum", "mean", "max", "min", "var", "std"), self.width)
        # Each head is written in whole lanes. After them is room for the self loop's attributes.
        heads = (self._heads - 1) * self._value_width + padded(self._value_width)
        sizes["attention"] = padded(heads) + padded(self._attributes)
        sizes["count"] = LANES
        return {name: size for name, size in sizes.items() if name in wanted}

    def _row_width(self, offsets: Int64s, packing: Packing) -> int:
        if not self._heads:
            return self.width if self.sent else 0
        values = self._heads * self._value_width
        values = uncompiled(cells_of)(values) + 1 if packing.step else values
        ends = offsets[:, :2] + [values, self._heads * self._key_width]
        return int(ends.max())

    def _functions(
        self, source_of: Int32s, offsets: Int64s, formats: tuple[Digits, Digits], packing: Packing
    ) -> Functions:
        sources, attributes = self._sources, self._attributes
        edge_keys = [source.edge_key for source in sources]
        edge_values = [source.edge_value for source in sources]
        columns = max(self.width, self._heads * max(self._key_width, self._value_width))
        loop_sources = np.full((self._types, self._relations), -1, np.int32)
        loop_attributes = np.zeros((len(sources), padded(attributes)))
        for number, source in enumerate(sources):
            if source.has_loop:
                loop_sources[source.receiver, source.relation] = number
            if (given := source.loop_attributes) is not None and attributes:
                used = given[:attributes]
                loop_attributes[number, : len(used)] = used
            elif source.has_loop:
                loop_attributes[number] = np.nan
        return Functions(
            int(self._function),
            source_of,
            attributes,
            _stacked(edge_values, attributes, columns),
            "var" in self._results,
            "std" in self._results,
            *formats,
            self._heads,
            self._key_width,
            self._value_width,
            packing.step,
            self._slope,
            offsets,
            _stacked(edge_keys, attributes, columns),
            any(weight is not None for weight in edge_values),
            _stacked([source.vector for source in sources], 1, columns),
            loop_sources,
            loop_attributes,
        )

    def _formats(self, finest: float, largest: float, limit: float) -> tuple[Digits, Digits]:
        none = Digits(0, 1.0)
        if self._heads:
            # With two digits the error is `largest` / 2^51, and a trifle for what is dropped.
            length = max(2, 1 + math.ceil(math.log2(0.51 * largest * finest) / WORD_BITS))
            if length > _MOST_WORDS:
                raise InvalidInput(_TOO_WIDE)
            weighted = Digits(length, 1 / largest)
            has_mean = any(each.has_loop and each.loop_attributes is None for each in self._sources)
            return weighted, _digits(limit, finest * _LOGIT_MARGIN) if has_mean else none
        if self._has_spread:
            first = _digits(largest, finest * _CUTOFF_MARGIN)
            return first, Digits(2 * first.length, first.scale**2 / 2.0**DIGIT_BITS)
        return none, none


class _Source(NamedTuple):
    tags: Bools
    receiver: int
    relation: int
    reads: tuple[Value, Value, Value] | None  # the value, the key and the query
    edge_value: Float64s | None
    edge_key: Float64s | None = None
    vector: Float64s | None = None  # [columns, 1]
    has_loop: bool = False
    loop_attributes: Float64s | None = None

    def offsets(self, columns: Mapping[Value, int], packing: Packing) -> list[int]:
        value, key, query = [columns[each] for each in self.reads] if self.reads else [0, 0, 0]
        start = min(value, key)
        tail = packing.tails.get(self.reads[0], 0) if self.reads else 0
        return [value - start, key - start, query, start, tail - start]


def _sources_of(operation: Aggregate | Attend, receiver: int, relation: int) -> list[_Source]:
    if isinstance(operation, Aggregate):
        value = operation.input
        reads = None if value is None else (value, value, value)
        return [_Source(_tags(operation), receiver, relation, reads, operation.edge_weight)]
    vector = None if operation.vector is None else operation.vector.reshape(-1, 1)
    sources = [
        _Source(
            tags_of(each.relation),
            receiver,
            relation,
            (each.value, each.key, operation.query),
            each.edge_value,
            each.edge_key,
            vector,
        )
        for each in operation.sources
    ]
    if np.sum([source.tags for source in sources], axis=0).max() > 1:
        raise InvalidInput("attention cannot take one arc from two of its sources")
    if operation.self_loop:
        uses_attributes = sources[0].edge_key is not None or sources[0].edge_value is not None
        if uses_attributes and operation.loop_attributes is None and len(sources) > 1:
            raise InvalidInput("with several sources, attention's self loop needs given attributes")
        sources[0] = sources[0]._replace(has_loop=True, loop_attributes=operation.loop_attributes)
    return sources


def _stacked(weights: Sequence[Float64s | None], inputs: int, columns: int) -> Float64s:
    """Each weight transposed, with room to load lanes from any of its columns."""
    stacked = aligned_zeros((len(weights), inputs, padded(columns) + LANES), np.float64)
    for block, weight in zip(stacked, weights, strict=True):
        if weight is not None:
            block[: weight.shape[1], : weight.shape[0]] = weight.T
    return stacked.reshape(-1, stacked.shape[2])


def _digits(largest: float, finest: float) -> Digits:
    """The fewest that hold numbers up to `largest`, in multiples of 1 / `finest` or less."""
    top = math.ceil(math.log2(largest)) + 1  # a digit has a sign
    count = math.ceil((top + math.log2(finest)) / DIGIT_BITS)
    if count > _MOST_DIGITS:
        raise InvalidInput(_TOO_WIDE)
    return Digits(count, 2.0 ** (DIGIT_BITS - top))


def _only_counts(operation: Aggregate | Attend) -> bool:
    return isinstance(operation, Aggregate) and operation.message == "one"


def _function_of(operation: Aggregate | Attend) -> Function:
    name = operation.message if isinstance(operation, Aggregate) else operation.logit
    return Function[name.upper()]


def _result_of(operation: Aggregate | Attend) -> str:
    if isinstance(operation, Attend):
        return "attention"
    if _only_counts(operation) and operation.aggregator != "sum":
        raise InvalidInput("messages of ones can only be summed")
    return "count" if _only_counts(operation) else operation.aggregator


def _reads(operation: Aggregate | Attend) -> list[Value]:
    """Queries come last, so that the columns which a scan fetches can lie together."""
    if isinstance(operation, Aggregate):
        return [] if operation.input is None else [operation.input]
    offered = [value for source in operation.sources for value in (source.value, source.key)]
    return [*offered, operation.query]


def _shape(
    operation: Aggregate | Attend, widths: Sequence[int]
) -> tuple[Function, int, int, int, float]:
    """The function, the heads, the widths of a head's key and value, and the slope."""
    if isinstance(operation, Aggregate):
        return _function_of(operation), 0, 0, 0, 0.0
    heads, source = operation.heads, operation.sources[0]
    key_width, value_width = widths[source.key] // heads, widths[source.value] // heads
    return _function_of(operation), heads, key_width, value_width, float(operation.slope)


def _tags(operation: Aggregate | Attend) -> Bools:
    if isinstance(operation, Aggregate):
        return tags_of(operation.relation)
    tags: Bools = np.any([tags_of(source.relation) for source in operation.sources], axis=0)
    return tags


def _tag_bits(operation: Aggregate | Attend) -> int:
    """`_tags` as one number. A model may have hundreds of relations, and all are compared."""
    if isinstance(operation, Aggregate):
        return _bits_of(operation.relation)
    return reduce(or_, (_bits_of(source.relation) for source in operation.sources))


@lru_cache(maxsize=4 * KINDS)
def _bits_of(relation: Relation) -> int:
    return int.from_bytes(np.packbits(tags_of(relation)).tobytes())


def _share_a_relation(one: Aggregate | Attend, other: Aggregate | Attend) -> bool:
    """Whether they have the same arcs, and no two different messages along them."""
    if _tag_bits(one) != _tag_bits(other):
        return False
    if _only_counts(one) or _only_counts(other):
        return True
    if isinstance(one, Attend) or isinstance(other, Attend):
        return False
    weights: Any = one.edge_weight, other.edge_weight
    return (one.input, one.message) == (other.input, other.message) and np.array_equal(*weights)
