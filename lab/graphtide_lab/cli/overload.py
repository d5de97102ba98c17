"""The command that offers one worker several times its capacity."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from graphtide_lab.cli.bench import JsonFile, Scale, exit_with, write_json

SHARES = {16: 8, 128: 2}  # by width


def overload(
    cases: Annotated[
        list[str] | None,
        typer.Argument(help="Such as 16-writes-2x-warm, '128-*-4x-cold' or 16-dump (default all)."),
    ] = None,
    shares: Annotated[
        int | None, typer.Option(min=1, help="By default 8 at width 16, and 2 at width 128.")
    ] = None,
    cores: Annotated[int, typer.Option(min=1, help="Of the worker. The log gets two more.")] = 2,
    scale: Scale = 1.0,
    capacities: Annotated[
        Path | None,
        typer.Option(help="Keeps the capacities, so that later runs need not find them."),
    ] = None,
    json: JsonFile = None,
) -> None:
    """Find a worker's warm capacity, then offer it 2 or 4 times that: warm, cold or nearly full."""
    from graphtide_lab.runners.overload import table
    from graphtide_lab.runners.overload.cases import Flood, chosen_cases
    from graphtide_lab.runners.overload.judging import missed
    from graphtide_lab.runners.overload.run import Capacities, WorkerShape, find_capacity, run_case

    chosen, kept = chosen_cases(cases or ["*"]), list[Capacities]()
    if capacities and capacities.exists():
        kept = msgspec.json.decode(capacities.read_bytes(), type=list[Capacities])
    known, used, results = {each.shape: each for each in kept}, {}, {}
    for case in chosen:
        shape = WorkerShape(case.width, shares or SHARES[case.width], scale, cores)
        worker = used[shape] = known.setdefault(shape, Capacities(shape))
        while case.flood not in worker.mixes:
            find_capacity(worker, list(Flood)[len(worker.mixes)])
            write_json(capacities, list(known.values()))
            typer.echo(table.capacity_line(worker), err=True)
        results[case] = run_case(case, worker)
        typer.echo(table.case_line(case, results[case]), err=True)
        write_json(json, {"capacities": list(used.values()), "cases": list(results.values())})
    lines = [table.case_line(case, found) for case, found in results.items()]
    typer.echo("\n".join([*map(table.capacity_line, used.values()), table.HEADER, *lines]))
    is_right = all(found.is_right for found in results.values())
    exit_with(is_right and not any(missed(*each) for each in results.items()), is_right)
