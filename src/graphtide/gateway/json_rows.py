"""Writing rows as JSON, which takes far longer than reading them did.

A worker that comes back answers hundreds of reads at once. Were all written in one turn of the
event loop, nobody else would be heard for seconds.
"""

import asyncio
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
import orjson
from numpy.typing import NDArray

from graphtide.client.read.bundle import ReadResult
from graphtide.gateway.messages import Rows
from graphtide.protocol.arrays import Float32s

FEW_VALUES = 1 << 13  # which take no longer than the rest of their request
VALUES_IN_A_TURN = 1 << 16  # a millisecond or two


@dataclass
class JsonRows:
    """One answer is written at a time, so that it can be sent and let go. Short ones go apart."""

    _short: asyncio.Lock = field(default_factory=asyncio.Lock)
    _long: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def encode(self, found: ReadResult, seen: str) -> bytes:
        embeddings = found.embeddings
        if embeddings.size <= FEW_VALUES:
            return _encode(found, as_numbers(embeddings), seen)
        count, pieces = max(1, VALUES_IN_A_TURN // embeddings.shape[1]), list[bytes | memoryview]()
        async with self._long if len(embeddings) > count else self._short:
            for first in range(0, len(embeddings), count):
                await asyncio.sleep(0)
                pieces += b",", memoryview(as_numbers(embeddings[first : first + count]))[1:-1]
            before, key, after = _encode(found, [], seen).partition(b'"embeddings":[')
            return b"".join([before, key, *pieces[1:], after])  # each copy would fault pages in


def _encode(found: ReadResult, embeddings: Any, seen: str) -> bytes:
    positions = list(map(str, found.positions.tolist()))
    about = found.model, seen, found.source_lag, as_texts(found.clocks)
    return msgspec.json.encode(Rows(positions, found.stale.tolist(), embeddings, *about))


def as_numbers(rows: Float32s) -> Any:
    """Encoded, to stand for their lists in a message.

    Each has all the digits of its float64. Fewer would give callers who parse doubles other values.
    """
    widened = np.ascontiguousarray(rows, np.float64)
    return msgspec.Raw(orjson.dumps(widened, option=orjson.OPT_SERIALIZE_NUMPY))


def as_texts(times: NDArray[np.datetime64]) -> list[str] | None:
    """None for those of a model without `keep`."""
    if not len(times) or np.isnat(times[0]):
        return None
    texts: list[str] = np.datetime_as_string(times, timezone="UTC").tolist()
    return texts
