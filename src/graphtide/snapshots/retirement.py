"""Letting go of stores whose nodes have gone silent, without losing what is on their disks."""

from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import Topology
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.copies import count_unsafe


async def try_to_release(log: Log, names: set[str], topology: Topology, timeout_s: float) -> bool:
    """Retire these stores, and say whether no snapshot needs them, or can come to.

    Call it until it says so. Meanwhile, their copies are made again on other stores.
    """
    layouts = topology.without("retiring").layouts

    async def are_needed() -> bool:
        return any([await count_unsafe(log, layout, names, timeout_s) for layout in layouts])

    await StoreDirectory(Registry(log)).set_retired(names, retired=True)
    if not layouts or await are_needed():  # a graph that is being loaded has no layout yet
        return False
    for layout in layouts:  # a save in progress chose its stores before they were retired
        await Catalogue(Registry(log), layout).close_uploads()
    return not await are_needed()
