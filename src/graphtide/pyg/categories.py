"""What chooses the rows of a model's tables: see `graphtide.model.categories`.

Every integer is a category, unless the caller says that it is a vertex's identity. The example
cannot show that: each of its vertices may happen to have a category of its own.
"""

from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from graphtide.model.categories import pair_digests
from graphtide.model.program import Categories, CategoryTable
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.conventions import TableLookup
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.example import Owner
from graphtide.pyg.layout import FeatureLayout, Identity
from graphtide.pyg.tracing.integers import Choice

_MOST_UNUSED_ROWS = 1 << 16  # in a larger table, only the example's categories are listed
_LARGEST_TABLE = 1 << 24  # numbers, of one that the file has
_NO_CATEGORY = np.empty((0, 2))

Choices = Mapping[tuple[int, str], Choice | None]  # by the type's number and the table's name
_Source = str | int  # the name of a tensor of the example, or a column of x


class _Field(NamedTuple):
    """Consecutive columns of a type's features, which are one row of a table."""

    type: int
    start: int
    sources: tuple[_Source, ...]  # none if the table is used whole
    integers: Int64s  # [vertices, integers]
    rows: Float64s  # [vertices, width]
    table: Float64s | None = None  # in which the one integer is the number of the row
    padding: Int64s = np.empty(0, np.int64)  # the numbers of the table's rows of zeros


def of_model(layout: FeatureLayout, choices: Choices) -> Iterator[Categories]:
    """But for those in a stored x. Raises `InvalidInput` for an identity that chooses no row."""
    _require_known_identities(layout, choices)
    for field in _fields(layout, choices):
        place = field.type, field.start, field.start + field.rows.shape[1]
        if _categories_of(field, layout):
            yield Categories(*place, _digests(field), lists_padding=True)
        else:
            yield Categories(*place, _NO_CATEGORY, is_identity=True)


def stored_lookups(
    layout: FeatureLayout, choices: Choices, type: Owner
) -> tuple[list[TableLookup], list[CategoryTable] | None]:
    """Which columns a type's stored x chooses, and their tables, if it is known for all of them."""
    number, tables = list(layout.example.counts).index(type), layout.choices.tables.get(type, {})
    lookups: list[TableLookup] = []
    found: list[CategoryTable] = []
    start = chosen_width = 0
    for name, width in layout.widths(type).items() if type in layout.choices.with_x else ():
        own, choice = layout.choices.lookups.get((type, name), ()), choices.get((number, name))
        lookups += (x._replace(start=start + x.start, stop=start + x.stop) for x in own)
        if choice and "x" in choice.names:
            chosen_width += width
            table = _indexed_table(choice, tables[name])
            found += (
                CategoryTable(number, start + x.start, x.by[0], x.first, _as_stored(table))
                for x in own
                if table is not None and table.size <= _LARGEST_TABLE and x.first is not None
            )
        start += width
    has_all = len(found) == len(lookups) and sum(x.stop - x.start for x in found) == chosen_width
    return lookups, found if has_all else None


def tables_of(layout: FeatureLayout, choices: Choices) -> Iterator[CategoryTable]:
    """Of the types that take writes of x alone."""
    for type in layout.example.counts:
        yield from stored_lookups(layout, choices, type)[1] or ()


def _as_stored(table: Float64s) -> Float64s:
    return table.astype(np.float32).astype(np.float64)


def describe(layout: FeatureLayout, choices: Choices) -> list[str]:
    """A line for each type that has categories."""
    found: dict[Owner, dict[_Source, None]] = {}
    for field in _fields(layout, choices):
        if sources := _categories_of(field, layout):
            type = list(layout.example.counts)[field.type]
            found.setdefault(type, {}).update(dict.fromkeys(sources))
    return [
        f"categories{f' of {type!r}' if type else ''}: {', '.join(map(_named, sources))}; "
        "if one is a vertex's identity, pass "
        f"identity={ ({type: [*sources]} if type else [*sources])!r}"
        for type, sources in found.items()
    ]


