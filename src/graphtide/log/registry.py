"""A small replicated key-value store, in which `graphtide.metadata` describes the cluster.

Keys are words joined by dots, and values are at most 8 MB. Revisions rise across all keys. `get`,
`put` and `compare_and_set` are linearizable. They and `entries` wait for as long as the log has no
majority: bound them with `asyncio.timeout`. Only a verified leader can show that a key is absent.
`peek` and `watch` need one server only, and may lag.

A thousand watchers of a thousand keys must cost the log next to nothing. So a watcher reads only
what has changed, and the more keys or watchers there are, the less often it looks. A deletion
leaves no record to read, so the prefixes that were last deleted are listed under a key of their
own.
"""

import asyncio
import functools
import logging
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar

import msgspec

from graphtide.log.binding import Binding
from graphtide.log.connection import RETRY_PAUSE_S, Log, Message, NoAnswer
from graphtide.log.nats.client.key_listing import DELETION_KEY, Deletion, listed_keys
from graphtide.log.nats.client.streams import (
    BARRIER_KEY,
    EXPECTED_HEADER,
    PATIENCE_S,
    REGISTRY,
    Conflict,
    Record,
    as_record,
)
from graphtide.system.events import happens_within

MOST_WATCHERS = 800  # so that a lost announcement delays a handover by less than its 5 s

_ID_HEADER = "Nats-Msg-Id"
_DELETED_KEY = "deleted"
_DELETED_PREFIXES_LISTED = 512
_LEAST_POLL_S = 0.5  # announcements can be lost
_POLL_S_PER_WATCHER = 0.005
_WATCHES_PER_CLIENT = 3
_REST_S_PER_KEY = 0.001  # after a change, so that a burst of them is taken in a few steps
_REREAD_S_PER_KEY_AND_WATCHER = 0.0005  # a damaged copy can hide a change
_FIRST_PAUSE_S, _LAST_PAUSE_S, _PAUSE_PER_WAIT = 0.1, 1.0, 0.04
_FIRST_PAGE_KEYS = 32
_PAGE_KEYS = 500
_PATIENCE_S_PER_KEY = 0.01
_MOST_PATIENCE_S = 5.0  # a value may be 8 MB

T = TypeVar("T")

logger = logging.getLogger(__name__)


class Entry(NamedTuple):
    """The value of a key, and the revision that set it."""

    value: bytes
    revision: int


