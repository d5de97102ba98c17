"""The coordinator of a load. It hears a few kilobytes from each loader, and no rows.

It lets no loader build until all have checked their rows and the giants are on the split list. It
makes the load count when all have saved their partitions. Any failure ends the load for everyone.
"""

import asyncio
import logging
import time
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from graphtide.cluster.loading.messages import (
    LOAD_SUBJECT,
    SAMPLES_OF_A_GIANT,
    SILENCE_S,
    Bulletin,
    LoadFailure,
    Orders,
    Sources,
    bulletin_interval_s,
)
from graphtide.log.connection import Message
from graphtide.log.registry import Registry
from graphtide.log.sequencer.timekeeping import least_leap_ms
from graphtide.metadata.description import Description, Loaded
from graphtide.metadata.split_list import extend_split_list
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.compatibility import as_loaded
from graphtide.protocol.conventions import merged, of_tables
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.tables import undirected
from graphtide.tables.inventory import FileList, FoundFile, discrepancy

_TICK_S = 0.05
_FAREWELL_S = 5.0  # for which a failure waits for loaders that are busy, or still starting
_FAREWELL_INTERVALS = 3  # and then for those whose answer was lost to ask again

logger = logging.getLogger(__name__)


class LoaderStates:
    """What is known of the loaders. No I/O, and time is an argument."""

    def __init__(self, orders: Orders) -> None:
        self.failure: LoadFailure | None = None
        self.sources: Sources | None = None
        self._orders = orders
        self._bulletins: dict[int, Bulletin] = {}
        self._heard_s: dict[int, float] = {}
        self._told: set[int] = set()  # of the failure
        self._samples: dict[int, Int64s] = {}
        self._files: dict[int, list[FoundFile]] = {}
        self._lists: dict[int, FileList] = {}
        self._claimants: dict[int, int] = {}  # the part that has each fingerprint
        self._first_listing: tuple[int, int | None] | None = None  # and whose it is

    def hear(self, bulletin: Bulletin, now_s: float) -> Orders:
        """Note a bulletin, and answer it."""
        if bulletin.layout == self._orders.layout.number:
            self.failure = self.failure or self._objection(bulletin) or bulletin.failure
            self._bulletins[bulletin.part], self._heard_s[bulletin.part] = bulletin, now_s
            if bulletin.sample is not None:
                self._samples[bulletin.part] = np.frombuffer(bulletin.sample, np.int64)
                self._note_files(bulletin)
                if self.has_routed():
                    self._refuse_far_times()
                    self._refuse_mixed_lists()
                    self._refuse_foreign_rows()
                    self._refuse_unknown_removals()
        if self.failure:
            self._told.add(bulletin.part)
        sources = self.sources if bulletin.awaits_sources else None
        return replace(self._orders, sources=sources, failure=self.failure)

    def notice_silence(self, now_s: float) -> None:
        for part, heard_s in self._heard_s.items():
            if now_s - heard_s > SILENCE_S:
                self.failure = self.failure or LoadFailure(f"loader {part} has fallen silent")

    def missing(self) -> list[int]:
        """The parts that have not been heard from."""
        return [part for part in range(self._orders.loaders) if part not in self._bulletins]

    def has_told_all(self) -> bool:
        return self._told.issuperset(range(self._orders.loaders))

    def done(self) -> float:
        return sum(each.done for each in self._bulletins.values()) / self._orders.loaders

    def has_routed(self) -> bool:
        return len(self._samples) == self._orders.loaders

    def has_saved(self) -> bool:
        return sum(each.has_saved for each in self._bulletins.values()) == self._orders.loaders

    def description(self) -> Description:
        """That of the orders, with what only the loaders have seen of the graph."""
        wanted, bulletins = self._orders.description, self._bulletins.values()
        founding, is_backup = wanted.founding, any(each.is_backup for each in bulletins)
        if founding and is_backup:
            used = sorted({token for each in bulletins for token in each.used_tokens})
            first = max(each.first_tables for each in bulletins)
            founding = replace(
                founding, used_tokens=tuple(used), is_restored=True, first_tables=first
            )
        if founding:
            founding = replace(founding, loaded=self._loaded())
        return replace(wanted, schema=self._schema(), founding=founding, start_clock=self._clock())

    def giants(self) -> Int64s:
        """The vertices that the samples show to be giants, largest first."""
        ids, counts = np.unique(np.concatenate(list(self._samples.values())), return_counts=True)
        largest_first = np.argsort(-counts, kind="stable")
        return ids[largest_first[: np.count_nonzero(counts >= SAMPLES_OF_A_GIANT)]]

    def begin_building(self, split_ids: Int64s) -> None:
        addresses = [self._bulletins[part].address for part in range(self._orders.loaders)]
        sizes = [self._bulletins[part].size_bytes for part in range(self._orders.loaders)]
        self.sources = Sources(
            addresses, split_ids.tobytes(), sizes, self._mirrored(), self._clock()
        )

    def _clock(self) -> int:
        """At position 0. A backup has its own, since its edges may be ahead of that.

        On one machine a real clock goes on from the backup's, if the present is earlier or a leap
        later. A leap, either way, then holds it there.
        """
        wanted, bulletins = self._orders.description, self._bulletins.values()
        of_backups = [each.backup_clock for each in bulletins if each.backup_clock is not None]
        if wanted.clock == "manual":
            return max(of_backups or [each.latest_time for each in bulletins])
        goes_on = self._orders.is_on_one_machine and any(x.is_backup_clock_real for x in bulletins)
        if goes_on and not 0 <= wanted.start_clock - max(of_backups) < least_leap_ms(wanted.schema):
            return max(of_backups)
        return wanted.start_clock

    def _balances(self) -> undirected.Balances:
        """An older backup's files do not say that they are ours."""
        bulletins = self._bulletins.values()
        if any(each.is_backup for each in bulletins):
            return {}
        return undirected.total(*(each.balances for each in bulletins))

    def _mirrored(self) -> list[int]:
        return undirected.mirrored(self._balances())

    def _loaded(self) -> Loaded:
        bulletins, schema = self._bulletins.values(), self._orders.description.schema
        edge_rows = sum(each.edge_rows for each in bulletins)
        return Loaded(
            vertex_rows=sum(each.rows for each in bulletins) - edge_rows,
            edge_rows=edge_rows,
            too_old=sum(each.too_old for each in bulletins) if schema.has_times else None,
            mirrored=tuple(undirected.relation_name(each, schema) for each in self._mirrored()),
            other_data=tuple(sorted({name for each in bulletins for name in each.other_data})[:10]),
        )

    def _schema(self) -> Schema:
        """Raises `InvalidInput`."""
        orders, bulletins = self._orders, self._bulletins.values()
        recorded = merged(*(each.conventions for each in bulletins))
        is_backup = any(each.is_backup for each in bulletins)
        return as_loaded(orders.description.schema, recorded, orders.removals, is_backup=is_backup)

    def _refuse_unknown_removals(self) -> None:
        try:
            self._schema()
        except InvalidInput as error:
            self.failure = self.failure or LoadFailure(str(error), is_invalid_input=True)

    def _refuse_mixed_lists(self) -> None:
        literal = set[int]().union(*(each.literal_relations for each in self._bulletins.values()))
        if reason := undirected.objection_to(
            self._balances(), literal, self._orders.description.schema
        ):
            self.failure = self.failure or LoadFailure(reason, is_invalid_input=True)

    def _refuse_foreign_rows(self) -> None:
        """A backup's model vouches for the rows of its tables, whichever loaders have them."""
        bulletins = self._bulletins.values()
        if not any(each.is_backup and of_tables(each.conventions) for each in bulletins):
            for reason in filter(None, (each.foreign_rows for each in bulletins)):
                self.failure = self.failure or LoadFailure(reason, is_invalid_input=True)

    def _refuse_far_times(self) -> None:
        """A backup may have any, from a connector. Only one loader may know that it is a backup."""
        bulletins = self._bulletins.values()
        if not any(each.is_backup for each in bulletins):
            for reason in filter(None, (each.far_time for each in bulletins)):
                self.failure = self.failure or LoadFailure(reason, is_invalid_input=True)

    def _note_files(self, bulletin: Bulletin) -> None:
        """A backup may be divided among the loaders, so only all together can have it whole."""
        self._files[bulletin.part] = bulletin.files
        if bulletin.file_list is not None:
            self._lists[bulletin.part] = bulletin.file_list
        if self._orders.is_checked and self.has_routed():
            found = [file for each in self._files.values() for file in each]
            if reason := discrepancy(list(self._lists.values()), found):
                self.failure = self.failure or LoadFailure(reason, is_invalid_input=True)

    def _objection(self, bulletin: Bulletin) -> LoadFailure | None:
        part, loaders = bulletin.part, self._orders.loaders
        if not 0 <= part < loaders:
            return LoadFailure(f"there are {loaders} loaders, from 0, and so no part {part}")
        if self._bulletins.get(part, bulletin).address != bulletin.address:
            return LoadFailure(f"loader {part} was started twice")
        for fingerprint, name in bulletin.claims.items():
            if (other := self._claimants.setdefault(fingerprint, part)) != part:
                return LoadFailure(
                    f"loaders {other} and {part} have the same files: add --shared if each has the "
                    f"whole graph, or else give {name} to only one"
                )
        if bulletin.sample is not None:  # so it has seen its files
            other, listing = self._first_listing = self._first_listing or (part, bulletin.listing)
            if listing != bulletin.listing:
                reason = "see different files in a shared graph, or only one has --shared"
                return LoadFailure(f"loaders {other} and {part} {reason}")
        return None


