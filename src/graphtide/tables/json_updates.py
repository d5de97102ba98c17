"""Updates as JSON objects: the lines of a file, or the elements of an HTTP request.

Ids go up to 2^63 - 1, and many languages round JSON numbers beyond 2^53. So a 64-bit integer is
always written as a decimal string, and is read from a string or from an exact integer.
"""

import re
from collections.abc import Sequence
from functools import partial
from itertools import chain
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools
from graphtide.protocol.columns import Ragged, advice_on_strings, as_coded, refuse_rows
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.id_columns import UntypedIds
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import NEEDS_KIND, NO_EDGE_TYPES
from graphtide.protocol.updates import MAX_ID, Op, Updates, are_edges
from graphtide.tables.column_choices import OF_A_RECORD, ColumnChoices, our_names
from graphtide.tables.column_refusals import refuse_types_of_edges

Decimal = Annotated[str, msgspec.Meta(pattern="^[0-9]{1,19}$")]
IdText = Annotated[
    str, msgspec.Meta(description="Up to 19 digits; or 1 to 255 bytes, where ids are text.")
]
JsonId = IdText | Annotated[int, msgspec.Meta(ge=0, le=MAX_ID)]
# Beside a bounded int, `tuple[str, str, str]` makes msgspec 0.23 crash the garbage collector.
Triple = Annotated[tuple[str, ...], msgspec.Meta(min_length=3, max_length=3)]
Kind = Annotated[int, msgspec.Meta(ge=0, le=255)] | str | Triple
OpName = Literal["add_edge", "remove_edge", "set_features", "remove_vertex", "clear_edges"]
# Anything is let in, so that a number is refused with the reason.
JsonTime = Annotated[Any, msgspec.Meta(extra_json_schema={"type": "string", "format": "date-time"})]

OPS: dict[object, int] = {key: op.value for op in Op for key in (op.value, op.name.lower())}
OPS[msgspec.UNSET] = Op.ADD_EDGE.value
EDGE_OPS = (Op.ADD_EDGE, Op.REMOVE_EDGE, Op.CLEAR_EDGES)
FEATURES_OF_AN_EDGE = (
    "without an op it adds an edge, which would not use its features: "
    "give the op set_features for a vertex, or name an edge's attributes"
)


