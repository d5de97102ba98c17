"""`graphtide`, but the cluster seems to take no time after `LATEST_TIME` in the environment.

A real clock's limit moves by itself, so a test could not know on which side of it a row was read.
"""

import os

from graphtide.__main__ import main as run_command
from graphtide.connectors.exactly_once import Sender
from graphtide.connectors.postgres import first_copy
from graphtide.connectors.postgres.follower import SlotFollower
from graphtide.connectors.postgres.held_table import HeldTable
from graphtide.connectors.postgres.memo import remember
from graphtide.connectors.postgres.pgoutput import Change


async def accepts_time(sender: Sender, time: int) -> bool:
    sender.latest_time = int(os.environ["LATEST_TIME"])
    return time <= sender.latest_time


if __name__ == "__main__":
    Sender.accepts_time = accepts_time
    if "LISTS_NO_ROWS" in os.environ:  # as up to 0.6.0
        HeldTable.add = HeldTable.begin = lambda *_: None
        first_copy.remember = lambda stream, lists_all_held=False, **rest: remember(stream, **rest)
    if "COMPARES_NO_UPDATES" in os.environ:  # as up to 0.8.0
        SlotFollower._require_comparison = lambda *_: None
        Change.checksums = lambda each: tuple(map(each.table.checksum, (each.old, each.new)))
    run_command()