def _fields(layout: FeatureLayout, choices: Choices) -> Iterator[_Field]:
    for number, type in enumerate(layout.example.counts):
        start, tables = 0, layout.choices.tables.get(type, {})
        for name, width in layout.widths(type).items():
            lookups = layout.choices.lookups.get((type, name), ())
            is_stored = lookups and type in layout.choices.with_x
            if name in tables and (type, name) not in layout.choices.made_of_x and not is_stored:
                rows, choice = tables[name], choices.get((number, name))
                whole = _Field(number, start, (), np.empty((len(rows), 0), np.int64), rows)
                yield from _chosen(whole, choice, lookups) if choice else [whole]
            start += width


def _chosen(whole: _Field, choice: Choice, lookups: Collection[TableLookup]) -> Iterator[_Field]:
    """Each integer chooses columns of its own, or else all choose the row together, as a bag."""

    def sources(start: int, stop: int) -> tuple[_Source, ...]:
        columns = {
            x for each in lookups if each.start < stop and start < each.stop for x in each.by
        }
        return tuple(sorted(columns)) or choice.names

    zeros = [np.flatnonzero(~each.any(axis=1))[:_MOST_UNUSED_ROWS] for each in choice.tables]
    whole = whole._replace(padding=np.concatenate([whole.padding, *zeros]))
    if (table := _indexed_table(choice, whole.rows)) is None:
        yield whole._replace(sources=sources(0, whole.rows.shape[1]), integers=choice.ids)
        return
    for number in range(choice.ids.shape[1]):
        start, stop = number * table.shape[1], (number + 1) * table.shape[1]
        integers, rows = choice.ids[:, [number]], whole.rows[:, start:stop]
        first, by = whole.start + start, sources(start, stop)
        yield whole._replace(start=first, sources=by, integers=integers, rows=rows, table=table)


def _indexed_table(choice: Choice, rows: Float64s) -> Float64s | None:
    """The one in which the integers are the numbers of those rows, if any."""
    ids = choice.ids
    for table in choice.tables:
        fits = ((ids >= 0) & (ids < len(table))).all()
        fits &= ids.shape[1] * table.shape[1] == rows.shape[1]
        if fits and np.array_equal(table[ids].reshape(rows.shape), rows):
            return table
    return None


def _digests(field: _Field) -> Float64s:
    """Padding is always listed, since zeros are otherwise taken for a row that was never set."""
    if (table := field.table) is None:
        padded = np.repeat(field.padding[:, np.newaxis], field.integers.shape[1], axis=1)
        integers = np.vstack([field.integers, padded])
        rows = np.vstack([field.rows, np.zeros((len(padded), field.rows.shape[1]))])
        _, some = np.unique(np.hstack([integers, rows]), axis=0, return_index=True)
        return pair_digests(integers[some], rows[some])
    listed = np.arange(len(table))
    if len(table) > _MOST_UNUSED_ROWS:
        listed = np.union1d(field.integers, np.intersect1d(listed, field.padding))
    return pair_digests(listed[:, np.newaxis], table[listed])


def _categories_of(field: _Field, layout: FeatureLayout) -> list[_Source]:
    """Those of its sources that are not declared to be identities."""
    declared = _declared(layout.choices.identity, list(layout.example.counts)[field.type])
    return [each for each in field.sources if not _names_for(each) & declared]


def _declared(identity: Identity, type: Owner) -> set[_Source]:
    given = identity.get(type, ()) if isinstance(identity, Mapping) else identity
    return {given} if isinstance(given, str | int) else set(given)


def _names_for(source: _Source) -> set[_Source]:
    return {source} if isinstance(source, str) else {source, "x"}


def _named(source: _Source) -> str:
    return source if isinstance(source, str) else f"column {source} of x"


def _require_known_identities(layout: FeatureLayout, choices: Choices) -> None:
    identity, types = layout.choices.identity, list(layout.example.counts)
    fields = list(_fields(layout, choices))
    for type in identity if isinstance(identity, Mapping) else [None]:
        sources = {x for each in fields if type in (None, types[each.type]) for x in each.sources}
        if unknown := _declared(identity, type).difference(*map(_names_for, sources)):
            raise InvalidInput(
                f"identity names {min(unknown, key=str)!r}{f' of {type!r}' if type else ''}, and "
                "the integers that choose a table's row are "
                f"{sorted(sources, key=str) or 'none'}. An x that is stored needs no identity"
            )
