"""How fresh can PyG be, if it recomputes every embedding over and over?

Each round takes in all the updates that are due, rebuilds the CSR matrix, and runs the model. An
update is visible at the end of the first round that began after it. No reads are served.
"""

import time

import numpy as np
import torch
from torch_geometric.utils import to_edge_index

from graphtide_lab.runners.peers import common
from graphtide_lab.runners.peers.pyg_graph import Graph, forward, load_sage
from graphtide_lab.workloads.changes import concatenate
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND


def main() -> None:
    parser = common.parser(__doc__)
    parser.add_argument("--dtype", choices=["float32", "float64"], default="float32")
    parser.add_argument("--stock", action="store_true", help="call GraphSAGE as it comes")
    options = parser.parse_args()
    scenario = common.scenario_from(options)
    ticks = common.ticks_of(scenario)
    torch.set_num_threads(common.CORES)
    model = load_sage(getattr(torch, options.dtype))
    graph = Graph(scenario.numbers, getattr(torch, options.dtype))
    graph.apply(common.base_graph(scenario.market))

    def compute(adjacency: torch.Tensor) -> torch.Tensor:
        if options.stock:
            return torch.as_tensor(model(graph.features, to_edge_index(adjacency)[0].long()))
        return forward(model, adjacency, graph.features)

    embeddings = compute(graph.adjacency())
    visible_after: list[float] = []  # for each tick so far
    updating, computing = [], []
    start = time.monotonic()
    while (done := len(visible_after)) < len(ticks):
        time.sleep(max(0.0, start + done / TICKS_PER_SECOND - time.monotonic()))
        began = time.monotonic()
        due = min(len(ticks), max(done, int((began - start) * TICKS_PER_SECOND)) + 1)
        graph.apply(concatenate(ticks[done:due]))
        adjacency = graph.adjacency()
        updated = time.monotonic()
        embeddings = compute(adjacency)
        ended = time.monotonic()
        updating.append(updated - began)
        computing.append(ended - updated)
        visible_after += [ended - start - tick / TICKS_PER_SECOND for tick in range(done, due)]

    everyone = np.arange(scenario.numbers, dtype=np.int32)
    common.report(
        options,
        {
            "updates_per_second": round(sum(len(tick.op) for tick in ticks) / scenario.seconds),
            "rounds": len(computing),
            "update_s": round(float(np.median(updating)), 2),
            "compute_s": round(float(np.median(computing)), 2),
            **common.percentiles("visible", visible_after),
            "peak_memory_gib": common.peak_memory_gib(),
            **common.check(scenario, ticks, everyone, embeddings.numpy()),
        },
    )


if __name__ == "__main__":
    main()
