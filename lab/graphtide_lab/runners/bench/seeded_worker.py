"""The product's worker, which makes the loaded graph from its seed in place of fetching it.

It is for a disk that cannot hold the graph's snapshot. The cluster is loaded with an empty graph,
so until the worker has saved a snapshot of its own, a backup or a new copy would lack the rest.
"""

import os
import sys
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from graphtide.cluster.config import Placement
from graphtide.cluster.layout import RunFolder
from graphtide.cluster.supervisor import SupervisorPlan
from graphtide.dataflow.worker import Start
from graphtide.node.worker import process
from graphtide.node.worker.restore import fetch_start
from graphtide.system.files import write_private
from graphtide_lab.runners.bench.timeline import recording_if_asked
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads.marketplace import Marketplace

_COMMAND = (sys.executable, "-m", "graphtide_lab.runners.bench.seeded_worker")
# As the product's worker has, by `keep_freed_memory`. Here that call comes too late, since the lab
# imports Arrow, which starts a thread. A second arena would map each large array afresh.
_ONE_ARENA = ("env", "MALLOC_ARENA_MAX=1")
_BEFORE_NODE = "--before-node"


def placement_for(market: Marketplace) -> Placement:
    """A node with this placement runs such a worker."""
    return Placement(prefix=(*_COMMAND, _BEFORE_NODE, msgspec.json.encode(market).decode()))


def _start_node(market: str, *supervisor: str) -> None:
    """The worker's own module stays on its command line, where others look for it."""
    path = RunFolder(Path(supervisor[-1])).plan
    plan = msgspec.json.decode(path.read_bytes(), type=SupervisorPlan)
    *_, module, config = plan.commands["worker"]
    plan.commands["worker"] = [*_ONE_ARENA, *_COMMAND, config, market, module]
    write_private(path, msgspec.json.encode(plan))
    os.execv(supervisor[0], supervisor)


def _work(graph: GeneratedGraph) -> None:
    async def generated_or_fetched(*arguments: Any) -> object:
        start = await fetch_start(*arguments)
        return Start(0, graph.fill) if getattr(start, "position", None) == 0 else start

    with patch.object(process, "fetch_start", generated_or_fetched), recording_if_asked():
        process.main()


if __name__ == "__main__":
    if sys.argv[1] == _BEFORE_NODE:
        _start_node(*sys.argv[2:])
    _work(GeneratedGraph(msgspec.json.decode(sys.argv[2], type=Marketplace)))
