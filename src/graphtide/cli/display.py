"""How progress and status look on a terminal."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NoReturn

from rich.console import Console, Group
from rich.filesize import decimal
from rich.live import Live
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn
from rich.table import Column, Table
from rich.text import Text

from graphtide.cluster.status import ClusterStatus, NodeStatus
from graphtide.metadata.summary import ModelState, ModelSummary
from graphtide.metadata.worker_status import WorkerStatus, failing_sources, refusal_of
from graphtide.node.rates import Rates, rates_by_node
from graphtide.snapshots.copies import oldest_age_s
from graphtide.system.progress import Report

WATCHED_ROWS = 40
WATCHED_WORKERS_PER_S = 100
MODEL_STYLES = {"fresh": "green", "stale": "yellow", "down": "red"}
STATE_STYLES = {"running": "green", "paused": "yellow", "down": "red", "unknown": "dim"}


@contextmanager
def progress_bar(
    activity: str = "checking the model and the graph", plain_interval_s: float = math.inf
) -> Iterator[Report]:
    """A bar on standard error that disappears afterwards. Without a terminal, a line at times."""
    line_due_s = time.monotonic() + plain_interval_s
    console = Console(stderr=True)
    columns = BarColumn(), TaskProgressColumn(), TimeElapsedColumn()
    text = TextColumn("{task.description}", markup=False)
    with Progress(
        *columns, text, console=console, transient=True, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task(activity, total=None)

        def report(activity: str, fraction: float | None) -> None:
            nonlocal line_due_s
            if bar.disable and time.monotonic() >= line_due_s:
                line_due_s = time.monotonic() + plain_interval_s
                console.out(activity, "" if fraction is None else f"({fraction:.0%})")
            bar.tasks[task].total = None if fraction is None else 1.0
            bar.update(task, description=activity, completed=fraction or 0.0)

        yield report


def print_status(status: ClusterStatus) -> None:
    table = Table("node", "state", "pids", "doing", "cores", box=None, pad_edge=False)
    for node in status.nodes:
        pids = " ".join(map(str, node.pids))
        table.add_row(node.name, _state(node), pids, _doing(node, status), _cores(node))
    console = Console(highlight=False)
    console.print(_headline(status), soft_wrap=True)
    for warning in _warnings(status):
        console.print(warning, soft_wrap=True)
    if (age_s := oldest_age_s(status.snapshots)) is not None:
        size = decimal(sum(each.size_bytes for each in status.snapshots if each))
        console.print(f"snapshots: {size}, the oldest saved {age_s:,.0f} s ago")
    for name, lag in (status.sequencer.source_lags if status.sequencer else {}).items():
        if name not in failing_sources(status.sequencer):
            console.print(Text(f"source {name}: at most {lag.lag_s:.1f} s ahead"), soft_wrap=True)
    if status.missed_removals:
        console.print(f"removals that found no such edge: {status.missed_removals:,}")
    if status.clock:
        counts = f"{status.expired_edges:,} expired, {status.too_old_edges:,} too old when written"
        console.print(f"clock: {status.clock}; edges: {counts}", soft_wrap=True, emoji=False)
    for line in _model_lines(status.model) if status.model else ():
        console.print(Text(line), soft_wrap=True)
    for each in status.models if len(status.models) > 1 else ():
        console.print(_model_state(each), soft_wrap=True)
    console.print(table)


def watch_status(look: Callable[[], ClusterStatus]) -> NoReturn:
    """Redraw the status with rates, or without a terminal print it again, until interrupted."""
    console = Console(highlight=False)
    earlier: list[WorkerStatus] = []
    earlier_s = -math.inf
    with Live(console=console, auto_refresh=False) as live:
        while True:
            asked_s, status = time.monotonic(), look()
            workers = [node.worker for node in status.nodes if node.worker]
            rates = rates_by_node(earlier, workers, asked_s - earlier_s)
            frame = Group(
                _headline(status) + _totals(workers, rates),
                *_warnings(status),
                _busy(status, rates),
            )
            if console.is_terminal:
                live.update(frame, refresh=True)
            else:
                console.print(frame, "")
            earlier, earlier_s = workers, asked_s
            interval_s = max(1.0, len(workers) / WATCHED_WORKERS_PER_S)
            time.sleep(max(0.0, asked_s + interval_s - time.monotonic()))


def _headline(status: ClusterStatus) -> str:
    if {node.state for node in status.nodes} == {"down"}:
        return "[red]stopped[/]; `graphtide up` starts it again"
    troubles = [f"[yellow]waiting for {status.amiss}[/]"] if status.amiss else []
    if refusal := refusal_of(status.sequencer):
        troubles.append(f"[yellow]{refusal}[/]")
    if status.audit_failures:
        troubles.insert(0, "[red]degraded[/]; run `graphtide verify`")
    elif status.amiss and (status.skipped or failing_sources(status.sequencer)):
        troubles.insert(0, "[red]degraded[/]")
    health = "; ".join(troubles) or "[green]healthy[/]"
    if short := ", ".join(each.resource for each in status.short):
        health += f"; [yellow]short of {short}[/]"
    if shared := ", ".join(status.shared_machines):
        health += f"; [yellow]losing {shared} would stop more than one replica[/]"
    return f"position {status.position}, {health}"


def _model_lines(model: ModelSummary) -> Iterator[str]:
    yield f"model {model.name}: {model.description}"
    if model.vertex_types:
        yield f"vertex types: {', '.join(each.name for each in model.vertex_types)}"
        yield f"edge types: {', '.join(' '.join(each.kind) for each in model.edge_types)}"


def _model_state(model: ModelState) -> Text:
    role = "default" if model.is_default else "candidate"
    role += "" if model.name == model.model else f" {model.name!r}"
    at = "" if model.position is None else f" at {model.position}"
    replicas = ", ".join(map(str, model.replicas))
    state = f"{model.state}{at}", MODEL_STYLES[model.state]
    about = "" if model.is_default else f": {model.description}"
    return Text.assemble(f"{role} is ", state, f", in replica {replicas}; {model.model}{about}")


def _warnings(status: ClusterStatus) -> list[Text]:
    """And after them what is short, and where the windows' time goes."""
    lines = [*(f"warning: {each}" for each in status.warnings), *map(str, status.short)]
    costs = (Text(str(each)) for each in status.costliest_writes)
    return [*(Text(line, style="yellow") for line in lines), *costs]


