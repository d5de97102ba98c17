"""The options `text_ids` and `ids`: which types have ids that are text, and the example's own."""

from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.id_columns import Ids, count_ids, holds_text
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import (
    NamedIds,
    from_rows,
    own_ids,
    places_of,
    starts_of,
    word_counts,
)
from graphtide.protocol.updates import Batch, are_edges, check_ids, ends_of, with_ends

TextTypes = bool | str | Collection[str]
GivenIds = Ids | Mapping[str, Ids]


def text_types(given: TextTypes, types: list[Any]) -> list[Any]:
    """Those of an example's `types`, where a plain graph has None. Raises `InvalidInput`."""
    if isinstance(given, bool | np.bool_ | None):
        return types if given else []
    if not isinstance(given, Collection):
        raise InvalidInput(f"text_ids is True, or a list of types of vertex, not {given!r}")
    names = [given] if isinstance(given, str) else list(given)
    _require_types("text_ids", names, types)
    return [each for each in types if each in names]


class VertexIds:
    """The ids of an example's rows. A type that has none keeps its rows' numbers."""

    def __init__(self, given: GivenIds | None) -> None:
        given = {} if given is None else given
        self._by_type: dict[Any, Ids] = dict(given) if isinstance(given, Mapping) else {None: given}
        self._is_dict = isinstance(given, Mapping)

    def with_text_ids(self, chosen: TextTypes | None) -> TextTypes:
        """The option `text_ids`. Unless it names any type, the ids show it."""
        found = [type for type, ids in self._by_type.items() if holds_text("ids", ids)]
        return chosen or (found if self._is_dict else bool(found))

    def naming(self, counts: list[int], schema: Schema) -> Callable[[Batch], Batch]:
        """What gives these ids to batches that have rows' numbers. Raises `InvalidInput`."""
        if not (self._by_type or schema.text_types):
            return lambda batch: batch
        if not self._is_dict and len(schema.type_names) > 1:
            raise InvalidInput("the example has types of vertex: give ids as a dict, by type")
        _require_types("ids", list(self._by_type) * self._is_dict, schema.type_names)
        own = (self._of_type(number, count, schema) for number, count in enumerate(counts))
        ids, words = map(np.concatenate, zip(*own, strict=True))
        sizes, firsts = word_counts(ids, schema), starts_of(np.array(counts))
        starts = starts_of(sizes)

        def named(batch: Batch) -> Batch:
            rows = ends_of(batch).ids
            is_end = np.column_stack([np.ones(len(batch.op), bool), are_edges(batch.op)]).ravel()
            places = firsts[rows[is_end] >> TYPE_SHIFT] + (rows[is_end] & MAX_TYPED_ID)
            rows[is_end] = ids[places]
            return with_ends(batch, NamedIds(rows, words[places_of(starts[places], sizes[places])]))

        return named

    def _of_type(self, number: int, count: int, schema: Schema) -> NamedIds:
        type = schema.type_names[number]
        name = "ids" if type is None else f"ids[{type!r}]"
        if (given := self._by_type.get(type if self._is_dict else None)) is None:
            if number in schema.text_types:
                raise InvalidInput(f"{name} must be given, as text, for each row of the example")
            given = np.arange(count)
        if (found := count_ids(name, given)) != count:
            raise InvalidInput(f"{name} has {found:,} ids, but the example has {count:,} vertices")
        try:
            rows = check_ids(given, schema, number)
        except InvalidInput as error:
            raise InvalidInput(f"{name}: {error}") from error
        if (repeat := _first_repeat(rows)) is not None:
            [own] = own_ids(from_rows(rows[repeat : repeat + 1], schema), schema).tolist()
            raise InvalidInput(f"{name}: row {repeat}: an earlier row has the id {own!r} too")
        return from_rows(rows, schema)


def _first_repeat(rows: Int64s) -> int | None:
    items = rows if rows.ndim == 1 else rows.view(f"V{rows.shape[1] * 8}")[:, 0]
    is_repeat = np.ones(len(rows), bool)
    is_repeat[np.unique(items, return_index=True)[1]] = False
    return int(is_repeat.argmax()) if is_repeat.any() else None


def _require_types(option: str, names: list[Any], types: list[Any]) -> None:
    for name in names:
        if name not in types or name is None:
            known = "no types" if types == [None] else f"the types {', '.join(map(repr, types))}"
            raise InvalidInput(f"{option} names the type {name!r}, but the example has {known}")
