"""Making sure that the inputs of one command list each undirected edge only once.

The engine sends such an edge both ways itself, so a list that has both would count double. The
first rows of that list can be those of one that has each pair once, and only its end tells. So no
*bare* edge, which is undirected and has no `op`, is applied before all inputs have been judged
whole, unless the user has said how they are listed. Nor is any other row of an input that has one.
A stream may have one at any time, unless it begins with an edge that has an `op`.

`--graph` folds a list that has its edges both ways. Here it is only refused, since a later run must
give the same updates.
"""

from pathlib import Path

import numpy as np

from graphtide.connectors.files import InputBuffer, open_input, read_batches
from graphtide.connectors.growing import Extent
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, Op
from graphtide.tables import undirected
from graphtide.tables.column_choices import ColumnChoices

_REMEDY = (
    "If each row is an edge of its own, say so with --listed-once, or give it an op. If each pair "
    "is listed both ways, keep only the rows with src <= dst"
)
_WITHOUT_SUCH_EDGES = "If it will have no such edge, give --listed-once too"


class Listing:
    """What is known of the inputs so far. Its methods raise `InvalidInput` to refuse them."""

    def __init__(self, schema: Schema, is_declared: bool = False) -> None:
        self.is_judged = bool(schema.undirected_kinds) and not is_declared
        self.objection = ""  # to any bare edge, since one of the inputs is not known whole
        self._schema = schema
        self._balances: undirected.Balances = {}
        self._with_bare_edges = set[str]()  # names of inputs

    def add_file(self, path: Path, choices: ColumnChoices, extent: Extent) -> None:
        if not self.is_judged or extent.size_bytes == 0:
            return
        try:
            with open_input(path, choices, extent.size_bytes) as source:
                balances = self._balances_of(source)
        except InvalidInput as error:
            self.objection = self.objection or str(error)
            return
        self.add(balances)
        if balances and extent.doubt:
            self.objection = self.objection or unjudged(f"{path} may grow, since {extent.doubt}")

    def add_pipe(self, source: InputBuffer) -> None:
        """Its rows can still be read afterwards."""
        if not self.is_judged:
            return
        if whole := source.whole():
            self.add(self._balances_of(whole))

    def add(self, balances: undirected.Balances) -> None:
        """Of one input, which is judged by itself now, and with the others by `judge`."""
        self._refuse(balances)
        self._balances = undirected.total(self._balances, balances)

    def judge(self) -> None:
        self._refuse(self._balances)

    def objection_to(self, source: InputBuffer, unread: str, peeked: Batch) -> str:
        """Why its next batch must not be applied, given why some rows of the command are unread."""
        reason = self.objection or (unjudged(unread) if unread else "")
        if not (self.is_judged and reason and len(peeked.op)):
            return ""
        bare = source.bare(peeked, self._schema)
        kinds = bare.kind[bare.op == Op.ADD_EDGE]
        if np.isin(kinds, self._schema.undirected_kinds).any():
            return reason
        if source.is_streamed and not source.begins_with_edge_op:
            return f"{reason}. {_WITHOUT_SUCH_EDGES}"
        return reason * (source.name in self._with_bare_edges)

    def _balances_of(self, source: InputBuffer) -> undirected.Balances:
        balances: undirected.Balances = {}
        for batch in read_batches(source, self._schema):
            bare = source.bare(batch, self._schema)
            balances = undirected.total(balances, undirected.balances_of(bare, self._schema))
        if balances:
            self._with_bare_edges.add(source.name)
        return balances

    def _refuse(self, balances: undirected.Balances) -> None:
        if reason := undirected.doubt_about(balances, self._schema):
            raise InvalidInput(reason)
        for relation in undirected.mirrored(balances):
            raise InvalidInput(
                f"all {undirected.relation_name(relation, self._schema)} are listed both ways, but "
                f"the model's are undirected, so each would count twice. {_REMEDY}, or load them "
                "with `up --graph`"
            )


def unjudged(cause: str) -> str:
    """The objection to the bare edges of inputs that cannot be judged whole."""
    return (
        f"the model's edges are undirected, so a list that has them both ways would count twice. "
        f"Only the whole list shows that, but {cause}. {_REMEDY}"
    )
