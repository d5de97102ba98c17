"""`graphtide-lab simulate`."""

import os
from collections import Counter
from datetime import timedelta
from functools import partial
from typing import Annotated

import typer


def simulate(
    seeds: Annotated[int, typer.Option(min=1, help="How many trials to run.")] = 1000,
    first_seed: Annotated[int, typer.Option(min=0, help="The seed of the first.")] = 0,
    # Covers every kind of layer: 11 of 1,200 such trials once failed, 5 of which passed with the
    # stand-in. Off because each new architecture is compiled first; that time was not measured.
    # Turn it on after changing a kernel. See journal/one-form-of-layer.md.
    any_model: Annotated[bool, typer.Option(help="Give each trial a random architecture.")] = False,
    times: Annotated[bool, typer.Option(help="Give edges times, and let them expire.")] = False,
    latest: Annotated[int | None, typer.Option(min=1, help="Only so many arcs count.")] = None,
) -> None:
    """Crash and delay the dataflow's workers in a simulator, and check every answer."""
    from concurrent.futures import ProcessPoolExecutor

    from rich.progress import track

    from graphtide import Keep
    from graphtide.dataflow.warmup import compile_kernels
    from graphtide.model.files import load_model, stand_in
    from graphtide_lab.runners.simulator.times import WITHIN_MS
    from graphtide_lab.runners.simulator.trial import run_trial

    if (times or latest) and any_model:
        raise typer.BadParameter("--times and --latest need the stand-in, so leave out --any-model")
    within = timedelta(milliseconds=WITHIN_MS) if times else None
    keep = Keep(within, latest) if times or latest else None
    compile_kernels(load_model(stand_in(keep=keep)))
    trial = partial(run_trial, any_model=any_model, keep=keep)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = pool.map(trial, range(first_seed, first_seed + seeds), chunksize=10)
        events = sum(track(trials, "simulating", seeds, transient=True), Counter[str]())
    counts = ", ".join(f"{name.replace('_', ' ')} {count:,}" for name, count in events.items())
    typer.echo(f"{seeds:,} trials, and no violation: {counts}")
