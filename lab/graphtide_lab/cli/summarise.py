"""The `summarise` command."""

import csv
import json
import math
import sys
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer

from graphtide_lab.runners import summaries


def summarise(
    runs: Annotated[list[Path], typer.Argument(help="What `--json` wrote.")],
    timeline: Annotated[bool, typer.Option(help="Print series by the second, as JSON.")] = False,
) -> None:
    """Print runs of `bench`, `bench-fleet` or `soak` as rows for `benchmarks/results/`."""
    outcomes = [json.loads(path.read_text()) for path in runs]
    if timeline:
        for outcome in outcomes:
            print(json.dumps(summaries.timeline(outcome), separators=(",", ":")))
        return
    rows = [row for outcome in outcomes for row in summaries.rows(outcome)]
    writer = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


def timeline(
    file: Annotated[Path, typer.Argument(exists=True, help="What GRAPHTIDE_LAB_TIMELINE named.")],
    since: Annotated[float, typer.Option(help="Seconds after the first write.")] = 0,
    seconds: Annotated[float, typer.Option(help="How many to take from there.")] = math.inf,
) -> None:
    """Print where the large rig's worker spent its time, and each phase's long tail."""
    from graphtide_lab.runners.bench.time_table import time_table
    from graphtide_lab.runners.bench.timeline import read_timeline

    pairs = pairwise(read_timeline(file))
    windows = [each for before, each in pairs if each.position > before.position]
    first_s = windows[0].phases[-1].ended_s + since
    taken = [each for each in windows if 0 <= each.phases[0].began_s - first_s < seconds]
    print(*time_table(taken), sep="\n")
