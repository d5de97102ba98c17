"""Whether a plain graph's removals find an edge in either order, where only its operator knows.

0.4.0 recorded the same of an undirected graph that was saved with an `edge_type`, as of saved
vertices with the user's own edges under a model that sends messages both ways. The first has each
pair in one order, which its users do not know. In the second, (a, b) is not (b, a).
This release records the answer, so that nobody is asked twice.
"""

from typing import Literal

from graphtide.protocol.conventions import EDGES, FEATURES, IN_EITHER_ORDER, UNDIRECTED, Conventions
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema

RemovalOrder = Literal["either-order", "as-written"]

AS_WRITTEN = IN_EITHER_ORDER[0], "as written"


class RemovalOrderUnknown(InvalidInput):
    """The operator has yet to say."""

    def __init__(self) -> None:
        super().__init__(
            "an earlier release did not record whether this graph is undirected. If its edges "
            "came from `save_graph` of an undirected graph, give --removals either-order, so that "
            "removing (b, a) finds the edge (a, b). Otherwise give --removals as-written"
        )


def leaves_removals_open(schema: Schema) -> bool:
    """Whether both of those graphs have this schema."""
    record = dict(schema.conventions)
    is_decided = bool(schema.undirected_kinds) or AS_WRITTEN[0] in record
    return not is_decided and record.get(EDGES) == UNDIRECTED and FEATURES in record


def record_of(order: RemovalOrder | None) -> Conventions:
    """Of the operator's word. Raises `RemovalOrderUnknown` without one."""
    if order is None:
        raise RemovalOrderUnknown
    return (IN_EITHER_ORDER if order == "either-order" else AS_WRITTEN,)


def require_removals(schema: Schema, order: RemovalOrder | None) -> None:
    """Raises `InvalidInput` if the graph's own record contradicts the operator."""
    recorded = "either-order" if schema.undirected_kinds else "as-written"
    if order not in (None, recorded):
        raise InvalidInput(f"the graph's removals are known to be {recorded}: leave out --removals")
