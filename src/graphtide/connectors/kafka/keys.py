"""Where the text of Debezium's key is not the identity of a row. No I/O."""

import re
from functools import lru_cache
from itertools import product
from typing import Any

import msgspec
import xxhash

from graphtide.connectors.kafka.formats import parsed
from graphtide.connectors.rows import Row

_FRACTION = re.compile(rb'(?<="\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(\.\d{1,6}|)(?=Z")')
_MOST_DIGITS = 6  # of a second, in MySQL
_MOST_TIMES = 3  # in a key, since each multiplies its spellings
# What Debezium puts for a number, UUID, time, text or JSON that it lacks, also in base64.
_FILLER = re.compile(r"(1970-01-01)?[-0.:TZ]*|A+=*|\{\}")


class _Field(msgspec.Struct):
    field: str = ""
    name: str | None = None  # of its logical type, which gives its unit
    parameters: dict[str, Any] = {}


class _KeySchema(msgspec.Struct):
    fields: list[_Field] = []


_VALUES = msgspec.json.Decoder(list[Any])
_KEY_SCHEMA = msgspec.json.Decoder(_KeySchema | None)


def other_spellings(key: bytes) -> list[bytes]:
    """From MySQL, a TIMESTAMP has trailing zeros in the binlog, and none in a snapshot."""
    parts = _FRACTION.split(key, _MOST_TIMES)
    choices = (_fractions(part) if number % 2 else [part] for number, part in enumerate(parts))
    return [other for each in product(*choices) if (other := b"".join(each)) != key]


def has_fraction(key: bytes) -> bool:
    """Whether it has a time that is finer than a second."""
    return any(_FRACTION.findall(key))


def may_be_made_up(before: Row, key_columns: list[str]) -> bool:
    """Whether a delete's key may stand in for one that PostgreSQL did not log.

    It logs just the columns of the replica identity, and Debezium fills in the others.
    """
    logged = {name for name, value in before.items() if not _is_filler(value)}
    return bool(logged.difference(key_columns)) and not logged.issuperset(
        before.keys() & key_columns
    )


def has_filler(key: bytes) -> bool:
    """Whether Debezium may have made up a value of a tombstone's key. Raises `InvalidInput`."""
    return any(map(_is_filler, parsed(_VALUES, b"[%b]" % key)))


@lru_cache(maxsize=64)
def units_of(schema: bytes) -> int | None:
    """A hash of what a key's schema says about how values are written. Raises `InvalidInput`."""
    if not (found := parsed(_KEY_SCHEMA, schema)):
        return None
    units = {each.field: (each.name, each.parameters.get("scale")) for each in found.fields}
    return xxhash.xxh32_intdigest(msgspec.json.encode(units, order="sorted"))


def _fractions(fraction: bytes) -> list[bytes]:
    digits = fraction[1:].rstrip(b"0")
    widths = range(len(digits), _MOST_DIGITS + 1)
    return [b"." + digits.ljust(width, b"0") if width else b"" for width in widths]


def _is_filler(value: object) -> bool:
    return not value or (isinstance(value, str) and bool(_FILLER.fullmatch(value)))
