"""The `graphtide-lab` command."""

import typer

from graphtide.cli.main import run
from graphtide_lab.cli import (
    bench,
    bench_fleet,
    chaos,
    interfaces,
    overload,
    simulate,
    soak,
    summarise,
    windows,
)

app = typer.Typer(
    help="Try, measure and break Graphtide, on clusters that these commands start themselves.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command()(bench.demo)
app.command()(bench.bench)
app.command()(bench.rated)
app.command()(overload.overload)
app.command()(windows.windows)
app.command()(windows.yardstick)
app.command()(interfaces.interfaces)
app.add_typer(bench_fleet.app, name="bench-fleet")
app.command()(soak.soak)
app.add_typer(chaos.app, name="chaos")
app.command()(simulate.simulate)
app.command()(summarise.summarise)
app.command()(summarise.timeline)


def main() -> None:
    run(app, "graphtide-lab")
