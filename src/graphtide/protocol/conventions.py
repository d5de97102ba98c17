"""How a graph's stored edges and features are to be read, where their shapes do not tell.

`export` and `save_graph` each decide that from an example. A model's file, a graph's Parquet files
and a cluster's description record it, as pairs of a topic and a decision. Two records agree unless
they decide one topic differently, so one that is silent, as an older file is, fits any other.
The words are stored: they cannot change.
"""

from graphtide.protocol.errors import InvalidInput

Conventions = tuple[tuple[str, str], ...]

EDGES, DIRECTED, UNDIRECTED = "edges", "directed", "undirected"
SELF_LOOPS, ONCE, TWICE = "self loops", "counted once", "counted twice"
KINDS, GIVEN, LEFT_OUT = "kinds of edge", "given", "left out"
FEATURES = "features"  # which parts they have
TABLES = "tables"  # a digest of the trained rows among the features


def topic(name: str, type: object) -> str:
    """For one type of vertex or edge, or with None for all of a plain graph."""
    return name if type is None else f"{name} of {type!r}"


def merged(*records: Conventions) -> Conventions:
    """Where they differ, the last decides."""
    return tuple({name: decision for record in records for name, decision in record}.items())


def lasting(record: Conventions) -> Conventions:
    """What stays true of a graph that is written to: a table's rows may be set again."""
    return tuple(each for each in record if not each[0].startswith(TABLES))


def of_tables(record: Conventions) -> Conventions:
    return tuple(each for each in record if each not in lasting(record))


def require_agreement(model: Conventions, graph: Conventions, remedy: str) -> None:
    """Raises `InvalidInput`, which names the first difference."""
    theirs = dict(graph)
    for name, ours in model:
        if theirs.get(name, ours) != ours:
            raise InvalidInput(
                f"the model takes the {name} as {ours}, but the graph has them as {theirs[name]}. "
                f"{remedy}"
            )
