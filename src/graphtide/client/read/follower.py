"""Keeps a client reading from the replicas that are serving, through resizes and rollouts.

Each replica set gets a reader of its own. At a handover the new one takes the old one's minimum
positions, and the reads in flight start again from nothing, so that no response has rows of two
models.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Self, TypeVar

import numpy as np

from graphtide.client.read.bundle import ReadResult
from graphtide.client.read.directory import ReadDirectory
from graphtide.client.read.lookup import LookupCounters, ReplicaSet
from graphtide.client.read.reader import ReplicaSetReader
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import AnotherCluster

T = TypeVar("T")

logger = logging.getLogger(__name__)


class _HandedOver(Exception):
    """The reader that had a read has been replaced."""


class ReplicaSetFollower:
    """Made by `start`. `reader` is the current one."""

    def __init__(
        self,
        directory: ReadDirectory,
        token: str,
        reader: ReplicaSetReader,
        counters: LookupCounters,
    ) -> None:
        self.reader = reader
        self.counters = counters
        self._directory = directory
        self._token = token
        self._lingers = True
        self._following = asyncio.create_task(self._follow())
        self._following.add_done_callback(_report_failure)

    @classmethod
    async def start(cls, directory: ReadDirectory, token: str) -> Self:
        """Waits until the cluster has replicas. From now on the directory is ours to close."""
        counters = LookupCounters()
        try:
            await directory.changed()
            return cls(directory, token, await _ready_reader(directory, token, counters), counters)
        except BaseException:
            directory.close()
            raise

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
        counters = LookupCounters()
        reader = ReplicaSetReader(self._token, self.reader.replica_set, counters, directory.recent)
        reader.min_positions.adopt(self.reader.min_positions.encode())
        reader.set_servers(directory.workers, directory.relays, directory.placement)
        return ReplicaSetFollower(directory, self._token, reader, counters)

    async def read(
        self,
        ids: Int64s,
        at_least: int,
        timeout_s: float,
        width_of: Callable[[ReplicaSet], int | None] | None = None,
        assuming: bytes | None = None,
    ) -> ReadResult:
        """Read checked ids, int64 [n]. `width_of` says how many of a model's columns they have."""
        deadline, recent = time.monotonic() + timeout_s, self._directory.recent
        if not recent.has_had_read:
            await recent.prepare_first_read(deadline)

        while True:  # as `call` does, which would cost each read two more coroutines
            reader = self.reader
            width = width_of(reader.replica_set) if width_of else None
            try:
                if assuming:
                    result = await reader.read_assuming(assuming, ids, at_least, deadline)
                else:
                    result = await reader.read(ids, at_least, deadline)
            except _HandedOver:
                continue
            if (complete_s := recent.complete_s) is not None:
                result = tuple.__new__(ReadResult, (*result[:-1], time.monotonic() - complete_s))
            if width is None:
                return result
            return result._replace(embeddings=np.ascontiguousarray(result.embeddings[:, :width]))

    async def call(self, attempt: Callable[[ReplicaSetReader], Awaitable[T]]) -> T:
        """Make the attempt with the current reader, and again after each handover."""
        while True:
            try:
                return await attempt(self.reader)
            except _HandedOver:
                continue

    def stop_lingering(self) -> None:
        """That of the reader, and of each later one."""
        self._lingers = False
        self.reader.stop_lingering()

    def close(self) -> None:
        """Fail the reads in flight, and hang up."""
        self._following.cancel()
        self._directory.close()
        self.reader.close()

    async def _follow(self) -> None:
        directory = self._directory
        while True:
            try:
                await directory.changed()
            except AnotherCluster:
                self.reader.close(AnotherCluster)
                return
            self.reader.set_servers(directory.workers, directory.relays, directory.placement)
            if directory.replica_sets["serving"] != self.reader.replica_set:
                successor = await _ready_reader(directory, self._token, self.counters)
                successor.min_positions.adopt(self.reader.min_positions.encode())
                if not self._lingers:
                    successor.stop_lingering()
                self.reader.close(_HandedOver)
                self.reader = successor


def _report_failure(following: asyncio.Task[None]) -> None:
    """Nobody awaits that task."""
    if not following.cancelled() and (failure := following.exception()):
        logger.error("from now on, reads go to the servers last heard of", exc_info=failure)


async def _ready_reader(
    directory: ReadDirectory, token: str, counters: LookupCounters
) -> ReplicaSetReader:
    reader = ReplicaSetReader(token, directory.replica_sets["serving"], counters, directory.recent)
    reader.set_servers(directory.workers, directory.relays, directory.placement)
    try:
        await reader.meet_workers()
    except BaseException:
        reader.close()
        raise
    return reader
