"""The `summarise` command."""

import csv
import json
import sys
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
