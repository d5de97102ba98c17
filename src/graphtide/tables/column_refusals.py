"""The refusal of columns that are neither used nor ignored, with the words that would ignore them.

Any such column could say that its row was deleted, or when its edge was made. Only the user knows.
"""

import json
import shlex
from collections.abc import Callable, Sequence
from typing import Literal
from urllib.parse import urlencode

import numpy as np

from graphtide.protocol.arrays import Bools
from graphtide.protocol.columns import Coded, refuse_rows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import vertex_type_number

THE_REST = "*"  # among the ignored columns: all that are not used

Syntax = Literal["command", "toml", "mapping", "python", "query", "record"]
"""In which the user says what columns mean. For a "record", nothing can be said."""

_MOST_NAMED, _LONGEST_NAME = 200, 200
_MOST_SHOWN = 12
_IGNORING: dict[Syntax, Callable[[Sequence[str]], str]] = {
    "command": lambda names: " ".join(f"--ignore {shlex.quote(each)}" for each in names),
    "toml": lambda names: f"ignore = {json.dumps(list(names), ensure_ascii=False)}",
    "mapping": lambda names: _IGNORING["toml"](names),
    "python": lambda names: f"ignore={list(names)!r}",
    "query": lambda names: "?" + urlencode([("ignore", each) for each in names], safe=THE_REST),
}
_PLACES = {"toml": " its table in columns.toml", "mapping": " the mapping's entry"}
# What PyG and others call a column of edges, and what we do. This only chooses the advice.
_OUR_NAMES = {
    **dict.fromkeys(("edge_weight", "edge_attr", "weight", "features"), "attributes"),
    "edge_type": "kind",
    "edge_time": "time",
}


def listed(names: Sequence[str]) -> str:
    shown = " ".join(repr(each[:_LONGEST_NAME]) for each in names[:_MOST_SHOWN])
    return shown + f" and {len(names) - _MOST_SHOWN:,} more" * (len(names) > _MOST_SHOWN)


def refuse_unused(
    names: Sequence[str], syntax: Syntax, ignored: Sequence[str], shared: Sequence[str]
) -> None:
    """Raise `InvalidInput` if there are any. The list to paste has those `ignored` already too.

    A name is ignored in all inputs, so it is not offered if it is `shared` with one that uses it.
    """
    if not (names := list(dict.fromkeys(names))):
        return
    reason = f"the column{'s' * (len(names) > 1)} {listed(names)} would not be used"
    for name in [each for each in names if each.strip().lower() in _OUR_NAMES][:1]:
        ours = _OUR_NAMES[name.strip().lower()]
        reason += f", and {name} looks meant for the model: if it takes that, name it {ours}"
    remedy = how_to_ignore([*ignored, *names], syntax)
    if shared:
        remedy = (
            f"give {_IGNORING[syntax]([THE_REST])} for all that are not used. To ignore "
            f"{listed(shared)} by name would take it from the other inputs too"
        )
    choosing = {"command": "choose it with --column", "toml": "choose it in columns.toml"}
    raise InvalidInput(
        f"{reason}. If one is a field such as op, dst or time, "
        f"{choosing.get(syntax, 'rename it')}. If none marks a row as deleted or otherwise changes "
        f"what it means, {remedy}"
    )


def refuse_types_of_edges(types: Coded, adds_edge: Bools, schema: Schema, syntax: Syntax) -> None:
    """An edge has no use for `type`. So it may only be empty, or a type of the model's vertices."""

    def is_foreign(name: object) -> bool:
        try:
            vertex_type_number(name, schema)
        except InvalidInput:
            return name not in (None, "")
        return False

    refuse_rows(
        adds_edge & np.array(list(map(is_foreign, types.names)), bool)[types.places],
        "an edge's type would not be used. If it is the op or the kind, name it so. If it changes "
        f"nothing of what the row means, {how_to_ignore(['type'], syntax, or_the_rest=False)}",
    )


def how_to_ignore(names: Sequence[str], syntax: Syntax, or_the_rest: bool = True) -> str:
    """No punctuation touches the words to paste."""
    if syntax == "record":
        return "drop it"
    words, place = _IGNORING[syntax], _PLACES.get(syntax, "")
    rest = f"{words([THE_REST])} for all that are not used"
    if len(names) > _MOST_NAMED or max(map(len, names)) > _LONGEST_NAME:
        return f"give{place} {rest}"
    return f"give{place} {words(names)}" + f" (or {rest})" * or_the_rest
