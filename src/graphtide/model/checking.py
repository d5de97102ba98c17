"""Whether a `Program` makes sense, and the type and width of each of its values.

Kernels check no bounds, and a model file may come from anywhere. So every number in a file that
becomes an index or a size is checked here, before anything is made of it.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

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
    Operation,
    Program,
    Relation,
    Select,
    Value,
)
from graphtide.protocol import conventions as words
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS, MAX_VERTEX_TYPES, Schema, undirected_kinds
from graphtide.protocol.type_names import triple

MAX_WIDTH = 1 << 15  # of any value
MAX_OPERATIONS = 1 << 14
_MOST_COLUMNS = 1 << 22  # of all values together


class ValueShape(NamedTuple):
    """A value has a row of `width` numbers for every vertex of a type."""

    type: int
    width: int


class Ends(NamedTuple):
    """The types that a relation's arcs lead from and to, and how many attributes each has."""

    sender: int
    receiver: int
    attribute_width: int | None  # None if its kinds differ in that


def shapes_of(program: Program) -> list[ValueShape]:
    """That of each operation's value. Raises `InvalidInput` if the program makes no sense."""
    _check_types(program)
    _check_conventions(program)
    _check_categories(program)
    rules = len(program.edge_types) if program.vertex_types else 1
    _require(len(program.keep) in (0, rules), "keep needs one entry for each type of edge")
    _require(len(program.operations) <= MAX_OPERATIONS, "it has too many operations")
    shapes: list[ValueShape] = []
    for number, operation in enumerate(program.operations):
        try:
            _require(all(0 <= each < number for each in inputs_of(operation)), "an input is later")
            shapes.append(_shape(program, operation, shapes))
            _require(0 < shapes[-1].width <= MAX_WIDTH, f"a width is from 1 to {MAX_WIDTH}")
        except InvalidInput as error:
            name = type(operation).__name__
            raise InvalidInput(f"{error}, in operation {number} ({name})") from None
    _require(sum(shape.width for shape in shapes) <= _MOST_COLUMNS, "it has too many columns")
    _check_outputs(program, shapes)
    return shapes


def inputs_of(operation: Operation) -> tuple[Value, ...]:
    """The values that an operation reads, of its own vertex or of others."""
    match operation:
        case InputFeatures() | Constant():
            return ()
        case Concatenate():
            return operation.inputs
        case Combine():
            return operation.left, operation.right
        case Attend():
            offers = ((source.key, source.value) for source in operation.sources)
            return operation.query, *(value for offer in offers for value in offer)
    return () if operation.input is None else (operation.input,)


def feature_widths(program: Program) -> list[int]:
    """By vertex type. A plain graph has the one type 0."""
    return [each.width for each in program.vertex_types] or [program.width]


def ends_of(program: Program, relation: Relation) -> Ends:
    """Raises `InvalidInput` unless all its arcs lead from one type to one type."""
    count = len(program.edge_types) if program.vertex_types else KINDS
    kinds = range(count) if relation.kinds is None else relation.kinds
    _require(all(0 <= kind < count for kind in kinds), "a relation has an unknown kind of edge")
    if not program.vertex_types:
        return Ends(0, 0, program.attribute_width)
    names, edges = [each.name for each in program.vertex_types], program.edge_types
    forward = {(names.index(edges[kind].src), names.index(edges[kind].dst)) for kind in kinds}
    reverse = {(dst, src) for src, dst in forward}
    pairs = {"forward": forward, "reverse": reverse, "both": forward | reverse}[relation.direction]
    _require(len(pairs) == 1, "a relation must lead from one type of vertex to one type")
    widths = {edges[kind].attribute_width for kind in kinds}
    return Ends(*pairs.pop(), widths.pop() if len(widths) == 1 else None)


def schema_of(program: Program, feature_limit: float) -> Schema:
    """What a cluster that serves a checked program accepts."""
    every_kind = range(len(program.edge_types) or KINDS)
    weighted = {
        kind
        for each in program.operations
        if isinstance(each, Aggregate) and each.message == "weight"
        for kind in (every_kind if each.relation.kinds is None else each.relation.kinds)
    }
    attribute_widths = [each.attribute_width for each in program.edge_types]
    needs_kinds = not program.vertex_types and any(
        each.kinds is not None for each in relations_of(program)
    )
    shown = (*_shown_conventions(program), *[(words.KINDS, words.GIVEN)] * needs_kinds)
    return Schema(
        max(feature_widths(program)),
        feature_limit,
        max(attribute_widths, default=0) if program.vertex_types else program.attribute_width,
        program.vertex_types,
        program.edge_types,
        tuple(sorted(weighted)),
        needs_kinds,
        words.merged(shown, program.conventions),
        undirected_kinds(program.edge_types, program.conventions),
        keep=program.keep,
    ).with_conventions()


