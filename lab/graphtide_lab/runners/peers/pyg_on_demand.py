"""How many exact reads a second can PyG serve, if it computes each from two hops of neighbours?

The requests are the benchmark's. They are served back to back, alone and then in batches, which
share work but make every request wait for the whole batch. The graph stands still: keeping it up to
date would only take cores away.
"""

import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, cycle, islice

import numpy as np
import scipy.sparse
import torch
from torch import Tensor
from torch_geometric.utils import k_hop_subgraph, to_edge_index

from graphtide.protocol.arrays import Int32s
from graphtide_lab.runners.peers import common
from graphtide_lab.runners.peers.pyg_graph import Graph, convolve, load_sage
from graphtide_lab.workloads.changes import concatenate
from graphtide_lab.workloads.requests import shopper_requests
from graphtide_lab.workloads.scenario import Scenario

_SLICING_LIMIT = 0.5  # beyond this fraction of the edges, a pass over all of them is cheaper
_REQUESTS = 20_000

Read = Callable[[Int32s], Tensor]


class TwoHops:
    """Layer by layer, on rows sliced out of the CSR matrix. Nothing is relabelled or sampled."""

    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self._model = load_sage(graph.features.dtype)
        self._adjacency = graph.adjacency()
        offsets = self._adjacency.crow_indices().numpy()
        columns = self._adjacency.col_indices().numpy()
        self._degrees = np.diff(offsets)
        self._rows = scipy.sparse.csr_array((np.ones(len(columns), np.bool_), columns, offsets))
        self._hidden = torch.empty_like(graph.features)

    def __call__(self, numbers: Int32s) -> Tensor:
        wanted, places = np.unique(numbers, return_inverse=True)
        last = self._slice(wanted)
        needed = self._distinct(np.concatenate([wanted, last.col_indices().numpy()]))
        first_conv, last_conv = self._model.convs
        features = self._graph.features
        if self._degrees[needed].sum() > _SLICING_LIMIT * self._rows.nnz:
            self._hidden = convolve(first_conv, self._adjacency, features, features).relu_()
        else:
            rows = convolve(first_conv, self._slice(needed), features, features[needed])
            self._hidden[needed] = rows.relu_()
        return convolve(last_conv, last, self._hidden, self._hidden[wanted])[places]

    def _slice(self, vertices: Int32s) -> Tensor:
        rows = self._rows[vertices]
        return self._graph.matrix(rows.indptr, rows.indices)

    def _distinct(self, vertices: Int32s) -> Int32s:
        if len(vertices) < len(self._degrees) // 100:
            return np.unique(vertices)
        present = np.zeros(len(self._degrees), np.bool_)
        present[vertices] = True
        return np.flatnonzero(present).astype(np.int32)


def stock(graph: Graph) -> Read:
    """The way that PyG's documentation suggests. It scans every edge for each hop."""
    model = load_sage(graph.features.dtype)
    edge_index = to_edge_index(graph.adjacency())[0].long()
    neighbourhood = partial(k_hop_subgraph, relabel_nodes=True, num_nodes=len(graph.features))

    def read(numbers: Int32s) -> Tensor:
        vertices, edges, places, _ = neighbourhood(numbers.tolist(), 2, edge_index, directed=True)
        return torch.as_tensor(model(graph.features[vertices], edges)[places])

    return read


def requests_of(scenario: Scenario) -> list[Int32s]:
    """The start of the benchmark's reads. Fraud checks are of the parties to the first updates."""
    updates = concatenate(common.ticks_of(scenario)[:50])
    parties = np.concatenate([updates.src, updates.dst])
    blocks = shopper_requests(scenario, reader=0, readers=1, recent_parties=lambda: parties)
    return [request.numbers for request in islice(chain.from_iterable(blocks), _REQUESTS)]


def serve(
    read: Read, requests: Iterator[Int32s], batch: int, seconds: float
) -> tuple[dict[str, object], Int32s, Tensor]:
    """The figures, and all that was asked and answered."""
    asked, answers, latencies = [], [], list[float]()
    while sum(latencies) < seconds:
        asked.append(np.concatenate(list(islice(requests, batch))))
        began = time.monotonic()
        answers.append(read(asked[-1]))
        latencies.append(time.monotonic() - began)
    figures: dict[str, object] = {
        "batch": batch,
        "batches": len(latencies),
        "ids_per_second": round(sum(map(len, asked)) / sum(latencies)),
        **common.percentiles("latency", latencies),
    }
    return figures, np.concatenate(asked), torch.cat(answers)


def main() -> None:
    parser = common.parser(__doc__)
    parser.add_argument("--dtype", choices=["float32", "float64"], default="float32")
    parser.add_argument("--batches", type=int, nargs="+", default=[1, 30, 1000, 10_000])
    parser.add_argument("--stock", action="store_true", help="use k_hop_subgraph")
    options = parser.parse_args()
    scenario = common.scenario_from(options)
    requests = requests_of(scenario)
    torch.set_num_threads(common.CORES)
    graph = Graph(scenario.numbers, getattr(torch, options.dtype))
    graph.apply(common.base_graph(scenario.market))
    read = stock(graph) if options.stock else TwoHops(graph)
    read(requests[-1])

    seconds = scenario.seconds / len(options.batches)
    runs = [serve(read, cycle(requests), batch, seconds) for batch in options.batches]
    figures, asked, answers = zip(*runs, strict=True)
    common.report(
        options,
        {
            "runs": figures,
            "peak_memory_gib": common.peak_memory_gib(),
            **common.check(scenario, [], np.concatenate(asked), torch.cat(answers).numpy()),
        },
    )


if __name__ == "__main__":
    main()
