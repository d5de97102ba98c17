"""A whole load, from a log with no graph to a topology with replicas."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from graphtide.cluster.backup_writers import drop_earlier_writers
from graphtide.cluster.loading.coordinator import LoaderStates, coordinate
from graphtide.cluster.loading.loader import LoaderPart, load_part
from graphtide.cluster.loading.messages import SILENCE_S, Orders
from graphtide.cluster.loading.pool import processes
from graphtide.cluster.settings import LOOPBACK
from graphtide.graph.snapshot.pieces import Summary
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.widths import Widths
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.description import Description, describe
from graphtide.metadata.split_list import SPLIT_KEY
from graphtide.metadata.topology import Design, Layout, Topology, TopologyConflict, change_topology
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.removals import RemovalOrder
from graphtide.snapshots.content import Stored
from graphtide.snapshots.saving import Snapshots, open_storage, sweep_dropped_layouts
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.system.cores import allowed_cores
from graphtide.tables.graph_files import find_pieces
from graphtide.tables.inventory import find_list

_USUAL_LOCAL_LOADERS = 8  # each costs a second to start, and may take the memory of a partition
_ROWS_FOR_A_LOADER = 200_000_000  # beyond those. They take 14 s to check, and over 2 GB to hold

Save = Callable[[Registry, Layout, Description], Awaitable[None]]


class Load(NamedTuple):
    """A cluster to load. Its streams must exist, and its storage must be up.

    Each method returns once the graph is loaded and would survive the loss of a node. It raises
    `InvalidInput` for a broken graph, and otherwise `ClusterError`.
    """

    access: Access
    description: Description  # that is wanted. An earlier attempt's identity and partitioner stay
    design: Design
    progress: Callable[[float], None]  # is told the fraction done
    is_model_chosen: bool = True  # and not the stand-in for lack of one
    is_checked: bool = True  # whether a backup or a saved graph has to be whole
    is_clock_chosen: bool = True  # and not real by default
    is_on_one_machine: bool = False  # whether the log is, if its clock is real
    removals: RemovalOrder | None = None

    def from_folder(self, folder: Path, scratch: Path | None) -> None:
        """With loaders on this machine."""
        pieces = find_pieces(folder, self.description.schema)
        if not pieces and not find_list(folder) and any(folder.glob("*/**/*.parquet")):
            return self.from_nothing()  # any other folder without rows is for a loader to judge
        cores = allowed_cores()
        wanted = max(_USUAL_LOCAL_LOADERS, sum(each.rows for each in pieces) // _ROWS_FOR_A_LOADER)
        loaders = min(wanted, cores, len(pieces) or 1)
        threads = math.ceil(cores / min(loaders, self.design.workers))
        with processes(loaders) as pool:
            parts = (
                LoaderPart(each, folder, True, LOOPBACK, scratch, threads)
                for each in range(loaders)
            )
            jobs = [pool.submit(load_part, self.access, part, SILENCE_S) for part in parts]

            def check(_: LoaderStates) -> None:
                for job in filter(Future.done, jobs):
                    raise ClusterError(f"a loader has ended early: {job.exception()}")

            return self._from_loaders(loaders, check)

    def from_loaders(self, loaders: int, timeout_s: float) -> None:
        """With loaders that someone else starts, within `timeout_s`."""
        deadline_s = time.monotonic() + timeout_s

        def check(standing: LoaderStates) -> None:
            if time.monotonic() > deadline_s and (missing := standing.missing()):
                raise ClusterError(f"{len(missing)} loaders never came, from part {missing[0]} on")

        self._from_loaders(loaders, check)

    def from_nothing(self) -> None:
        """An empty graph has snapshots too, so that having none can only mean a fault."""

        async def save(registry: Registry, layout: Layout, description: Description) -> None:
            partitioner, widths = description.partitioner, Widths.of(description.schema)
            summary = Summary(0, 0, widths, 0, np.zeros(0, np.int64), description.start_clock)
            image = Snapshot.of([summary.piece()])
            storage = open_storage(registry, description.storage, self.access.token)
            snapshots = Snapshots(registry, layout, storage, partitioner)
            for partition in range(layout.workers):
                await snapshots.save_first(partition, partial(Stored, image))
                self.progress((partition + 1) / layout.workers)

        asyncio.run(self._run(save))

    def _from_loaders(self, loaders: int, check: Callable[[LoaderStates], None]) -> None:
        def watch(standing: LoaderStates) -> None:
            check(standing)
            self.progress(min(standing.done(), 1.0))

        async def save(registry: Registry, layout: Layout, description: Description) -> None:
            orders = Orders(
                layout,
                loaders,
                description,
                is_model_chosen=self.is_model_chosen,
                is_checked=self.is_checked,
                is_clock_chosen=self.is_clock_chosen,
                is_on_one_machine=self.is_on_one_machine,
                removals=self.removals,
            )
            standing = await coordinate(registry, orders, watch)
            await describe(registry, standing.description())

        asyncio.run(self._run(save))

    async def _run(self, save: Save) -> None:
        try:
            async with connected(self.access) as log:
                registry = Registry(log)
                number = await _begin(registry)
                description = await describe(registry, replace(self.description, load=number))
                if description.load != number:
                    raise TopologyConflict("another load has begun")
                await drop_earlier_writers(registry, number)
                await save(registry, Layout(number, self.design.workers), description)
                topology = await change_topology(
                    registry, lambda old: old.with_first_replicas(self.design, number)
                )
                storage = open_storage(registry, description.storage, self.access.token)
                await sweep_dropped_layouts(storage, topology)
        except (TopologyConflict, StorageError) as error:
            raise ClusterError(f"cannot save the graph: {error}") from error
        self.progress(1.0)


async def _begin(registry: Registry) -> int:
    """Void all earlier loads, and their split list, whose ids may be of no type in this graph.

    The list is read first, so a load that is paused here cannot empty that of a later one.
    """
    earlier = await registry.get(SPLIT_KEY)
    topology = await change_topology(registry, Topology.with_load_begun)
    if earlier:
        await registry.compare_and_set(SPLIT_KEY, b"", earlier.revision)
    return topology.next_layout - 1
