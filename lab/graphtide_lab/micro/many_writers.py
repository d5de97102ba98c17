"""Acknowledgements' latency when one rate comes from many clients, on a cluster that is running.

python -m graphtide_lab.micro.many_writers DIR WRITERS BATCHES_PER_S [ROWS [SECONDS]]

The load is open loop, and each writer is a client of its own. They share four processes.
"""

import asyncio
import multiprocessing
import sys
import time

import numpy as np
import uvloop

import graphtide

PROCESSES = 4
CONNECTING_S = 6.0
WARMUP_S = 4.0


async def _write(
    target: str, interval_s: float, rows: int, start_s: float, seconds: float
) -> list[float]:
    random, delays_s = np.random.default_rng(), list[float]()
    batches = [random.integers(100_000, size=(2, rows)) for _ in range(8)]

    async def write(number: int, due_s: float) -> None:
        change = client.remove_edges if number % 2 else client.add_edges
        src, dst = batches[number // 2 % len(batches)]
        try:
            await change(src, dst, kind=0)
            delay_s = time.monotonic() - due_s
        except graphtide.Error:
            delay_s = np.inf
        if due_s > start_s + WARMUP_S:
            delays_s.append(delay_s)

    async with await graphtide.connect_async(target) as client, asyncio.TaskGroup() as tasks:
        first_s = start_s + random.uniform(0, interval_s)
        for number in range(int((WARMUP_S + seconds) / interval_s)):
            await asyncio.sleep((due_s := first_s + number * interval_s) - time.monotonic())
            tasks.create_task(write(number, due_s))
    return delays_s


def _run(writers: int, *load: object) -> tuple[list[float], float]:
    async def write_all() -> list[list[float]]:
        return await asyncio.gather(*(_write(*load) for _ in range(writers)))  # type: ignore[arg-type]

    return [delay_s for each in uvloop.run(write_all()) for delay_s in each], time.process_time()


def main(target: str, writers: int, per_s: int, rows: int = 30, seconds: int = 12) -> None:
    load = target, writers / per_s, rows, time.monotonic() + CONNECTING_S, seconds
    parts = [(len(each), *load) for each in np.array_split(range(writers), PROCESSES)]
    with multiprocessing.Pool(PROCESSES) as pool:
        delays_s, cpus_s = zip(*pool.starmap(_run, parts, 1), strict=True)
    all_s = np.concatenate(delays_s)
    p50, p99, most = np.percentile(all_s, [50, 99, 100], method="higher") * 1e3
    print(
        f"{writers} writers, {per_s} batches/s: acknowledged in p50 {p50:.0f}, p99 {p99:.0f}, "
        f"max {most:.0f} ms; {np.isinf(all_s).sum()} failed; "
        f"the busiest load process used {max(cpus_s) / (WARMUP_S + seconds):.2f} cores"
    )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
