"""What a cluster says of the graph that it began with."""

import asyncio
from pathlib import Path

from graphtide.cluster.waiting import StepWaiter
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.description import Description, Loaded, wait_for_description
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.system.progress import report_nothing
from graphtide.tables.graph_files import find_pieces, fingerprint

_REMEDY = (
    "A graph is loaded only into a new cluster. Leave --graph out to start this one as it is, "
    "add files with `graphtide ingest`, or use a new folder"
)


async def require_graph(access: Access, folder: Path) -> None:
    """Raise if the folder's files have changed since they were loaded. They may be gone."""
    description = await _description(access)
    if description.founding is None or not folder.exists():  # noqa: ASYNC240
        return
    try:
        pieces = find_pieces(folder, description.schema, is_loaded=True)
        found = await asyncio.to_thread(fingerprint, pieces, description.founding.graph)
    except InvalidInput as error:
        raise ClusterError(f"{error}. {_REMEDY}") from error
    if found != description.founding.graph:
        raise ClusterError(f"{folder} has changed since this cluster loaded it. {_REMEDY}")


def ask_loaded(access: Access, timeout_s: float) -> Loaded | None:
    patience = StepWaiter(timeout_s, report_nothing)
    return patience.wait(loaded_by(access), lambda: "waiting for the log")


def ask_schema(access: Access, timeout_s: float) -> Schema:
    patience = StepWaiter(timeout_s, report_nothing)
    return patience.wait(_description(access), lambda: "waiting for the log").schema


async def loaded_by(access: Access) -> Loaded | None:
    founding = (await _description(access)).founding
    return founding.loaded if founding else None


async def _description(access: Access) -> Description:
    async with connected(access) as log:
        return await wait_for_description(Registry(log))
