"""Keeps a client reading from the replicas that are serving, through resizes and rollouts.

Each replica set gets a reader of its own. At a handover the new one takes the old one's minimum
positions, and the reads in flight start again from nothing, so that no response has rows of two
models. A read that names a model follows that name in the same way. Each model has minimum
positions of its own, so that neither waits for the other.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from typing import Self, TypeVar

import numpy as np

from graphtide.client.read.bundle import ReadResult
from graphtide.client.read.directory import ReadDirectory
from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.min_positions import APART, by_model
from graphtide.client.read.reader import ReplicaSetReader
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import AnotherCluster
from graphtide.protocol.model_names import unknown_model

_NEWS_S, _POLL_S = 2.0, 0.01

T = TypeVar("T")

logger = logging.getLogger(__name__)


class _HandedOver(Exception):
    """The reader that had a read has been replaced."""


class ReplicaSetFollower:
    """Made by `start`. `reader` is that of the model which serves."""

    def __init__(
        self,
        directory: ReadDirectory,
        token: str,
        serving: ReplicaSet,
        named: dict[str, ReplicaSet],
    ) -> None:
        self.counters = LookupCounters()
        self.reads = 0  # in flight
        self._directory = directory
        self._token = token
        self._lingers = True
        self._readers: dict[tuple[int, ...], ReplicaSetReader] = {}  # by their replicas
        self._sets = named  # as in the directory, when `reader` was chosen
        self._named: dict[str, ReplicaSetReader] = {}  # of those that have been asked for
        self._early: dict[str, list[int]] = {}  # positions adopted for a name that is yet to come
        self.reader = self._reader_for(serving)
        self._following = asyncio.create_task(self._follow())
        self._following.add_done_callback(_report_failure)

    @classmethod
    async def start(cls, directory: ReadDirectory, token: str) -> Self:
        """Waits until the cluster has replicas. From now on the directory is ours to close."""
        with ExitStack() as on_failure:
            on_failure.callback(directory.close)
            await directory.changed()
            follower = cls(directory, token, directory.serving, directory.named)
            on_failure.callback(follower.close)
            with suppress(_HandedOver):
                await follower.reader.meet_workers()
            on_failure.pop_all()
        return follower

    @property
    def worker_kernels(self) -> set[str]:
        return self._directory.worker_kernels

    def forked(self, directory: ReadDirectory) -> "ReplicaSetFollower":
        """A follower for a forked child, on its own loop. It starts from all that this one knows.

        So it reads at once, even if the log is unreachable, and never behind what was read here.
        """
        directory.workers, directory.relays = self._directory.workers, self._directory.relays
        directory.placement = self._directory.placement
        directory.recent.inherit(self._directory.recent)
        child = ReplicaSetFollower(directory, self._token, self.reader.replica_set, self._sets)
        child.adopt(self.seen())
        return child

    def seen(self, cluster: str = "") -> str:
        """A token with the minimum positions of each model. Any thread may call it."""
        named = self._named.copy().items()
        parts = (part for name, each in named for part in (name, each.min_positions.encode()))
        return APART.join([*parts, self.reader.min_positions.encode(cluster)])

    def adopt(self, seen: str, cluster: str = "") -> None:
        for name, positions in by_model(seen, cluster).items():
            if name is None or name in self._sets:
                self.reader_of(name).min_positions.rise_to(positions)
            elif name == self._directory.joining:
                self._early = {name: [max(positions + self._early.get(name, []))]}

    def reader_of(self, model: str | None) -> ReplicaSetReader:
        """Raises `InvalidInput` if no model has this name."""
        if model is None:
            return self.reader
        if model not in self._named:
            if model not in self._sets:
                raise unknown_model(model, self._sets, self._directory.lapsed)
            self._named[model] = self._reader_for(self._sets[model])
            self._named[model].min_positions.rise_to(self._early.pop(model, [0]))
        return self._named[model]

    async def hear_of(self, model: str, deadline: float) -> None:
        """A candidate that is joining may have been handed over, and the news be on its way."""
        directory, deadline = self._directory, min(deadline, time.monotonic() + _NEWS_S)
        while model not in self._sets and (model == directory.joining or model in directory.named):
            if time.monotonic() >= deadline:
                return
            await asyncio.sleep(_POLL_S)

    async def read(
        self,
        ids: Int64s,
        at_least: int,
        timeout_s: float,
        width_of: Callable[[ReplicaSet], int | None] | None = None,
        assuming: bytes | None = None,
        model: str | None = None,
    ) -> ReadResult:
        """Read checked ids, int64 [n]. `width_of` says how many of a model's columns they have."""
        deadline, recent = time.monotonic() + timeout_s, self._directory.recent
        self.reads += 1
        try:
            if not recent.has_had_read:
                await recent.prepare_first_read(deadline)
            if model is not None:
                await self.hear_of(model, deadline)
            while True:  # as `call` does, which would cost each read two more coroutines
                reader = self.reader_of(model)
                width = width_of(reader.replica_set) if width_of else None
                try:
                    if assuming:
                        result = await reader.read_assuming(assuming, ids, at_least, deadline)
                    else:
                        result = await reader.read(ids, at_least, deadline)
                except _HandedOver:
                    continue
                if reader is not self.reader_of(model):  # and it goes on under another name
                    continue
                if (complete_s := recent.complete_s) is not None:
                    result = tuple.__new__(
                        ReadResult, (*result[:-1], time.monotonic() - complete_s)
                    )
                if width is None:
                    return result
                return result._replace(
                    embeddings=np.ascontiguousarray(result.embeddings[:, :width])
                )
        finally:
            self.reads -= 1

    async def call(
        self, attempt: Callable[[ReplicaSetReader], Awaitable[T]], model: str | None = None
    ) -> T:
        """Make the attempt with the model's reader, and again after each handover."""
        while True:
            with suppress(_HandedOver):
                result = await attempt(reader := self.reader_of(model))
                if reader is self.reader_of(model):
                    return result

    def stop_lingering(self) -> None:
        """That of the readers, and of each later one."""
        self._lingers = False
        for reader in self._readers.values():
            reader.stop_lingering()

    def close(self) -> None:
        """Fail the reads in flight, and hang up."""
        self._following.cancel()
        self._directory.close()
        for reader in self._readers.values():
            reader.close()

    async def _follow(self) -> None:
        directory = self._directory
        while True:
            try:
                await directory.changed()
            except AnotherCluster:
                self._sets = dict.fromkeys(self._sets, self.reader.replica_set)
                for reader in self._readers.values():
                    reader.close(AnotherCluster)
                return
            for reader in self._readers.values():
                reader.set_servers(directory.workers, directory.relays, directory.placement)
            serving, named = directory.serving, directory.named
            if serving.replicas not in self._readers:
                await self._reader_for(serving).meet_workers()
            self._hand_over(serving, named)

    def _hand_over(self, serving: ReplicaSet, named: dict[str, ReplicaSet]) -> None:
        def successor(old: ReplicaSetReader, replica_set: ReplicaSet) -> ReplicaSetReader:
            new = self._reader_for(replica_set)
            new.min_positions.rise_to(old.min_positions.column)
            return new

        self.reader, self._sets = successor(self.reader, serving), named
        self._named = {x: successor(old, named[x]) for x, old in self._named.items() if x in named}
        used = {each.replicas for each in (serving, *named.values())}
        for replicas in self._readers.keys() - used:
            self._readers.pop(replicas).close(_HandedOver)

    def _reader_for(self, replica_set: ReplicaSet) -> ReplicaSetReader:
        if (reader := self._readers.get(replica_set.replicas)) is None:
            directory = self._directory
            reader = ReplicaSetReader(self._token, replica_set, self.counters, directory.recent)
            reader.set_servers(directory.workers, directory.relays, directory.placement)
            if not self._lingers:
                reader.stop_lingering()
            self._readers[replica_set.replicas] = reader
        return reader


def _report_failure(following: asyncio.Task[None]) -> None:
    """Nobody awaits that task."""
    if not following.cancelled() and (failure := following.exception()):
        logger.error("from now on, reads go to the servers last heard of", exc_info=failure)
