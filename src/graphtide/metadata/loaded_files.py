"""How the files of edges that a cluster was loaded from begin, so that `ingest` knows them again.

A file is known by its first rows, and so under any name, format or compression. Each loader of a
load has one key.
"""

from collections.abc import Iterable
from itertools import count
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, pack, slices_at

MOST_ROWS = 1000


class Beginning(NamedTuple):
    """The first updates of a file."""

    rows: int
    digest: int

    @staticmethod
    def of(batch: Batch, schema: Schema, rows: int = MOST_ROWS) -> "Beginning":
        [first] = slices_at(batch, schema, [rows])
        return Beginning(len(first.op), xxhash.xxh3_64_intdigest(pack(first)))


async def record_loaded(registry: Registry, load: int, part: int, own: Iterable[Beginning]) -> None:
    await registry.put(_key(load, part), msgspec.msgpack.encode(sorted(own)))


async def read_loaded(registry: Registry) -> set[Beginning]:
    """Empty if there was no graph, or an earlier release loaded it."""
    load, found = (await read_description(registry)).load, set[Beginning]()
    for part in count():
        if load is None or not (entry := await registry.peek(_key(load, part))):
            break
        found |= msgspec.msgpack.decode(entry.value, type=set[Beginning])
    return found


def _key(load: int, part: int) -> str:
    return f"loaded.{load}.{part}"
