"""Fuzz every decoder: `python -m graphtide_lab.runners.fuzz [--inputs N] [--jobs J] [TARGET ...]`.

Kernels are compiled afresh with bounds checks, so that a wild index raises. Each run of a target
has a process of its own, and one that dies or hangs is a failure.
"""

import argparse
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from pathlib import Path

os.environ["NUMBA_BOUNDSCHECK"] = "1"
os.environ["XDG_CACHE_HOME"] = str(Path(tempfile.gettempdir()) / f"graphtide-fuzz-{os.getuid()}")

from graphtide_lab.runners.fuzz.running import TARGETS, Tally, fuzz_or_die

INPUTS_PER_RUN = 100_000


def run_apart(name: str, seed: int, inputs: int) -> Tally:
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as process:
        try:
            return process.submit(fuzz_or_die, name, seed, inputs).result()
        except BrokenProcessPool:
            (tally := Tally()).failures[f"died or hung with seed {seed}"] += 1
            return tally


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", default=list(TARGETS))
    parser.add_argument("--inputs", type=int, default=1_000_000, help="for each target")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options, failures = parser.parse_args(), 0
    starts = range(0, options.inputs, INPUTS_PER_RUN)
    sizes = [min(INPUTS_PER_RUN, options.inputs - start) for start in starts]
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = {name: pool.map(partial(run_apart, name), starts, sizes) for name in options.targets}
        for name, results in runs.items():
            tallies = list(results)
            inputs, accepted = sum(t.inputs for t in tallies), sum(t.accepted for t in tallies)
            print(f"{name:20} {inputs:10,} inputs {accepted:10,} accepted", flush=True)
            for tally in tallies:
                for failure, count in tally.failures.most_common(5):
                    print(f"    {count} x {failure}: {tally.examples.get(failure, '')}")
                    failures += count
    sys.exit(f"{failures} failures" if failures else 0)


if __name__ == "__main__":
    main()