class Registry:
    """The key-value operations. It holds no data, so make as many as you like."""

    def __init__(self, log: Log) -> None:
        self.log = log
        self.watchers = 0  # of the same keys, if known. At least one for each key is assumed.

    async def get(self, key: str) -> Entry | None:
        """The key's entry, or None if it was never set."""
        record = await self._current(key)
        return _entry(record) if record else None

    async def entries(self, prefix: str, known: dict[str, Entry] | None = None) -> dict[str, Entry]:
        """All keys that begin with `prefix`, which ends with a dot, as the leader has them now.

        With what an earlier call returned, it reads only the changes, and misses deletions.
        """
        listed = await self._listed(_pattern(prefix), await self._barrier())
        newest = await self.last_revision(prefix)
        found = dict(known or {})
        while (revision := _revision(found.values())) < newest:
            if not (changes := await self._changes(prefix, revision)):
                await asyncio.sleep(RETRY_PAUSE_S / 10)
                newest = min(newest, await self.last_revision(prefix))  # it may have been deleted
            found |= changes
        for key in listed:  # a damaged copy may have been scanned
            if key not in found and (entry := await self.get(key)):
                found[key] = entry
        return found

    async def last_revision(self, key: str) -> int:
        """The leader's highest for a key, or for all under a prefix that ends with a dot. Or 0."""
        return await _insist(lambda _: REGISTRY.last_sequence(self.log, _pattern(key)))

    async def keys(self) -> tuple[list[str], int]:
        """The names of the keys, and a revision from just before they were listed."""
        revision = await self._barrier()
        return await self._listed(">", revision), revision

    async def delete(self, keys: list[str], revision: int) -> None:
        """Delete those of the keys that have not been set since `revision`.

        One that ends with a dot stands for all that begin so. Watchers drop only such prefixes,
        so one that is watched must never be used again.
        """

        def with_these(listed: list[str]) -> list[str]:
            new = [key for key in keys if key.endswith(".") and key not in listed]
            return [*listed, *new][-_DELETED_PREFIXES_LISTED:]

        await change_record(self, _DELETED_KEY, _as_prefixes, with_these)
        for key in keys:
            if (pattern := _pattern(key)) != key:
                doomed = await self._listed(pattern, revision)
                await self.put(DELETION_KEY, Deletion.encode(pattern, revision, doomed))
            await _insist(functools.partial(self._delete, key, revision))
            await self._barrier()  # so that log nodes can tell who has seen it: see `inspection`

    async def _delete(self, key: str, revision: int, _timeout_s: float) -> None:
        await REGISTRY.delete(self.log, _pattern(key), revision)

    async def peek(self, key: str) -> Entry | None:
        """An entry that the key has or once had, or None."""
        return _entries(await self._read([key])).get(key)

    async def peek_all(self, keys: Iterable[str]) -> dict[str, Entry]:
        """Like `peek`, for some hundreds of keys at most."""
        return _entries(await self._read(list(keys)))

    async def constant(self, key: str) -> bytes:
        """The value of a key that is only ever given one. Waits until it has been."""
        pauses_s = growing_pauses_s()
        while (entry := await self.peek(key)) is None:  # noqa: ASYNC110
            await asyncio.sleep(next(pauses_s))
        return entry.value

    async def put(self, key: str, value: bytes) -> int:
        """Set a key, and return the new revision."""
        headers = {_ID_HEADER: secrets.token_hex(12)}
        try:  # so that a new key is not taken to have replaced a lost one: see `inventory`
            return await self._write(key, value, headers | {EXPECTED_HEADER: "0"})
        except Conflict:
            return await self._write(key, value, headers)

    async def compare_and_set(self, key: str, value: bytes, revision: int) -> int | None:
        """Set a key if it is at `revision` (0: never set). Returns the new revision, or None.

        None means that the key has moved on to another value, perhaps by way of this one.
        """
        headers = {_ID_HEADER: secrets.token_hex(12), EXPECTED_HEADER: str(revision)}
        while True:
            if not revision:  # the leader judges by its own copy, so wait until that is verified
                await self._listed(key)
            try:
                return await self._write(key, value, headers)
            except Conflict:  # perhaps only with a write in flight, or with an attempt of our own
                record = await self._current(key)
            if record and record.message.header(_ID_HEADER) == headers[_ID_HEADER]:
                return record.sequence
            if (record.sequence if record else 0) != revision:
                return None

    async def watch(self, prefix: str) -> AsyncIterator[dict[str, Entry]]:
        """All keys that begin with `prefix`: at once, and after changes. Never goes back."""
        now = asyncio.get_running_loop().time
        known, read_s = await self._changes(prefix, 0), now()
        revision = 0
        while True:
            yield dict(known)
            revision = max(revision, _revision(known.values()))
            deleted = tuple(_as_prefixes(await self.peek(_DELETED_KEY)))
            known = {key: entry for key, entry in known.items() if not key.startswith(deleted)}
            await asyncio.sleep(len(known) * _REST_S_PER_KEY)
            since_s, changes = now(), dict[str, Entry]()
            announcements = _Announcements()
            subject = f"stored.{REGISTRY.name}.{prefix}>"
            with self.log.subscription(subject, announcements.note, is_hint=True):
                while not changes:
                    crowd = min(_WATCHES_PER_CLIENT * self.log.writers, MOST_WATCHERS)
                    after, watchers = revision, max(len(known), self.watchers, crowd)
                    if now() - read_s > len(known) * watchers * _REREAD_S_PER_KEY_AND_WATCHER:
                        after, read_s = 0, now()
                    changes = _newer(await self._changes(prefix, after), known)
                    if not changes:
                        poll_s = _poll_s(len(known), watchers, now() - since_s)
                        await announcements.wait(revision, poll_s)
            known |= changes

    async def _changes(self, prefix: str, revision: int) -> dict[str, Entry]:
        """The keys that were set after `revision`, as far as the copies that answer know."""
        found, pending = dict[str, Entry](), _FIRST_PAGE_KEYS
        while pending:
            start, count = max(revision, _revision(found.values())) + 1, min(pending, _PAGE_KEYS)
            scan = functools.partial(REGISTRY.scan_keys, self.log, f"{prefix}>", start, count)
            # With many keys there are many readers, who must not drown the log in repeats.
            records, pending = await _insist(scan, count * _PATIENCE_S_PER_KEY if found else 0.0)
            found |= _entries(_by_key(records))
        return found

    async def _current(self, key: str) -> Record | None:
        """The copy that is read may have lost the key."""
        barrier = await self._barrier()
        while not (record := (await self._read([key], barrier)).get(key)):
            if key == BARRIER_KEY or key not in await self._listed(key, barrier):
                return None
        return record

    async def _listed(self, pattern: str, barrier: int = 0) -> list[str]:
        return await _insist(functools.partial(listed_keys, self.log, pattern, barrier))

    async def _barrier(self) -> int:
        """A revision above those of all writes that have ended."""
        return await self._write(BARRIER_KEY, b"", {})

    async def _write(self, key: str, value: bytes, headers: dict[str, str]) -> int:
        """JetStream recognises a repeat by its `Nats-Msg-Id`, and returns the first revision."""
        timeout_s = PATIENCE_S + len(value) / 2e6
        while True:
            try:
                return await REGISTRY.append(self.log, key, value, headers, timeout_s)
            except NoAnswer as error:
                logger.debug("retrying a write to the registry: %s", error)
            timeout_s = min(timeout_s * 1.1, _MOST_PATIENCE_S)

    async def _read(self, patterns: list[str], barrier: int = 0) -> dict[str, Record]:
        """Read from a copy that has reached the revision `barrier`."""
        read = functools.partial(REGISTRY.latest, self.log, [*patterns, BARRIER_KEY])
        while True:
            found = _by_key(await _insist(read))
            last_barrier = found.pop(BARRIER_KEY, None)
            if (last_barrier.sequence if last_barrier else 0) >= barrier:
                return found
            await asyncio.sleep(0.002)


