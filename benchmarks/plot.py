"""Draws the plots of docs/performance.md from `benchmarks/results/`. Needs the `plots` extra."""

import csv
import json
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

RESULTS = Path(__file__).parent / "results"
DOCS = Path(__file__).parent.parent / "docs"
WORKLOADS = ("steady", "celebrity", "flash-sale", "purge")
FIRST_VERSION = "e8385df"
CURRENT = ("2fc415e", "936ee0d")
FRESH_S, READ_P99_MS = 2, 20
SALE_MOVES_AT_S = range(15, 91, 15)


def plot_freshness() -> None:
    """A point for each run on an EPYC, of the standard model and reads, that had no fault."""
    with (RESULTS / "runs.csv").open() as file:
        runs = [run for run in csv.DictReader(file) if _is_standard(run)]
    figure, panels = plt.subplots(1, 4, figsize=(11, 3.6), sharex=True, sharey=True)
    for workload, panel in zip(WORKLOADS, panels, strict=True):
        chosen = [run for run in runs if run["workload"] == workload]
        current = [run for run in chosen if run["commit"] in CURRENT]
        older = [run for run in chosen if run["commit"] not in CURRENT]
        for quantile, marker in (("max", "^"), ("p50", "o")):
            panel.plot(*_points(older, quantile), marker, color="lightgrey")
            panel.plot(*_points(current, quantile), marker, label=quantile, zorder=3)
        draw_limit(panel, FRESH_S)
        panel.set(title=workload, xlabel="thousand updates/s")
    panels[0].set(ylabel="send to visible, s", ylim=(0, 4))
    panels[-1].legend(loc="upper left")
    figure.tight_layout()
    figure.savefig(DOCS / "freshness.png", dpi=100)


def plot_timelines() -> None:
    figure, panels = plt.subplots(3, 2, figsize=(11, 6), sharex=True, sharey="row")
    for workload, column in zip(("celebrity", "flash-sale"), panels.T, strict=True):
        series = json.loads((RESULTS / f"{workload}-200k.json").read_text())
        visible, read, cpu = column
        visible.plot([ms / 1000 for ms in series["visible_max_ms"]])
        visible.set(title=f"{workload}, 200,000 updates/s", ylim=(0, 2.3))
        draw_limit(visible, FRESH_S)
        read.plot(series["read_p99_ms"])
        read.set(ylim=(0, 33))
        draw_limit(read, READ_P99_MS)
        cpu.plot(series["busiest_worker_percent"], label="busiest in that second")
        cpu.plot(series["mean_worker_percent"], label="mean")
        cpu.set(xlabel="second", ylim=(0, 110))
    labels = "worst send to visible, s", "read p99, ms", "a worker's CPU, %"
    for (celebrity, sale), label in zip(panels, labels, strict=True):
        celebrity.set_ylabel(label)
        for second in SALE_MOVES_AT_S:
            sale.axvline(second, color="grey", linestyle=":")
    panels[2, 0].legend(loc="lower left")
    figure.tight_layout()
    figure.savefig(DOCS / "timelines.png", dpi=100)


def _points(runs: list[dict[str, str]], quantile: str) -> tuple[list[float], list[float]]:
    rates = [int(run["offered"]) / 1000 for run in runs]
    return rates, [int(run[f"visible_{quantile}_ms"]) / 1000 for run in runs]


def _is_standard(run: dict[str, str]) -> bool:
    is_varied = any(option in run["options"] for option in ("--fault", "--read-rate", "--width"))
    return not is_varied and run["commit"] != FIRST_VERSION and run["rig"] != "Xeon"


def draw_limit(panel: Axes, limit: float) -> None:
    panel.axhline(limit, color="red", linestyle="--", linewidth=1)


if __name__ == "__main__":
    plot_freshness()
    plot_timelines()