def _shown_conventions(program: Program) -> Iterator[tuple[str, str]]:
    """Those that its types and operations leave no doubt about. Older files record no others."""
    relations = list(relations_of(program))
    for kind, edges in enumerate(program.edge_types):
        own = [each for each in relations if each.kinds is None or kind in each.kinds]
        yield from _shown_by(own, triple(edges))
        direction = words.UNDIRECTED if edges.is_undirected else words.DIRECTED
        yield words.topic(words.EDGES, triple(edges)), direction
    if not program.vertex_types:
        yield from _shown_by(relations, None)


def _shown_by(relations: list[Relation], edge_type: object) -> Iterator[tuple[str, str]]:
    directions = {each.direction for each in relations}
    if directions in ({"both"}, {"forward"}):
        direction = words.UNDIRECTED if "both" in directions else words.DIRECTED
        yield words.topic(words.EDGES, edge_type), direction
    loops = {each.self_loops for each in relations if each.direction == "both"} & {"once", "too"}
    if len(loops) == 1:
        count = words.ONCE if "once" in loops else words.TWICE
        yield words.topic(words.SELF_LOOPS, edge_type), count


def relations_of(program: Program) -> Iterator[Relation]:
    """Along which it passes messages, as often as it does."""
    for operation in program.operations:
        if isinstance(operation, Aggregate):
            yield operation.relation
        elif isinstance(operation, Attend):
            yield from (source.relation for source in operation.sources)


def _require(condition: object, reason: str) -> None:
    if not condition:
        raise InvalidInput(f"the model is wrong: {reason}")


def _require_shape(tensor: Float64s | None, *shape: int | None) -> None:
    _require(tensor is not None and tensor.shape == shape, "the shapes do not fit")
    _require(tensor is not None and np.isfinite(tensor).all(), "its weights must be finite")


def _check_types(program: Program) -> None:
    vertices, edges = program.vertex_types, program.edge_types
    _require(len(vertices) <= MAX_VERTEX_TYPES, f"it has over {MAX_VERTEX_TYPES} vertex types")
    _require(len(edges) <= KINDS, f"it has over {KINDS} edge types")
    names = [each.name for each in vertices]
    _require(len(set(names)) == len(names), "two vertex types have one name")
    _require(all({each.src, each.dst} <= {*names} for each in edges), "an edge's type is unknown")
    _require(len({each[:3] for each in edges}) == len(edges), "two edge types have one name")
    undirected = [each for each in edges if each.is_undirected]
    _require(all(each.src == each.dst for each in undirected), "an undirected edge joins two types")
    widths = [*feature_widths(program), program.attribute_width]
    widths += [each.attribute_width for each in edges]
    _require(all(0 <= width <= MAX_WIDTH for width in widths), f"a width is over {MAX_WIDTH}")
    _require(max(feature_widths(program)) > 0, "it takes no features")
    texts = [program.name, *names, *(text for each in edges for text in (each.name, each.reverse))]
    _require(all(map(str.isprintable, texts)), "a name is not printable")


def _check_categories(program: Program) -> None:
    widths = dict(enumerate([each.width for each in program.vertex_types] or [program.width]))
    for each in program.categories:
        fits = 0 <= each.start < each.stop <= widths.get(each.type, 0)
        _require(fits, "a category chooses columns that no type has")
        _require_shape(each.digests, len(np.atleast_1d(each.digests)), 2)
    for table in program.category_tables:
        _require(table.rows.ndim == 2, "a table is not a matrix")
        fits = 0 <= table.by < table.start < table.stop <= widths.get(table.type, 0)
        _require(fits and abs(table.first) < 2**53, "a category chooses columns that no type has")


def _check_conventions(program: Program) -> None:
    for name, decision in program.conventions:
        _require(words.is_known(name, decision), f"{name!r} as {decision!r} is not understood")


def _check_outputs(program: Program, shapes: list[ValueShape]) -> None:
    _require(len(program.outputs) == len(feature_widths(program)), "each type needs an output")
    _require(any(output is not None for output in program.outputs), "it has no output")
    for number, output in enumerate(program.outputs):
        _require(output is None or 0 <= output < len(shapes), "an output is not an operation")
        shape = ValueShape(number, 0) if output is None else shapes[output]
        _require(shape.type == number, "an output is for another type of vertex")
        if program.vertex_types:
            declared = program.vertex_types[number].output_width
            _require(shape.width == declared, "an output is not as wide as its type says")


