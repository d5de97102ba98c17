"""Which edges count: as a user says it, and as a model's file and a schema record it."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

import numpy as np

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import MAX_LATEST, MAX_WITHIN_MS, KeepRule, Schema
from graphtide.protocol.type_names import edge_type_number, triple

_MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class Keep:
    """Which edges count. Either limit may be left out.

    An edge is gone for good once it is as old as `within`. Of the others, each vertex aggregates
    only the `latest` arcs into it, for each type of edge.
    """

    within: timedelta | np.timedelta64 | None = None
    latest: int | None = None

    def __post_init__(self) -> None:
        self.rule()

    def rule(self) -> KeepRule:
        """As the engine takes it."""
        return KeepRule(_within_ms(self.within), _latest(self.latest))


Keeps = Keep | Mapping[Any, Keep]


def rules_of(keep: Keeps | None, schema: Schema) -> tuple[KeepRule, ...]:
    """What `Schema.keep` is to be. A type that a dict leaves out keeps all its edges."""
    if keep is None:
        return ()
    if isinstance(keep, Mapping):
        named = _rules_by_kind(keep, schema)
        rules = tuple(named.get(kind, KeepRule()) for kind in range(len(schema.edge_types)))
    else:
        rules = (_rule(keep),) * (len(schema.edge_types) if schema.is_typed else 1)
    if all(rule == KeepRule() for rule in rules):
        raise InvalidInput("keep limits no edges: give `within` or `latest`, or leave out `keep`")
    return rules


def keep_text(schema: Schema) -> str:
    """Its rules as a user would give them."""
    if len(set(schema.keep)) == 1:
        return _rule_text(schema.keep[0])
    pairs = zip(schema.edge_types, schema.keep, strict=True)
    return "{" + ", ".join(f"{triple(edges)!r}: {_rule_text(rule)}" for edges, rule in pairs) + "}"


def _rule_text(rule: KeepRule) -> str:
    limits = {"within": rule.within_ms * _MILLISECOND, "latest": rule.latest}
    return f"Keep({', '.join(f'{name}={limit!r}' for name, limit in limits.items() if limit)})"


def _rules_by_kind(keep: Mapping[Any, Keep], schema: Schema) -> dict[int, KeepRule]:
    if not schema.is_typed:
        raise InvalidInput("this graph has no types of edge: give one graphtide.Keep, not a dict")
    rules = {}
    for name, each in keep.items():
        try:
            kind = edge_type_number(name, schema)
        except InvalidInput:
            types = ", ".join(repr(triple(edges)) for edges in schema.edge_types)
            raise InvalidInput(
                f"keep has the key {name!r}, which does not name exactly one of the edge types "
                f"{types}. A type that is another reversed shares that one's Keep"
            ) from None
        if kind in rules:
            raise InvalidInput(f"keep names {triple(schema.edge_types[kind])!r} twice")
        rules[kind] = _rule(each)
    return rules


def _rule(keep: object) -> KeepRule:
    if not isinstance(keep, Keep):
        raise InvalidInput(
            f"keep is a graphtide.Keep, or a dict of them by edge type, not {type(keep).__name__}"
        )
    return keep.rule()


def _within_ms(given: object) -> int:
    """Rounded up, which changes nothing, since ages are whole milliseconds."""
    if given is None:
        return 0
    within = given
    if isinstance(given, np.timedelta64):
        is_fine = np.datetime_data(given.dtype)[0] == "ns"
        within = (given.astype("m8[us]") if is_fine else given).item()  # months give an integer
    if not isinstance(within, timedelta):
        raise InvalidInput(f"within must be a timedelta, such as timedelta(days=30), not {given!r}")
    if not timedelta(0) < within <= MAX_WITHIN_MS * _MILLISECOND:
        raise InvalidInput(f"within must be positive, and at most 10,000 years, not {given!r}")
    return int(-(-within // _MILLISECOND))


def _latest(given: object) -> int:
    if given is None:
        return 0
    if isinstance(given, int | np.integer) and given is not True and 0 < given <= MAX_LATEST:
        return int(given)
    raise InvalidInput(f"latest must be an integer from 1 to {MAX_LATEST:,}, not {given!r}")
