"""`graphtide`, but as up to 0.9.0 it sets aside and lists a row that is dated too far ahead.

That is any time after `LATEST_TIME` in the environment.
"""

import os

from graphtide.__main__ import main as run_command
from graphtide.connectors.postgres import first_copy, replication
from graphtide.connectors.postgres.follower import SlotFollower
from graphtide.connectors.postgres.pgoutput import Change
from graphtide.connectors.streams import Stream

if __name__ == "__main__":
    Stream._accepts_time = lambda _, time: time <= int(os.environ["LATEST_TIME"])
    first_copy.ALL_HELD = replication.ALL_HELD = True
    if "COMPARES_NO_UPDATES" in os.environ:  # as up to 0.8.0
        SlotFollower._require_comparison = lambda *_: None
        Change.checksums = lambda each: tuple(map(each.table.checksum, (each.old, each.new)))
    run_command()
