"""One client process. Its arguments are the run's folder and its name: `PART` or `PART-NUMBER`."""

import importlib
import os
import re
import signal
import sys
import threading
from pathlib import Path

from graphtide_lab.runners.chaos.clients.caller import guarded
from graphtide_lab.runners.chaos.stage import Stage

PARTS = {  # a module is imported only by those that it is for
    "first": "readers.first_reader",
    "last": "residents.last_visitor",
    "orders": "writers.named_writer",
    "follows": "writers.named_writer",
    "reviews": "writers.named_writer",
    "views": "writers.automatic_writer",
    "events": "writers.event_writer",
    "steady": "writers.steady_writer",
    "ballast": "writers.ballast_writer",
    "ratings": "writers.ballast_writer",
    "flood": "writers.flooding_writer",
    "storm": "writers.storm_writer",
    "swarm": "writers.swarming_writer",
    "throng": "writers.swarming_writer",
    "glut": "writers.waiting_writer",
    "surplus": "writers.waiting_writer",
    "giants": "writers.waiting_writer",
    "bursts": "writers.bursting_writer",
    "forking": "forks.forking_client",
    "forks": "forks.early_forks",
    "tokens": "readers.token_reader",
    "tireless": "readers.tireless_reader",
    "ranker": "readers.concurrent_reader",
    "search": "readers.concurrent_reader",
    "watcher": "readers.steady_reader",
    "challenger": "readers.candidates_reader",
    "prober": "readers.prober",
    "crowd": "readers.crowding_reader",
    "stamps": "timed.stamping_writer",
    "scorer": "timed.scorer",
    "inspector": "timed.inspector",
    "winder": "timed.winder",
    "resident": "residents.resident",
    "visitor": "residents.visitor",
    "posts": "gateway.http_writer",
    "gets": "gateway.http_reader",
    "dumps": "commands.dumper",
    "backups": "commands.backer_up",
    "ingest": "commands.ingester",
    "status": "commands.status_watcher",
    "feast": "commands.feast_reader",
    "metronome": "commands.metronome",
    "kafka": "sources.kafka",
    "postgres": "sources.postgres",
    "hostile": "hostile.hostile_guest",
}


def _end_with_the_run() -> None:
    os.read(0, 1)
    os.killpg(0, signal.SIGKILL)  # this client's own group


if __name__ == "__main__":
    threading.Thread(target=_end_with_the_run, daemon=True).start()
    stage = Stage(Path(sys.argv[1]), sys.argv[2])
    module, function = PARTS[re.sub(r"-\d+$", "", stage.name)].split(".")
    guarded(getattr(importlib.import_module(f"{__package__}.{module}"), function), stage)
