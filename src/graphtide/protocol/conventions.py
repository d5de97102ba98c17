"""How a graph's stored edges and features are to be read, where their shapes do not tell.

`export` and `save_graph` each decide that from an example. A model's file, a graph's Parquet files
and a cluster's description record it, as pairs of a topic and a decision. Two records agree unless
they decide one topic differently, so one that is silent, as an older file is, fits any other.
The words are stored: they cannot change.
"""

import re
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
import xxhash

from graphtide.protocol.arrays import Floats
from graphtide.protocol.errors import InvalidInput

Conventions = tuple[tuple[str, str], ...]

EDGES, DIRECTED, UNDIRECTED = "edges", "directed", "undirected"
SELF_LOOPS, ONCE, TWICE = "self loops", "counted once", "counted twice"
IN_EITHER_ORDER = "removals", "in either order"  # of a plain graph, whichever model serves it
KINDS, GIVEN, LEFT_OUT = "kinds of edge", "given", "left out"
FEATURES, NONE = "features", "none"  # which parts they have
IDS, TEXT = "ids", "text"  # where a record is silent, they are integers
X, MADE_OF_X, A_TABLE = "x", "what is made of x by the steps", "a table"  # those parts
TABLES = "tables"  # a digest of the trained rows among the features
LOOKUPS = "lookups"  # which columns of x choose such rows; only a model's file says it
# Up to 0.4.0, an integer x and what was made of it were called tables too.
X_ITSELF = "x itself"  # was in place of the digest, if all of x was the only one
INTEGERS = "integer features"  # are now said to be none, if a type has only tables

_ALONE = "and by nothing else"  # ends the decision about lookups
_IN_THE_FILE = "in tables that the model's file has"  # comes before that
_NOT_BY_X_ALONE = "some by x and other integers"
_DECISIONS = {
    EDGES: rf"{DIRECTED}|{UNDIRECTED}|the reverse of .+|reversed as kind k \+ \d+",
    SELF_LOOPS: f"{ONCE}|{TWICE}",
    KINDS: f"{GIVEN}|{LEFT_OUT}",
    IDS: TEXT,
    FEATURES: r"none|\d+ of .+",
    TABLES: f"{X_ITSELF}|those with the digest [0-9a-f]{{16}}",
    INTEGERS: NONE,
    LOOKUPS: rf"none|{_NOT_BY_X_ALONE}|columns \d+:\d+ by x .+",
}


class FeaturePart(NamedTuple):
    """Consecutive columns of a type's features."""

    width: int
    source: str


class TableLookup(NamedTuple):
    """Consecutive columns of a table, which depend on the columns `by` of a vertex's own x."""

    start: int
    stop: int
    by: tuple[int, ...]
    is_by_x_alone: bool = True  # up to 0.9.0, a constant of each vertex might have a part too
    first: int | None = None  # the category of row 0, if the others follow. It is not recorded


def topic(name: str, type: object) -> str:
    """For one type of vertex or edge, or with None for all of a plain graph."""
    return name if type is None else f"{name} of {type!r}"


def is_known(name: str, decision: str) -> bool:
    """Whether this release knows the topic, and what is decided about it."""
    return any(
        (name == known or name.startswith(f"{known} of ")) and re.fullmatch(pattern, decision)
        for known, pattern in _DECISIONS.items()
    )


def merged(*records: Conventions) -> Conventions:
    """Where they differ, the last decides."""
    return tuple({name: decision for record in records for name, decision in record}.items())


def lasting(record: Conventions) -> Conventions:
    """What stays true of a graph that is written to: a table's rows may be set again."""
    return tuple(each for each in record if not each[0].startswith((TABLES, LOOKUPS)))


def of_tables(record: Conventions) -> Conventions:
    """Those about tables whose rows belong to one training."""
    return tuple(each for each in record if each[0].startswith(TABLES) and each[1] != X_ITSELF)


def of_features(record: Conventions) -> Conventions:
    """Those that say which columns are tables."""
    return tuple(each for each in record if each[0].startswith((FEATURES, INTEGERS)))


def of_ids(record: Conventions) -> Conventions:
    """Those that say whose ids are text."""
    return tuple(each for each in record if each[0].startswith(IDS))


