"""How soon a change shows when nothing else is happening, on a cluster that is already running.

python -m graphtide_lab.micro.lone_write DIR
"""

import sys
import time

import numpy as np

import graphtide


def main(target: str) -> None:
    random, delays_s = np.random.default_rng(), []
    with graphtide.connect(target) as client:
        for _ in range(200):
            time.sleep(random.uniform(0.1, 0.2))
            ends = random.integers(2**63 - 1, size=2)
            began_s = time.monotonic()
            client.read(ends, at_least=client.add_edges(ends[:1], ends[1:], kind=0))
            delays_s.append(time.monotonic() - began_s)
    p50, p95, p99, most = np.percentile(delays_s, [50, 95, 99, 100]) * 1e3
    print(f"sent to visible: p50 {p50:.0f}, p95 {p95:.0f}, p99 {p99:.0f}, max {most:.0f} ms")


if __name__ == "__main__":
    main(sys.argv[1])