class Update(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """One change to the graph. An edge needs `dst`, and `set_features` needs `features`.

    `op` is add_edge unless it is given.
    In a graph with types, `type` names a vertex's, and `kind` an edge's, as [src, name, dst].
    An edge needs `attributes` if the model takes its weight or its features.
    If the model has `keep`, `time` is in ISO 8601. By default an edge is added at the clock's time,
    and the oldest copy is removed. clear_edges removes every copy, and needs neither.
    """

    src: JsonId
    op: OpName | Literal[0, 1, 2, 3, 4] | msgspec.UnsetType = msgspec.UNSET
    dst: JsonId | None = None
    kind: Kind | None = None
    features: list[float] | None = None
    attributes: float | list[float] | None = None
    type: str | None = None
    time: JsonTime = None


def updates_from_objects(
    rows: Sequence[Update], schema: Schema, choices: ColumnChoices = OF_A_RECORD
) -> Updates:
    """Raises `InvalidInput` for a field that is missing, and leaves ranges to `check`."""
    op = np.frombuffer(bytes([OPS[row.op] for row in rows]), np.uint8)
    lacks_dst = np.frombuffer(bytes([row.dst is None for row in rows]), np.bool_)
    loses_features = bytes([row.op is msgspec.UNSET and bool(row.features) for row in rows])
    refuse_rows(np.frombuffer(loses_features, np.bool_), FEATURES_OF_AN_EDGE)
    refuse_rows(are_edges(op) & lacks_dst, "an edge needs a dst")
    if schema.needs_kinds:
        lacks_kind = np.array([row.kind is None for row in rows], np.bool_)
        refuse_rows(are_edges(op) & lacks_kind, NEEDS_KIND)
    is_plain = not [row for row in rows if row.type is not None or row.attributes is not None]
    if not is_plain:
        types = as_coded("type", [row.type for row in rows], len(rows))
        refuse_types_of_edges(types, op == Op.ADD_EDGE, schema, choices.syntax)
    times = [row.time for row in rows]
    return Updates(
        op,
        json_ids("src", [row.src for row in rows]),
        json_ids("dst", ["0" if row.dst is None else row.dst for row in rows]),
        [row.kind for row in rows] if schema.is_typed else _plain_kinds(rows),
        _ragged([row.features for row in rows]),
        None if is_plain else _ragged([as_list(row.attributes) for row in rows]),
        None if is_plain else [row.type for row in rows],
        None if times.count(None) == len(rows) else times,
    )


def own_fields(
    given: dict[str, Any],
    chosen: dict[str, list[str]],
    choices: ColumnChoices,
    also_unused: Sequence[str] = (),
) -> dict[str, Any]:
    """Those of an object that are used, under our names. Raises `InvalidInput` for any other."""
    names = list(given)
    own, unused = choices.divide(names, chosen)
    if not choices.ignores_the_rest:  # each object has its own op, and `Update` judges the rest
        spare = {"op", "dst", "kind", "features", "attributes", "type"} - choices.sources.keys()
        own += [x for x in unused if x in spare]
        unused = [x for x in unused if x not in spare]
    choices.refuse([*unused, *also_unused])
    kept = dict(zip(our_names(own), map(given.get, own), strict=True))
    if len(kept) < len(own):
        raise InvalidInput(f"it has two fields of one name, among {own}")
    for field, some in chosen.items():
        kept[field] = given[some[0]] if len(some) == 1 else [given[name] for name in some]
    if "id" in chosen and "dst" not in kept and "src" not in kept:
        kept = {"op": "set_features", "src": kept.pop("id")} | kept
    return kept


def as_list(attributes: float | list[float] | None) -> list[float] | None:
    """One attribute may be given by itself."""
    return [attributes] if isinstance(attributes, float) else attributes


def json_ids(name: str, ids: Sequence[JsonId]) -> UntypedIds:
    """A string is an integer, unless its type's ids are text."""
    return UntypedIds(ids, partial(_integers, name, ids))


def _integers(name: str, ids: Sequence[JsonId], needed: Bools) -> NDArray[np.uint64]:
    """Unsigned, which holds any 19 digits, so that `check` can name the row that is too large."""
    if not needed.all():
        ids = [each if is_due else 0 for each, is_due in zip(ids, needed.tolist(), strict=True)]
    texts = [each for each in ids if type(each) is str]
    digits = "".join(texts)
    is_sound = digits.isascii() and digits.isdigit() and all(texts) and max(map(len, texts)) < 20
    for row, each in enumerate(ids if texts and not is_sound else ()):
        if isinstance(each, str) and not re.fullmatch("[0-9]{1,19}", each):
            advice = advice_on_strings(name) if any(map(str.isalpha, each)) else ""
            raise InvalidRow(row, f"{name} must be an integer from 0, not {each[:40]!r}{advice}")
    return np.fromiter(map(int, ids), np.uint64, len(ids))


def _plain_kinds(rows: Sequence[Update]) -> NDArray[np.uint8]:
    kinds: list[Any] = [row.kind or 0 for row in rows]
    try:
        return np.frombuffer(bytes(kinds), np.uint8)
    except TypeError:
        row = [isinstance(kind, int) for kind in kinds].index(False)
        raise InvalidRow(row, NO_EDGE_TYPES) from None


def _ragged(rows: list[list[float] | None]) -> Ragged:
    filled = list(filter(None, rows))
    widths = np.zeros(len(rows), np.int64)
    widths[np.frombuffer(bytes(map(bool, rows)), np.bool_)] = list(map(len, filled))
    return Ragged(np.fromiter(chain.from_iterable(filled), np.float64, widths.sum()), widths)