def growing_pauses_s() -> Iterator[float]:
    """Between looks for what a load will bring. A thousand nodes may wait minutes for that."""
    waited_s = 0.0
    while True:
        yield (pause_s := min(max(_FIRST_PAUSE_S, waited_s * _PAUSE_PER_WAIT), _LAST_PAUSE_S))
        waited_s += pause_s


def binding_by(key: str, identity: str, identity_in: Callable[[bytes], str]) -> Binding:
    """One to the log whose value at `key` names this cluster."""
    subject = f"{REGISTRY.name}.{key}"
    question = msgspec.json.encode({"multi_last": [subject]})
    return Binding(identity, REGISTRY.direct, question, f"stored.{subject}", identity_in)


async def change_record(
    registry: Registry, key: str, parse: Callable[[Entry | None], T], change: Callable[[T], T]
) -> T:
    """Apply a change to the current value of a key that holds JSON, and return the result."""
    while True:
        entry = await registry.get(key)
        old = parse(entry)
        if (new := change(old)) == old:
            return old
        value = msgspec.json.encode(new, order="deterministic")
        if await registry.compare_and_set(key, value, entry.revision if entry else 0):
            return new


class _Announcements:
    """What the registry's leader has said that it has stored."""

    def __init__(self) -> None:
        self._revision = 0
        self._arrived = asyncio.Event()

    def note(self, announcement: Message) -> None:
        self._revision = as_record(announcement).sequence
        self._arrived.set()

    async def wait(self, revision: int, timeout_s: float) -> None:
        """Until it is worth looking again for what follows `revision`."""
        self._arrived.clear()
        await happens_within(
            self._arrived, RETRY_PAUSE_S if self._revision > revision else timeout_s
        )


async def _insist(read: Callable[[float], Awaitable[T]], extra_s: float = 0.0) -> T:
    """Call `read` with ever longer timeouts, until it is answered."""
    timeout_s = PATIENCE_S
    while True:
        try:
            return await read(timeout_s + extra_s)
        except NoAnswer as error:
            logger.debug("retrying a read of the registry: %s", error)
        timeout_s = min(timeout_s * 1.5, _MOST_PATIENCE_S)


def _poll_s(keys: int, watchers: int, subscribed_s: float) -> float:
    """Short at first, for a change that came just before the subscription did."""
    first_s = RETRY_PAUSE_S + keys * _REST_S_PER_KEY
    return min(first_s + subscribed_s, max(_LEAST_POLL_S, watchers * _POLL_S_PER_WATCHER))


def _pattern(key: str) -> str:
    return f"{key}>" if key.endswith(".") else key


def _as_prefixes(entry: Entry | None) -> list[str]:
    return msgspec.json.decode(entry.value, type=list[str]) if entry else []


def _by_key(records: list[Record]) -> dict[str, Record]:
    return {each.subject.removeprefix(f"{REGISTRY.name}."): each for each in records}


def _newer(found: dict[str, Entry], known: dict[str, Entry]) -> dict[str, Entry]:
    return {
        key: entry
        for key, entry in found.items()
        if key not in known or entry.revision > known[key].revision
    }


def _entry(record: Record) -> Entry:
    return Entry(record.message.body, record.sequence)


def _entries(records: dict[str, Record]) -> dict[str, Entry]:
    return {key: _entry(record) for key, record in records.items()}


def _revision(entries: Iterable[Entry]) -> int:
    return max((entry.revision for entry in entries), default=0)
