"""What `summarise.py` and `summarise_fleet.py` share: some columns, and their command line."""

import argparse
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def load_columns(outcome: Json, traffic: Json) -> Json:
    scenario = outcome["scenario"]
    return {
        "seconds": scenario["seconds"],
        "offered": round(scenario["updates_per_second"]),
        "saved": traffic["updates_per_second"],
        "ids_read": traffic["ids_read_per_second"],
        "holds": "yes" if outcome["holds"] else "no",
        "refused": traffic["refused_writes"],
        "ack_p99_ms": round(traffic["ack"]["p99"]),
    }


def visibility_columns(traffic: Json) -> Json:
    return {f"visible_{name}_ms": round(ms) for name, ms in traffic["send_to_visible"].items()}


def harm_columns(traffic: Json) -> Json:
    return {
        "stale_reads": traffic["stale_reads"],
        "failed_reads": traffic["failed_reads"],
        "unmarked_stale_reads": traffic["silently_stale_reads"],
        "backward_rows": traffic["backward_rows"],
    }


def service_series(seconds: list[Json]) -> Json:
    return {
        "visible_max_ms": [round(second["send_to_visible"]["max"]) for second in seconds],
        "read_p99_ms": [round(second["read"]["p99"]) for second in seconds],
    }


def main(usage: str, row: Callable[[Json], Json], timeline: Callable[[Json], Json]) -> None:
    """Print a line for each run that the command line names."""
    parser = argparse.ArgumentParser(description=usage)
    parser.add_argument("runs", type=Path, nargs="+")
    parser.add_argument("--timeline", action="store_true")
    options = parser.parse_args()
    for path in options.runs:
        outcome = json.loads(path.read_text())
        if options.timeline:
            print(json.dumps(timeline(outcome), separators=(",", ":")))
        else:
            print(*row(outcome).values(), sep=",")