async def coordinate(
    registry: Registry, orders: Orders, watch: Callable[[LoaderStates], None]
) -> LoaderStates:
    """Return once every partition is saved. `watch` is called often, and may raise to give up."""
    standing, log = LoaderStates(orders), registry.log

    def answer(message: Message) -> None:
        try:
            bulletin = msgspec.msgpack.decode(message.body, type=Bulletin)
        except msgspec.DecodeError as error:
            logger.warning("ignoring a malformed bulletin: %s", error)
            return
        reply = standing.hear(bulletin, time.monotonic())
        log.publish(message.reply, msgspec.msgpack.encode(reply))

    with log.subscription(LOAD_SUBJECT, answer):
        try:
            await _follow(registry, standing, watch)
        except ClusterError as error:
            standing.failure = standing.failure or LoadFailure(str(error))
        if standing.failure is not None:
            await _bid_farewell(standing, orders.loaders)
            raise standing.failure.as_error()
    return standing


async def _follow(
    registry: Registry, standing: LoaderStates, watch: Callable[[LoaderStates], None]
) -> None:
    while standing.failure is None and not standing.has_saved():
        watch(standing)
        if standing.has_routed() and standing.sources is None:
            standing.begin_building(await extend_split_list(registry, standing.giants()))
        await asyncio.sleep(_TICK_S)
        standing.notice_silence(time.monotonic())


async def _bid_farewell(standing: LoaderStates, loaders: int) -> None:
    """A loader that is not told of the failure would go on waiting for a coordinator."""
    deadline_s = time.monotonic() + _FAREWELL_S
    while not standing.has_told_all() and time.monotonic() < deadline_s:  # noqa: ASYNC110
        await asyncio.sleep(_TICK_S)
    await asyncio.sleep(_FAREWELL_INTERVALS * bulletin_interval_s(loaders))