def _shape(program: Program, operation: Operation, shapes: list[ValueShape]) -> ValueShape:
    match operation:
        case InputFeatures() | Constant():
            widths = feature_widths(program)
            _require(0 <= operation.type < len(widths), "there is no such type of vertex")
            if isinstance(operation, InputFeatures):
                return ValueShape(operation.type, widths[operation.type])
            _require_shape(operation.row, operation.row.size)
            return ValueShape(operation.type, operation.row.size)
        case Aggregate():
            return _aggregate_shape(program, operation, shapes)
        case Attend():
            return _attend_shape(program, operation, shapes)
    inputs = [shapes[each] for each in inputs_of(operation)]
    _require(len({each.type for each in inputs}) == 1, "its inputs must be of one type of vertex")
    return ValueShape(inputs[0].type, _width(operation, [each.width for each in inputs]))


def _width(operation: Operation, inputs: list[int]) -> int:
    match operation:
        case Linear():
            _require_shape(operation.bias, operation.bias.size)
            _require_shape(operation.weight, operation.bias.size, inputs[0])
            return operation.bias.size
        case Select():
            _require(all(0 <= each < inputs[0] for each in operation.columns), "no such column")
            return len(operation.columns)
        case Combine():
            _require(min(inputs) in (1, max(inputs)), "the shapes do not fit")
            return max(inputs)
        case Apply():
            _require(math.isfinite(operation.parameter), "its parameter must be finite")
            is_known = operation.function != "power" or operation.parameter in (-1, -0.5, 0.5)
            _require(is_known, "an exponent is -1, -0.5 or 0.5")
        case Normalize():
            needs_one = operation.function not in ("softmax", "log_softmax")
            _require(not needs_one or 0 < operation.epsilon < math.inf, "epsilon must be positive")
    return sum(inputs)


def _aggregate_shape(
    program: Program, operation: Aggregate, shapes: list[ValueShape]
) -> ValueShape:
    ends, message = ends_of(program, operation.relation), operation.message
    _require((operation.input is None) == (message in ("one", "weight")), "it has the wrong input")
    _require((operation.edge_weight is None) != (message == "gine"), "only GINE has an edge_weight")
    _require(message in ("row", "one") or ends.attribute_width, "its edges lack the attributes")
    if operation.input is None:
        return ValueShape(ends.receiver, 1)
    sent = shapes[operation.input]
    _require(sent.type == ends.sender, "its input is not of the type that sends")
    if message == "gine":
        _require_shape(operation.edge_weight, sent.width, ends.attribute_width)
    return ValueShape(ends.receiver, sent.width)


def _attend_shape(program: Program, operation: Attend, shapes: list[ValueShape]) -> ValueShape:
    query, heads = shapes[operation.query], operation.heads
    _require(operation.sources, "it has no sources")
    result = ValueShape(query.type, shapes[operation.sources[0].value].width)
    _require(heads > 0 and query.width % heads == 0 == result.width % heads, "heads do not divide")
    _require(operation.logit != "gat" or query.width == heads, "a head's query is one number")
    _require(math.isfinite(operation.slope), "its slope must be finite")
    _require((operation.vector is None) != (operation.logit == "gatv2"), "only GATv2 has a vector")
    if operation.vector is not None:
        _require_shape(operation.vector, heads, query.width // heads)
    first, *_ = (
        _check_source(program, source, shapes, query, result) for source in operation.sources
    )
    _require(not operation.self_loop or first.sender == query.type, "a loop needs one type")
    if operation.loop_attributes is not None:
        _require_shape(operation.loop_attributes, first.attribute_width)
    return result


def _check_source(
    program: Program,
    source: AttentionSource,
    shapes: list[ValueShape],
    query: ValueShape,
    result: ValueShape,
) -> Ends:
    ends = ends_of(program, source.relation)
    _require(ends.receiver == query.type, "its query is not of the type that receives")
    for value, of_edges, width in (
        (source.key, source.edge_key, query.width),
        (source.value, source.edge_value, result.width),
    ):
        _require(shapes[value] == (ends.sender, width), "a source has the wrong type or width")
        if of_edges is not None:
            _require(ends.attribute_width, "its edges lack the attributes")
            _require_shape(of_edges, width, ends.attribute_width)
    return ends