def as_text(types: Iterable[str | None]) -> Conventions:
    """Those for these types."""
    return tuple((topic(IDS, type), TEXT) for type in types)


def with_tables_of(record: Conventions, model: Conventions) -> Conventions:
    """A graph's record, once its rows are those of this model's tables."""
    return merged(lasting(record), of_features(model), of_tables(model))


def was_saved_as_undirected(record: Conventions) -> bool:
    """Whether `save_graph` must have said so. A model that sends messages both ways does too.

    But it alone says that kinds were left out, and only of edges whose direction it records.
    A cluster keeps that, and so do its backups.
    """
    return (EDGES, UNDIRECTED) in record and (KINDS, LEFT_OUT) in record


def name_parts(parts: Iterable[FeaturePart]) -> str:
    """The decision about a type's features."""
    return ", then ".join(f"{width} of {source}" for width, source in parts) or NONE


def parts_of(record: Conventions, type: object) -> list[FeaturePart]:
    found = re.findall(r"(\d+) of ([^,]+)", dict(record).get(topic(FEATURES, type), ""))
    return [FeaturePart(int(width), source) for width, source in found]


def name_lookups(lookups: Collection[TableLookup], *, has_all: bool) -> str:
    """The decision about a type's lookups, and whether the file `has_all` rows that x chooses."""
    if not lookups:
        return NONE if has_all else _NOT_BY_X_ALONE
    named = [f"columns {x.start}:{x.stop} by x {' '.join(map(str, x.by))}" for x in lookups]
    return ", ".join([*named, *[_IN_THE_FILE] * has_all, _ALONE])


def has_every_lookup(record: Conventions, type: object) -> bool:
    """Whether the model's file can give each row of a table that the type's x chooses."""
    decision = dict(record).get(topic(LOOKUPS, type), "")
    return decision == NONE or _IN_THE_FILE in decision


def lookups_of(record: Conventions, type: object) -> list[TableLookup]:
    decision = dict(record).get(topic(LOOKUPS, type), "")
    return [
        TableLookup(int(start), int(stop), tuple(map(int, by.split())), decision.endswith(_ALONE))
        for start, stop, by in re.findall(r"(\d+):(\d+) by x ([^,]+)", decision)
    ]


def table_widths(record: Conventions, type: object) -> list[int]:
    """Of the tables in a type's digest, which are the last columns of its features."""
    if topic(TABLES, type) not in dict(of_tables(record)):
        return []
    return [width for width, source in parts_of(record, type) if source == A_TABLE]


def may_hide_x(record: Conventions, type: object) -> bool:
    """Whether it is from 0.4.0 or earlier, and any of the type's tables may be an integer x."""
    sources = {each.source for each in parts_of(record, type)}
    return sources == {A_TABLE} and topic(INTEGERS, type) not in dict(record)


def migrated_conventions(record: Conventions) -> Conventions:
    """A stored record, in which an integer x that is a type's only part is called x.

    Backups left out that it was x itself, so a lone table without a digest is passed over.
    """
    found = dict(record)
    for name, decision in record:
        if name.startswith(FEATURES) and re.fullmatch(rf"\d+ of {A_TABLE}", decision):
            if (about := TABLES + name.removeprefix(FEATURES)) not in found:
                found.pop(name, None)
            elif found[about] == X_ITSELF:
                found[name] = decision.replace(A_TABLE, X)
                del found[about]
    return tuple(found.items())


def name_rows(tables: Iterable[Floats]) -> str:
    """The decision about a type's tables, given all the rows of each in turn."""
    digest = xxhash.xxh3_64()
    for rows in tables:
        digest.update(np.ascontiguousarray(rows, np.float32).data)
    return f"those with the digest {digest.hexdigest()}"


def require_agreement(model: Conventions, graph: Conventions, remedy: str) -> None:
    """Raises `InvalidInput`, which names the first difference."""
    theirs = dict(graph)
    for name, ours in model:
        if theirs.get(name, ours) != ours:
            raise InvalidInput(
                f"the model takes the {name} as {ours}, but the graph has them as {theirs[name]}. "
                f"{remedy}"
            )
