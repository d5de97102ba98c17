"""Which keys the registry has, by a leader that is known to have lost none.

A server drops damaged records as it starts, without a word, and may then answer reads and lead. So
no copy proves that a key is absent until its node has compared it with the others: see
`graphtide.log.nats.server.inspection`.
"""

import asyncio
from collections.abc import Callable
from contextlib import AbstractContextManager

import msgspec
import xxhash

from graphtide.log.connection import RETRY_PAUSE_S, Log, NoAnswer
from graphtide.log.nats.client.streams import REGISTRY
from graphtide.log.rpc import answering

DELETION_KEY = "deletion"

_MOST_LISTED_KEYS = 100_000


class Deletion(msgspec.Struct, array_like=True):
    """Names the keys that are about to go with a prefix: see `server.inventory`."""

    subjects: str  # a pattern
    revision: int
    keys: list[int]  # by `key_hash`

    @classmethod
    def encode(cls, pattern: str, revision: int, keys: list[str]) -> bytes:
        """The value of `DELETION_KEY`, given what `listed_keys` has returned."""
        if len(keys) >= _MOST_LISTED_KEYS:
            return b""
        hashes = [key_hash(f"{REGISTRY.name}.{key}") for key in keys]
        return msgspec.msgpack.encode(cls(f"{REGISTRY.name}.{pattern}", revision, hashes))

    @classmethod
    def decode(cls, body: bytes) -> "Deletion | None":
        try:
            return msgspec.msgpack.decode(body, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None


def key_hash(subject: str) -> int:
    return xxhash.xxh3_64_intdigest(subject.encode())


def vouching_for_keys(
    log: Log, node: str, has_all_keys: Callable[[], bool]
) -> AbstractContextManager[None]:
    """Answer for `node`, for as long as the block runs."""
    return answering(log, _subject(node), lambda: b"all" if has_all_keys() else b"")


async def listed_keys(log: Log, pattern: str, revision: int, timeout_s: float) -> list[str]:
    """Up to 100,000 that match, as of `revision` or later. Raises `NoAnswer`."""
    leader, last_revision, keys = await REGISTRY.keys(log, pattern, timeout_s)
    is_current = leader and last_revision >= revision
    if not (is_current and (await log.request(_subject(leader), b"", timeout_s)).body):
        await asyncio.sleep(RETRY_PAUSE_S)
        raise NoAnswer("the registry has no leader that is known to hold every key")
    return keys


def _subject(node: str) -> str:
    return f"log.keys.{node.encode().hex()}"
