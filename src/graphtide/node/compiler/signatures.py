"""The list of kernels and their arguments' types, by which they are compiled before any call.

`make signatures` records it from real calls. It is only a hint: Numba compiles whatever it lacks
at the first call, and a kernel that was compiled for the wrong types is never called.
"""

import pkgutil
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
import numba
import numpy as np
import xxhash
from numba import types

from graphtide.kernels.lanes import LanesType
from graphtide.model.weights import Model

FILE = Path(__file__).with_suffix(".json")
WORKER = "worker"  # the trait of a cluster's worker, which needs more than `export` and `serve` do

Traits = frozenset[str]

_OTHER_TYPES = {
    str(each): each for each in (types.range_state64_type, *map(LanesType, types.number_domain))
}
_ARRAY = re.compile(r"(?P<item>.+)\[(?P<axes>\d)(?P<layout>\w)(?P<readonly> readonly)?\]")


def traits_of(model: Model, *others: str) -> Traits:
    """All that decides which kernels a model needs."""
    aggregations = (layer.aggregation for layer in model.layers)
    rows = {"functions" if each.functions else each.row_type.name for each in aggregations}
    has_latest = any(rule.latest for rule in model.schema.keep)
    keep = {"times": model.schema.has_times, "latest": has_latest, "no latest": not has_latest}
    rows |= {"split" if each.split else "kept sums" for each in model.patchings if each}
    return frozenset((*rows, *filter(keep.get, keep), *others))


class Signature(msgspec.Struct, frozen=True, order=True, omit_defaults=True):
    function: str  # as `pkgutil.resolve_name` takes it
    arguments: tuple[str, ...]
    result: str = ""  # only if it is declared
    is_c_function: bool = False
    needs: tuple[str, ...] = ()  # the traits that all its callers had


class Signatures(msgspec.Struct):
    """A type is a word, such as `int64`, `float32[2C]`, or `View-1f3a*` for a pointer."""

    kernels: list[Signature] = []
    tuples: dict[str, list[str]] = {}  # the class, and then the type of each field
    records: dict[str, dict[str, Any]] = {}  # as `np.dtype` takes them

    @classmethod
    def read(cls) -> "Signatures":
        return msgspec.json.decode(FILE.read_bytes(), type=cls)

    def needed_by(self, users: Iterable[Traits]) -> set[Signature]:
        return {each for traits in users for each in self.kernels if traits.issuperset(each.needs)}

    def type_of(self, word: str) -> Any:
        """Raises if a class has gone, or has another number of fields."""
        if word.endswith("*"):
            return types.CPointer(self.type_of(word[:-1]))
        if array := _ARRAY.fullmatch(word):
            item, axes, layout, readonly = array.groups()
            return types.Array(self.type_of(item), int(axes), layout, readonly=bool(readonly))
        if word in self.records:
            return numba.from_dtype(np.dtype(self.records[word]))  # type: ignore[call-overload]
        if word in self.tuples:
            name, *words = self.tuples[word]
            kind, fields = pkgutil.resolve_name(name), list(map(self.type_of, words))
            return types.BaseTuple.from_types(
                fields if kind is tuple else [*kind._make(fields)], kind
            )
        return _OTHER_TYPES.get(word) or getattr(types, word)

    def word_for(self, kind: Any) -> str:
        """The inverse of `type_of`. It adds to `tuples` and `records`."""
        if isinstance(kind, types.CPointer):
            return f"{self.word_for(kind.dtype)}*"
        if isinstance(kind, types.Array):
            readonly = "" if kind.mutable else " readonly"
            return f"{self.word_for(kind.dtype)}[{kind.ndim}{kind.layout}{readonly}]"
        if isinstance(kind, types.Record):
            return _define(self.records, "record", _fields_of(kind.dtype))
        if isinstance(kind, types.BaseTuple):
            own = getattr(kind, "instance_class", tuple)
            return _define(self.tuples, own.__name__, [name_of(own), *map(self.word_for, kind)])
        return str(kind)


def name_of(value: Any) -> str:
    return f"{value.__module__}:{value.__qualname__}"


def _define(table: dict[str, Any], name: str, definition: object) -> str:
    word = f"{name}-{xxhash.xxh32_hexdigest(msgspec.json.encode(definition))[:4]}"
    table[word] = definition
    return word


def _fields_of(record: Any) -> dict[str, Any]:
    kinds, offsets = zip(*(record.fields[name] for name in record.names), strict=True)
    return {
        "names": record.names,
        "formats": [f"{kind.shape or ''}{kind.base.str}" for kind in kinds],
        "offsets": offsets,
        "itemsize": record.itemsize,
        "aligned": record.isalignedstruct,
    }