def _totals(workers: list[WorkerStatus], rates: dict[str, Rates]) -> str:
    updates: dict[int, float] = defaultdict(float)  # by replica, each of which takes them all
    for worker in workers:
        if worker.assignment and worker.node in rates:
            updates[worker.assignment.replica] += rates[worker.node].updates
    ids = sum(each.ids for each in rates.values())
    return f", {max(updates.values()):,.0f} updates/s, {ids:,.0f} ids read/s" if updates else ""


def _busy(status: ClusterStatus, rates: dict[str, Rates]) -> Table:
    """If there are too many nodes for a screen, those in trouble come first."""
    numbers = (Column(name, justify="right") for name in ("cores", "lag", "cpu", "ids/s"))
    table = Table("node", "state", "doing", *numbers, box=None, pad_edge=False)
    nodes = status.nodes
    if len(nodes) > WATCHED_ROWS:
        nodes = sorted(nodes, key=lambda node: (not node.problem, _is_well(node)))[:WATCHED_ROWS]
        table.caption = f"and {len(status.nodes) - WATCHED_ROWS} more"
    for node in nodes:
        lag_s, own = node.worker and node.worker.lag_s, rates.get(node.name)
        cores = node.worker.cores if node.worker else 1
        work = (f"{own.cpu / cores:.0%}", f"{own.ids:,.0f}") if own else ()
        lag = f"{lag_s:.2f} s" if lag_s else ""
        table.add_row(node.name, _state(node), _doing(node, status), _cores(node), lag, *work)
    return table


def _is_well(node: NodeStatus) -> bool:
    worker = node.worker
    lacks_fresh_rows = worker and worker.assignment and (worker.stale or worker.withheld)
    return node.state == "running" and not lacks_fresh_rows


def _state(node: NodeStatus) -> str:
    return f"[{STATE_STYLES[node.state]}]{node.state}[/]"


def _cores(node: NodeStatus) -> str:
    return str(node.worker.cores) if node.worker else ""


def _doing(node: NodeStatus, status: ClusterStatus) -> str:
    if "gateway" in node.roles:
        return f"serves {status.gateway_url}" if node.state == "running" else ""
    if "relay" in node.roles:
        return "relays reads"
    if status.sequencer and node.name in status.sequencer.crash_looping:
        return "[red]crash loop[/]: its output.log says why"
    worker = node.worker
    if worker is None:
        return f"leads {', '.join(node.leads)}" if node.leads else ""
    if worker.assignment is None:
        return "stands by"
    assignment = f"replica {worker.assignment.replica}, partition {worker.assignment.partition}"
    if worker.fault:
        return f"{assignment}: [red]{worker.fault.cause}[/]"
    return f"{assignment}: {_rows(worker)}"


def _rows(worker: WorkerStatus) -> str:
    if not worker.serving:
        return "[yellow]catching up[/]"
    if worker.withheld:
        return "[red]rows withheld[/]"
    return f"{'[yellow]stale[/]' if worker.stale else 'fresh'} at {worker.published}"
