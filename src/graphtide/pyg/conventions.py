"""What was decided from an example, in the words that a model's file and a graph's both record."""

from collections.abc import Iterator
from itertools import compress

from graphtide.protocol import conventions as words
from graphtide.protocol.conventions import Conventions, topic
from graphtide.pyg.categories import Choices, stored_lookups
from graphtide.pyg.directions import Direction
from graphtide.pyg.example import Owner, TensorSlot
from graphtide.pyg.layout import FeatureLayout


def of_model(layout: FeatureLayout, choices: Choices, has_example: bool) -> Conventions:
    """Its operations tell the rest: how it counts self loops, and whether it needs kinds.

    Without an example nothing says that (a, b) is (b, a), so a removal must find its own order.
    """
    edge_types = layout.example.edge_types if has_example else []
    # With `latest`, a loop takes one place or two even if every operation leaves it out.
    limited = compress(layout.directions.written, (rule.latest for rule in layout.rules))
    ways = [layout.directions.of[each] for each in limited]
    loops = (_self_loops(each) for each in ways if each.way == "both")
    directions = (_direction(layout, each) for each in edge_types)
    ids = words.as_text(layout.text_types)
    return (*_features(layout), *_lookups(layout, choices), *directions, *loops, *ids)


def of_graph(layout: FeatureLayout) -> Conventions:
    """It is silent on what it has none of, since any model reads that alike."""
    example, decided = layout.example, [*_features(layout), *words.as_text(layout.text_types)]
    for edge_type, direction in layout.directions.of.items():
        src, dst, _ = example.edges(edge_type)[0].T
        if len(src):
            decided.append(_direction(layout, edge_type))
        if direction.way == "both" and (src == dst).any():
            decided.append(_self_loops(direction))
        if len(src) and edge_type is None and TensorSlot(None, "edge_type") not in example.tensors:
            decided.append((words.KINDS, words.LEFT_OUT))
    return words.merged(tuple(decided))


def _self_loops(direction: Direction) -> tuple[str, str]:
    count = words.ONCE if direction.has_loops_once else words.TWICE
    return topic(words.SELF_LOOPS, direction.written), count


def _direction(layout: FeatureLayout, edge_type: Owner) -> tuple[str, str]:
    written, way, _ = layout.directions.of[edge_type]
    if written != edge_type:
        decision = f"the reverse of {written!r}"
    elif way == "inverse":
        decision = f"reversed as kind k + {layout.directions.inverse_kinds}"
    else:
        decision = words.UNDIRECTED if way == "both" else words.DIRECTED
    return topic(words.EDGES, edge_type), decision


def _features(layout: FeatureLayout) -> Iterator[tuple[str, str]]:
    for type in layout.example.counts:
        steps = {name: x for (owner, name), x in layout.choices.made_of_x.items() if owner == type}
        tables = {n: x for n, x in layout.choices.tables.get(type, {}).items() if n not in steps}
        sources = {name: f"{words.MADE_OF_X} {each}" for name, each in steps.items()}
        sources |= dict.fromkeys(tables, words.A_TABLE)
        widths = layout.widths(type)
        parts = [
            words.FeaturePart(width, sources.get(name, words.X)) for name, width in widths.items()
        ]
        yield topic(words.FEATURES, type), words.name_parts(parts)
        if tables:
            yield topic(words.TABLES, type), words.name_rows(tables.values())
        if tables and len(tables) == len(parts):
            yield topic(words.INTEGERS, type), words.NONE


def _lookups(layout: FeatureLayout, choices: Choices) -> Iterator[tuple[str, str]]:
    """Those by an x that is stored. `graphtide.pyg.categories` has the others."""
    for type in layout.example.counts:
        tables = layout.choices.tables.get(type, {})
        if any((type, name) not in layout.choices.made_of_x for name in tables):
            found, listed = stored_lookups(layout, choices, type)
            yield topic(words.LOOKUPS, type), words.name_lookups(found, has_all=listed is not None)
