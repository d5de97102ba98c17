"""Whether a model can take over a cluster's graph, which stays as it was written.

It may differ in all else: in the embeddings' widths, and in which types and reverses it uses.
"""

from collections.abc import Iterator

from graphtide.protocol.conventions import (
    EDGES,
    FEATURES,
    IDS,
    IN_EITHER_ORDER,
    TEXT,
    UNDIRECTED,
    Conventions,
    lasting,
    may_hide_x,
    merged,
    of_features,
    of_tables,
    parts_of,
    require_agreement,
    topic,
    was_saved_as_undirected,
)
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.keep import keep_text
from graphtide.protocol.removals import (
    AS_WRITTEN,
    RemovalOrder,
    leaves_removals_open,
    record_of,
    require_removals,
)
from graphtide.protocol.schema import EdgeType, Schema
from graphtide.protocol.type_names import triple
from graphtide.protocol.x_alone import NO_WIDTH, x_widths

_REMEDY = "Export it with an example of this graph, or start a new cluster for it"
OLD_COLUMNS = (
    "Up to 0.4.0, an integer x was stored as tables, in the order in which the model used them. "
    "A model with other columns needs a new cluster"
)


def require_same_graph(model: Schema, graph: Schema) -> None:
    """Raises `InvalidInput`, which names the first difference."""
    if difference := next(_differences(model, graph), None):
        raise InvalidInput(f"{difference}. {_REMEDY}")
    recorded = dict(graph.conventions)
    for type in model.type_names:
        records = model.conventions, graph.conventions
        if any(may_hide_x(each, type) for each in records):
            # Only the widths can be compared here. `TableRows` compares what the columns hold.
            about = topic(FEATURES, type)
            ours, theirs = ([part.width for part in parts_of(each, type)] for each in records)
            if (decision := recorded.pop(about, None)) and ours != theirs:
                require_agreement(model.conventions, ((about, decision),), OLD_COLUMNS)
    require_agreement(model.conventions, tuple(recorded.items()), _REMEDY)
    if model.needs_kinds and not graph.needs_kinds:
        raise InvalidInput(
            "the model tells kinds of edge apart, but the graph has been accepting edges without "
            "one. If every edge has its kind, start a new cluster for it from a backup"
        )


def require_x_alone(model: Schema, first: Schema) -> None:
    """Writers go by the cluster's `first` model. Raises `InvalidInput` if this one takes less."""
    for name, ours, theirs in zip(model.type_names, x_widths(model), x_widths(first), strict=True):
        if theirs not in (NO_WIDTH, ours):
            raise InvalidInput(
                f"the cluster takes writes of x alone{f' for {name!r}' if name else ''}, and the "
                "model's file does not say which row of a table each x chooses. Export it with "
                "this release, and give each Embedding its column of x as it is, or with an offset"
            )


def may_take_any_ids(model: Schema) -> bool:
    """Whether its file is one that `export` did not write, and so could not say."""
    return not (model.text_types or of_features(model.conventions))


def require_same_tables(model: Conventions, graph: Conventions, remedy: str) -> None:
    """Raises `InvalidInput` unless both name the same trained tables. Silence proves nothing."""
    ours, theirs = dict(of_tables(model)), dict(of_tables(graph))
    for name in sorted(ours.keys() | theirs.keys()):
        if ours.get(name) != theirs.get(name):
            raise InvalidInput(
                f"the model takes the {name} as {ours.get(name, 'none')}, but the graph has "
                f"{theirs.get(name, 'none that are known')}. {remedy}"
            )


def as_loaded(
    model: Schema, recorded: Conventions, removals: RemovalOrder | None = None, *, is_backup: bool
) -> Schema:
    """That of a graph which begins with files that agree with the model, and have this record.

    A saved graph has each undirected pair in one order, which its users do not know. A backup's
    edges are also called undirected if they only carry messages both ways, so it must say more.
    If it does not, the operator must. Raises `InvalidInput`.
    """
    has_pairs = was_saved_as_undirected(recorded) if is_backup else (EDGES, UNDIRECTED) in recorded
    has_pairs &= AS_WRITTEN not in recorded
    schema = model.with_conventions(recorded, (IN_EITHER_ORDER,) * has_pairs)
    if leaves_removals_open(schema):
        schema = schema.with_conventions(record_of(removals if is_backup else "as-written"))
    require_removals(schema, removals)
    return schema


def as_read_by(model: Schema, graph: Schema) -> Schema:
    """Where a graph's own record is silent, as an older cluster's is, its model has the say.

    So it has on which columns are tables, since a rollout may have shown that some are not.
    """
    return graph._replace(
        needs_kinds=graph.needs_kinds or model.needs_kinds,
        conventions=lasting(
            merged(model.conventions, graph.conventions, of_features(model.conventions))
        ),
    )


def _differences(model: Schema, graph: Schema) -> Iterator[str]:
    for noun, names in (("vertex", _vertex_names), ("edge", _edge_names)):
        if names(model) != names(graph):
            order = " in this order" * (sorted(names(model)) == sorted(names(graph)))
            yield (
                f"the model's {noun} types are {', '.join(names(model)) or 'none'}, "
                f"but the graph has {', '.join(names(graph)) or 'none'}{order}"
            )
    for ours, theirs in zip(model.vertex_types, graph.vertex_types, strict=True):
        yield from _unequal(ours.width, theirs.width, f"features for type {ours.name!r}")
    for edges, stored in zip(model.edge_types, graph.edge_types, strict=True):
        yield from _edge_differences(edges, stored)
    yield from _unequal(model.width, graph.width, "features")
    yield from _unequal(model.attribute_width, graph.attribute_width, "attributes of each edge")
    for number, type in enumerate(model.type_names * (not may_take_any_ids(model))):
        ids = [TEXT if number in each.text_types else "integers" for each in (model, graph)]
        if ids[0] != ids[1]:
            yield f"the model's {topic(IDS, type)} are {ids[0]}, but the graph's are {ids[1]}"
    # Arcs beyond the latest stay stored, but expired ones are gone, and times cannot be made up.
    if [rule.within_ms for rule in model.keep] != [rule.within_ms for rule in graph.keep]:
        yield (
            f"the model has {_keeping(model)}, but the graph was stored with {_keeping(graph)}, "
            "and only `latest` can be changed"
        )
    if not set(model.weighted_kinds) <= set(graph.weighted_kinds):
        yield "the model takes no edge weight below 0, but the graph has been accepting them"


def _edge_differences(ours: EdgeType, theirs: EdgeType) -> Iterator[str]:
    name = triple(ours)
    yield from _unequal(ours.attribute_width, theirs.attribute_width, f"attributes for {name!r}")
    if ours.is_undirected != theirs.is_undirected:
        directed = {True: "undirected", False: "directed"}
        yield (
            f"the model takes {name!r} as {directed[ours.is_undirected]}, "
            f"but the graph has it {directed[theirs.is_undirected]}"
        )


def _keeping(schema: Schema) -> str:
    return f"keep={keep_text(schema)}" if schema.keep else "no `keep`"


def _unequal(ours: int, theirs: int, what: str) -> Iterator[str]:
    if ours != theirs:
        yield f"the model takes {ours} {what}, but the graph has {theirs}"


def _vertex_names(schema: Schema) -> list[str]:
    return [repr(each.name) for each in schema.vertex_types]


def _edge_names(schema: Schema) -> list[str]:
    return [repr(triple(each)) for each in schema.edge_types]
