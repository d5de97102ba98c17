"""`graphtide`, but the cluster seems to take no time after `LATEST_TIME` in the environment.

A real clock's limit moves by itself, so a test could not know on which side of it a row was read.
"""

import os

from graphtide.__main__ import main as run_command
from graphtide.connectors.exactly_once import Sender
from graphtide.connectors.postgres import first_copy
from graphtide.connectors.postgres.held_table import HeldTable
from graphtide.connectors.postgres.memo import remember


async def accepts_time(sender: Sender, time: int) -> bool:
    sender.latest_time = int(os.environ["LATEST_TIME"])
    return time <= sender.latest_time


if __name__ == "__main__":
    Sender.accepts_time = accepts_time
    if "LISTS_NO_ROWS" in os.environ:  # as up to 0.6.0
        HeldTable.add = HeldTable.begin = lambda *_: None
        first_copy.remember = lambda stream, lists_all_held=False, **rest: remember(stream, **rest)
    run_command()
