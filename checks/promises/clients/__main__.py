"""One client process: `python -m checks.promises.clients FOLDER NAME`."""

import asyncio
import sys
from pathlib import Path

import uvloop

from checks.promises.clients.context import Context
from checks.promises.clients.gateway import Gateway
from checks.promises.clients.readers import Reader, follow, roam
from checks.promises.clients.writers import Writer
from checks.promises.workload import WRITERS


async def bulk(context: Context) -> None:
    """Half of the steady load. One has the admin token, and goes round the proxies."""
    configuration, name = context.configuration, context.name
    async with context.connect("admin" if name == "bulk-0" else "write") as client:
        await asyncio.gather(
            Writer(context, client, name).run(
                configuration.updates_per_s / 2 / (2.1 * WRITERS[name]), 32
            ),
            Reader(context, client, name, 200).run(configuration.ids_per_s / 2 / 200, 64),
        )


async def probe(context: Context) -> None:
    """Small, steady calls, by which the cost of a fault is timed."""
    async with context.connect("write") as client, asyncio.TaskGroup() as group:
        group.create_task(Writer(context, client, "probe").run(20, 400))
        group.create_task(Writer(context, client, "unnamed").run(5, 20))
        group.create_task(Reader(context, client, "probe", 50).run(20, 200))
        if context.configuration.followers:
            group.create_task(Writer(context, client, "giant").run(0.2, 1))
        if context.configuration.candidates:
            group.create_task(Reader(context, client, "candidate", 100).run(20, 50, "candidate"))


async def flood(context: Context) -> None:
    async with context.connect("write") as client:
        await Writer(context, client, "flood").run(100, 40, "burst")


async def crowd(context: Context) -> None:
    async with context.connect("read") as client:
        await Reader(context, client, "crowd", 4000).run(300, 100, "burst")


async def http(context: Context) -> None:
    await asyncio.gather(
        Writer(context, Gateway(context), "http").run(5, 1),
        Reader(context, Gateway(context), "http", 30).run(10, 1),
    )


CLIENTS = {"bulk-0": bulk, "bulk-1": bulk, "probe": probe, "flood": flood, "crowd": crowd}
CLIENTS |= {"http": http, "roamer": roam, "feed": follow}

if __name__ == "__main__":
    uvloop.run(CLIENTS[sys.argv[2]](Context(Path(sys.argv[1]), sys.argv[2])))
