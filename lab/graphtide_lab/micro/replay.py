"""How many queries `graphtide replay` answers in a second, with one after every event.

python -m graphtide_lab.micro.replay [--shares 1] [--events N] [--width 64] [--cores 8] [CASE...]

The graph is the benchmark's, with its edges spread over 30 days, and events go on at that pace.
Each query is for one end of the event before it, so half are for listings, drawn by popularity.
The time is that of the whole command, less loading the graph and the kernels. Some queries are then
replayed alone, which takes a window for each and no overlay, and must get the same bits.
"""

import argparse
import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide import Keep, Op
from graphtide.connectors.replay.command import ReplayInputs, replay
from graphtide.model.files import load_model, stand_in
from graphtide.tables.arrow import embedding_column
from graphtide_lab.workloads.marketplace import Marketplace

MONTH = timedelta(days=30)
ADDITIONS, CHURN = (1.0, 0.0, 0.0), (0.44, 0.44, 0.12)  # the shares of ops 0 to 2
CASES = {
    "additions": (None, ADDITIONS),
    "churn": (None, CHURN),
    "within": (Keep(within=MONTH), ADDITIONS),
    "latest": (Keep(latest=20), ADDITIONS),
    "all": (Keep(within=MONTH, latest=20), CHURN),
}
CHECKED = 50

_MONTH_MS = MONTH // timedelta(milliseconds=1)


def write_graph(market: Marketplace, folder: Path) -> None:
    numbers, edges = np.arange(market.vertices), market.numbered_edges(np.arange(market.edge_count))
    ages = np.random.default_rng(market.seed).integers(_MONTH_MS, size=market.edge_count)
    ends = {"src": market.ids(edges.buyers), "dst": market.ids(edges.listings)}
    features = embedding_column(market.features_of(numbers))
    for name, columns in {
        "vertices": {"id": market.ids(numbers), "features": features},
        "edges": {**ends, "kind": edges.kinds, "time": (-ages).view("datetime64[ms]")},
    }.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(
            pa.table(columns), folder / name / "0.parquet", 1 << 19, use_dictionary=False
        )


def draw_events(market: Marketplace, count: int, shares: tuple[float, ...]) -> pa.Table:
    random = np.random.default_rng(market.seed + 1)
    op, loaded = random.choice(len(shares), count, p=shares), market.edge_count
    edges = market.numbered_edges(
        random.integers(loaded, size=count) + loaded * (op == Op.ADD_EDGE)
    )
    at = (1 + np.arange(count)) * max(2, _MONTH_MS // loaded)
    ends = {"src": market.ids(edges.buyers), "dst": market.ids(edges.listings)}
    features = embedding_column(random.standard_normal((count, market.width), np.float32))
    others = {"kind": edges.kinds, "features": features, "at": at.view("datetime64[ms]")}
    return pa.table({"op": op, **ends, **others})


def measure(market: Marketplace, case: str, count: int, cores: int, folder: Path) -> bool:
    keep, shares = CASES[case]
    model, events = (
        load_model(stand_in(market.width, keep=keep)),
        draw_events(market, count, shares),
    )
    ids = np.where(np.arange(count) % 2, events["src"], events["dst"])
    queries = pa.table({"id": ids, "time": events["at"].to_numpy() + 1})
    inputs = ReplayInputs(folder / "graph", [folder / "events.parquet"], folder / "queries.parquet")
    pq.write_table(events, inputs.events[0])
    target, firsts_s = folder / "out.parquet", dict[str, float]()

    def answers(asked: pa.Table) -> pa.Table:
        def report(activity: str, _: float | None) -> None:
            firsts_s.setdefault(activity, time.monotonic())

        firsts_s.clear()
        pq.write_table(asked, inputs.queries)
        replay(model, inputs, target, cores, report)
        report("done", None)
        return pq.read_table(target)["embedding"]

    checked = np.random.default_rng(market.seed).choice(count, CHECKED)
    # Dense queries at first, so that the overlays' kernels are loaded too.
    alone = answers(queries.take(np.append(checked, np.arange(100))))[:CHECKED]
    began_s = time.monotonic()
    is_right: bool = answers(queries).take(checked).equals(alone)
    rate = count / (firsts_s["done"] - firsts_s["replaying"])
    in_all_s = firsts_s["done"] - began_s
    print(f"| {case} | {rate:,.0f} | {in_all_s:.1f} | {'yes' if is_right else 'NO'} |", flush=True)
    return is_right


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    for name, default in ("shares", 1), ("events", 200_000), ("width", 64), ("cores", 8):
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    market = Marketplace(shares=given.shares, seed=time.time_ns() % 2**31, width=given.width)
    print("| case | queries/s | with loading, s | the same bits |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory(prefix="graphtide-") as folder:
        write_graph(market, Path(folder, "graph"))
        found = [
            measure(market, each, given.events, given.cores, Path(folder)) for each in given.cases
        ]
    sys.exit(not all(found))


if __name__ == "__main__":
    main()
