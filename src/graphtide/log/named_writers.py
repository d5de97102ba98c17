"""Named writers: listing and forgetting them, and the bookmark that says how far each has got.

The sequencer keeps it with the writer's sequences. So it counts against the limit on names, and is
forgotten with the name. In format 1 bookmarks were registry keys, which a new leader imports.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable, Sequence
from contextlib import asynccontextmanager
from typing import NamedTuple

import xxhash

from graphtide.log.connection import Log
from graphtide.log.messages import (
    MAX_BOOKMARK_BYTES,
    MAX_SOURCE_LENGTH,
    MAX_WRITER_LENGTH,
    AddSources,
    AdmissionQuery,
    Forget,
    MoveBookmark,
    Verdict,
)
from graphtide.log.registry import Registry
from graphtide.log.sequencer.checkpoints import read_state
from graphtide.log.sequencer.sources import SOURCE_PREFIX, followed_source
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.sequencer.tombstones import MAX_TOMBSTONES
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.log.writer import TOO_MANY_NAMES
from graphtide.protocol.errors import InvalidInput, Overloaded

ALIAS_PREFIX = "ingest-alias."  # of a name that never writes, and whose bookmark is a writer's name

_OLD_PREFIX = "ingest."
_MOVED_AT_ONCE = 2000

logger = logging.getLogger(__name__)


async def read_bookmark(log: Log, writer: str) -> bytes:
    """Empty if there is none. Waits for as long as there is no sequencer."""
    return await move_bookmark(log, writer, b"", b"")


async def move_bookmark(
    log: Log, writer: str, old: bytes, new: bytes, abandons: int | None = None
) -> bytes:
    """As `MoveBookmark`. Returns what it is then, or raises `Overloaded` or `InvalidInput`."""
    move = MoveBookmark(writer, old, new, abandons=abandons)
    [outcome] = (await ask_until_answered(log, move)).outcomes
    if outcome.verdict is Verdict.NO_ROOM:
        raise Overloaded(TOO_MANY_NAMES)
    if outcome.verdict is Verdict.TAKEN:
        raise InvalidInput(
            f"a client has written under the name {writer!r}, which `ingest` needs. Give that "
            "client another name, and then run `graphtide writers forget --erase` on this one"
        )
    return outcome.bookmark


async def import_bookmarks(log: Log) -> None:
    """Hand the registry's bookmarks to the sequencer, and then delete them. Safe to repeat.

    One that is refused for want of room belongs to a writer that never wrote, and is not needed.
    """
    registry = Registry(log)
    if not (entries := await registry.entries(_OLD_PREFIX)):
        return
    moves = [
        MoveBookmark(writer, b"", entry.value, is_import=True)
        for writer, entry in entries.items()
        if len(writer) <= MAX_WRITER_LENGTH and len(entry.value) <= MAX_BOOKMARK_BYTES
    ]
    await _ask_all(log, moves)
    await registry.delete([_OLD_PREFIX], max(entry.revision for entry in entries.values()))
    logger.info("moved %d bookmarks out of the registry", len(moves))


async def _ask_all(log: Log, moves: list[MoveBookmark]) -> None:
    for first in range(0, len(moves), _MOVED_AT_ONCE):
        some = moves[first : first + _MOVED_AT_ONCE]
        await asyncio.gather(*(ask_until_answered(log, move) for move in some))


_FORGOTTEN_AT_ONCE = 2000


class NamedWriter(NamedTuple):
    name: str
    highest_sequence: int
    idle_s: float  # by the log's clock, which stands still while the cluster is down
    aliases: tuple[str, ...] = ()  # to be forgotten with it
    is_alias: bool = False  # of a writer that is gone. It may lead to others: see `forget_aliases`.
    has_bookmark: bool = False

    @property
    def is_connector(self) -> bool:
        """A quiet source does not write, however healthy it is, and needs its bookmark."""
        return self.name.startswith(SOURCE_PREFIX) or followed_source(self.name) is not None


async def list_writers(log: Log) -> list[NamedWriter]:
    """In order of name."""
    state = await current_state(log)
    writers, aliases = dict(state.named_writers()), defaultdict[str, tuple[str, ...]](tuple)
    for name in [name for name in writers if name.startswith(ALIAS_PREFIX)]:
        owner = writers[name].bookmark.decode(errors="replace")
        if owner in writers and not owner.startswith(ALIAS_PREFIX):
            aliases[owner] += (name,)
            del writers[name]
    return sorted(
        NamedWriter(
            name,
            writer.highest_sequence,
            (state.clock_ms - writer.active_ms) / 1000,
            aliases[name],
            name.startswith(ALIAS_PREFIX) and bool(writer.bookmark),
            bool(writer.bookmark),
        )
        for name, writer in writers.items()
    )


def link_from(writer: str, alias: str) -> str:
    """Of the files that share an alias, the link from that writer's to the one before it.

    Any of their links will do for the alias.
    """
    return f"{alias.partition('/')[0]}/{xxhash.xxh3_128_hexdigest(writer.encode())}"


async def forget_aliases(log: Log) -> None:
    """Lead each past the writers that are gone, or drop it. Call this after forgetting them.

    Others may do so at the same time. Each looks only after its own writers have gone, so the last
    sees them all. And a link is dropped only once it has seen that nothing leads there.
    """
    while True:
        chains = _Chains(await current_state(log))
        detours = chains.detours()
        await _ask_all(log, detours or chains.unreachable())
        if not detours:
            return


class _Chains:
    """The files that share aliases, at one moment."""

    def __init__(self, state: SequencerState) -> None:
        self._aliases = {
            name: writer.bookmark
            for name, writer in state.named_writers()
            if name.startswith(ALIAS_PREFIX) and writer.bookmark
        }
        self._writers = {name for name, _ in state.named_writers()} - self._aliases.keys()
        self._link_ends = {"", *(link_from(name, "") for name in self._writers)}

    def detours(self) -> list[MoveBookmark]:
        aliases = ((name, owner) for name, owner in self._aliases.items() if self._is_kept(name))
        moves = (MoveBookmark(name, owner, self._heir(name)) for name, owner in aliases)
        return [move for move in moves if move.old != move.new]

    def unreachable(self) -> list[MoveBookmark]:
        links = (name for name in self._aliases if not self._is_kept(name))
        return [MoveBookmark(name, self._aliases[name], b"") for name in links]

    def _is_kept(self, alias: str) -> bool:
        """Unless it is the link of a writer that is gone."""
        return "".join(alias.partition("/")[1:]) in self._link_ends

    def _heir(self, alias: str) -> bytes:
        """The first writer from there on that is not gone, if any."""
        passed = set()
        while (owner := self._aliases.get(alias, b"")) and owner not in passed:
            if (name := owner.decode(errors="replace")) in self._writers:
                return owner
            passed.add(owner)
            alias = link_from(name, alias)
        return b""


async def forgotten_among(log: Log, names: Iterable[str]) -> set[str]:
    """Those that have a tombstone."""
    tombstones = (await current_state(log)).tombstones
    return {name for name in names if tombstones.highest_sequence(name) >= 0}


async def current_state(log: Log) -> SequencerState:
    """It reads the log, so that a long list of writers does not hold up the sequencer."""
    return await read_state(log, (await ask_until_answered(log, AdmissionQuery())).clock_ms)


@asynccontextmanager
async def keeping_sources(log: Log, forgotten: Collection[str]) -> AsyncIterator[None]:
    """Forget those names inside this. A source then goes only if its record is among them.

    Files, and the sources of earlier releases, show only by their writers until they have a record.
    """
    known = list((await ask_until_answered(log, AddSources({}, []))).sources)
    kept = (name for name in known if SOURCE_PREFIX + name not in forgotten)
    records = AddSources({name: True for name in kept if len(name) <= MAX_SOURCE_LENGTH}, known)
    [outcome] = (await ask_until_answered(log, records)).outcomes
    yield
    if outcome.verdict is Verdict.NO_ROOM:  # which forgetting has now made
        await ask_until_answered(log, records)


async def forget_source(log: Log, source: str) -> None:
    """It no longer counts for `source_lag`. It keeps its place, and counts again if it goes on."""
    if source not in (followed := (await current_state(log)).followed):
        known = ", ".join(sorted(followed)) or "none"
        raise InvalidInput(f"no source named {source!r} is followed. There are: {known:.500}")
    await ask_until_answered(log, Forget(SOURCE_PREFIX + source, erase=False, keeps_place=True))


async def forget_writers(log: Log, names: Sequence[str], *, erase: bool = False) -> None:
    """Make room for new names. Raises `Overloaded` if there is no room for their tombstones."""
    for first in range(0, len(names), _FORGOTTEN_AT_ONCE):
        requests = (Forget(name, erase) for name in names[first : first + _FORGOTTEN_AT_ONCE])
        answers = await asyncio.gather(*(ask_until_answered(log, each) for each in requests))
        if any(answer.outcomes[0].verdict is Verdict.NO_ROOM for answer in answers):
            raise Overloaded(
                f"{MAX_TOMBSTONES:,} names have been forgotten, and more can only be erased"
            )
