"""What one update on a celebrity costs, in the dataflow's own counters, as its following grows.

python -m graphtide_lab.micro.fan_out
"""

from collections import Counter
from dataclasses import asdict

import numpy as np
from numpy.typing import ArrayLike

from graphtide import Op, Updates
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Replica

WORKERS, CELEBRITY, TRIALS = 8, 0, 20
COLUMNS = ("rows_sent", "deltas", "arcs_scanned", "segments_repaired", "outputs")
MODEL = load_model(stand_in())


def write(
    replica: Replica, op: Op, src: ArrayLike, features: ArrayLike | None = None
) -> Counter[str]:
    """Apply one batch as one window, and return the work that all workers did."""

    def counted() -> Counter[str]:
        return sum((Counter(asdict(worker.counters)) for worker in replica.workers), Counter())

    src, before = np.atleast_1d(src), counted()
    updates = Updates(np.full(len(src), op), src, np.full(len(src), CELEBRITY), None, features)
    replica.log.batches.append(check(updates, MODEL.schema))
    replica.run_until_quiet()
    return counted() - before


def main() -> None:
    print(f"| followers | update | {' | '.join(COLUMNS)} |\n{'|---' * (2 + len(COLUMNS))}|")
    for followers in (1_000, 10_000, 100_000, 1_000_000, 2_000_000):
        replica, random = Replica(MODEL, WORKERS, 0), np.random.default_rng(0)
        ids = np.arange(1, followers + 1)
        features = random.standard_normal((followers, 16), np.float32)
        write(replica, Op.SET_FEATURES, ids, features)
        write(replica, Op.ADD_EDGE, ids)
        holders = ids[np.argsort(-features[:, 0])[:TRIALS]]
        anyone = random.choice(ids, TRIALS, replace=False)
        for name, op, sources in [
            ("a follower leaves", Op.REMOVE_EDGE, anyone),
            ("a follower joins", Op.ADD_EDGE, anyone),
            ("the holder of a maximum leaves", Op.REMOVE_EDGE, holders),
        ]:
            work = sum((write(replica, op, source) for source in sources), Counter[str]())
            means = " | ".join(f"{work[column] / TRIALS:,.1f}" for column in COLUMNS)
            print(f"| {followers:,} | {name} | {means} |", flush=True)


if __name__ == "__main__":
    main()
