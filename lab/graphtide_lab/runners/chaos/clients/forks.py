"""Clients that fork."""

import asyncio
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import graphtide
from graphtide_lab.checkers.black_box.record import Handover
from graphtide_lab.runners.chaos.clients.caller import Caller, guarded
from graphtide_lab.runners.chaos.stage import Stage

TRIES = 100
LIMIT_S = 10

# A client's threads are still starting then, and may hold locks that the child inherits. Each try
# is a new interpreter that imports nothing else, since some of that happens only once.
_EARLY_FORK = f"""
import os, signal, sys, graphtide
client = graphtide.connect(sys.argv[1])
if (pid := os.fork()) == 0:
    signal.alarm({LIMIT_S})
    client.read([1])
    client.close()
    os._exit(0)
status = os.waitpid(pid, 0)[1]
client.close()
sys.exit(status != 0)
"""


def forking_client(stage: Stage) -> None:
    """Parent and child write and read at once, through the client that the parent opened."""
    parent, turn = Caller(stage, graphtide.connect), 0
    asyncio.run(parent.connect())

    def in_child(own: Stage) -> None:
        asyncio.run(_write_and_read(Caller(own, graphtide.connect, parent.client), 0))
        parent.client.close()

    while not stage.says("stop"):
        child, now = f"{stage.name}-child-{turn}", time.monotonic()
        stage.recorder.add(Handover(stage.name, now, child, now))
        if (pid := os.fork()) == 0:
            guarded(in_child, Stage(stage.folder, child))
            os._exit(0)
        asyncio.run(_write_and_read(parent, 20 * turn))
        if status := os.waitpid(pid, 0)[1]:
            stage.note("problem", f"{child} ended with status {status}")
        turn += 1


def early_forks(stage: Stage) -> None:
    """On one crowded core, a fork is more likely to fall in the middle of another thread's work."""
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    words = [sys.executable, "-c", _EARLY_FORK, str(stage.dir)]
    with ThreadPoolExecutor(4) as pool:
        if failures := sum(map(bool, pool.map(subprocess.call, [words] * TRIES))):
            stage.note("problem", f"{failures} of {TRIES} children failed, or hung for {LIMIT_S} s")


async def _write_and_read(caller: Caller, first: int) -> None:
    for number, batch in zip(range(first, first + 20), caller.workload.churn(), strict=False):
        await caller.read(caller.workload.to_read(40), timeout_s=0.2)
        await caller.write(number, batch, named=False)
        await asyncio.sleep(0.05)
