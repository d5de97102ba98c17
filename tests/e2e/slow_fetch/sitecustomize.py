"""If this folder is on PYTHONPATH, a worker's download lasts while the file FETCH_GATE exists."""

import asyncio
import os
import sys

if "graphtide.node.worker" in sys.orig_argv:
    from graphtide.snapshots.saving import Snapshots

    fetch, gate = Snapshots.fetch, os.environ["FETCH_GATE"]

    async def slow_fetch(*arguments, **options):
        image = await fetch(*arguments, **options)
        while await asyncio.to_thread(os.path.exists, gate):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return image

    Snapshots.fetch = slow_fetch
