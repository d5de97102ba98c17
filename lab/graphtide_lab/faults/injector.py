"""Carries out a scenario's faults, one after another, and records each.

The guarantees assume that one log node fails at a time, so each fault waits for `status` to be
healthy. One with `overlaps=1` is followed by the next as soon as the log has its copies.
"""

import contextlib
import inspect
import itertools
import logging
import math
import random
import threading
import time
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.model.files import stand_in
from graphtide.protocol.errors import InvalidInput
from graphtide.system.locks import exclusive
from graphtide_lab.checkers.black_box.record import Fault
from graphtide_lab.faults import (  # noqa: F401 (each adds to FAULTS)
    of_disks,
    of_links,
    of_processes,
    of_users,
    places,
)
from graphtide_lab.faults.background import in_background
from graphtide_lab.faults.cluster import FAULTS, ROLES, Cluster, is_healthy, paused, workers

# Each works while a file of its name exists.
LOADS = ("storm", "crowd", "swarm", "throng", "glut", "surplus", "giants")
FALLING_BEHIND_S = {"glut": 8, "surplus": 12}  # writes are paced only once slowed workers lag
SIZES = (1, 2, 3, 4, 5)  # that replacements choose among

logger = logging.getLogger(__name__)


class Step(NamedTuple):
    text: str  # without its options
    loads: list[str]
    kind: str
    role: str
    words: list[str]
    options: dict[str, float]  # for the fault itself, which is `seconds` at most
    overlaps: bool
    write_gap_limit_s: float

    @staticmethod
    def parse(line: str) -> "Step":
        text = " ".join(word for word in line.split() if "=" not in word)
        *loads, rest = text.split("+")
        kind, *words = rest.split()
        role = words.pop(0) if words and words[0] in ROLES else ""
        try:
            pairs = (word.split("=") for word in line.split() if "=" in word)
            options = {name: float(value) for name, value in pairs}
            overlaps, gap = options.pop("overlaps", 0), options.pop("gap", math.inf)
            inspect.signature(FAULTS[kind]).bind("cluster", *role.split(), *words, **options)
        except (KeyError, TypeError, ValueError) as error:
            raise InvalidInput(f"{line!r} is not a fault ({error}): see `chaos list`") from error
        if unknown := set(loads) - set(LOADS):
            raise InvalidInput(f"no load is called {min(unknown)}; choose from {LOADS}")
        return Step(text, loads, kind, role, words, options, bool(overlaps), gap)


def inflict_all(cluster: Cluster) -> None:
    steps, after_overlap = list(map(Step.parse, cluster.scenario.faults)), False
    replacing = in_background(partial(_keep_replacing, cluster))
    with replacing if cluster.scenario.replaces else contextlib.nullcontext():
        for step in steps:
            overlaps = step.overlaps and step is not steps[-1]
            _inflict(cluster, step._replace(overlaps=overlaps), after_overlap)
            after_overlap = overlaps
            time.sleep(0 if overlaps else random.uniform(*cluster.scenario.rest_s))


def _inflict(cluster: Cluster, step: Step, after_overlap: bool) -> None:
    start, whole, is_replacing = time.monotonic(), math.inf, cluster.scenario.replaces
    lock = exclusive(ClusterFolder.at(cluster.dir).lock)  # so that the victim is not retired
    with lock if is_replacing else contextlib.nullcontext():
        status = cluster.status() if after_overlap or is_replacing else cluster.wait_until_healthy()
        cluster.keep_logs()
        nodes = [cluster.choose(step.role, status)] if step.role else []
        text = " ".join([step.text, *(node["name"] for node in nodes)])
        with _loaded(cluster, step.loads):
            logger.info("%s", text)
            began = time.monotonic()
            FAULTS[step.kind](cluster, *nodes, *step.words, **step.options)
            over = time.monotonic()
    # After an overlap, a worker that is still recovering may hold writes back.
    limit_s = step.write_gap_limit_s if is_healthy(status) else math.inf
    try:
        cluster.wait_until((lambda now: now["log_has_copies"]) if step.overlaps else is_healthy)
        whole = time.monotonic()
    finally:
        cluster.recorder.add(Fault(text, start, began, over, whole, limit_s))


@contextlib.contextmanager
def _loaded(cluster: Cluster, loads: list[str]) -> Iterator[None]:
    for load in loads:
        (cluster.folder / load).touch()
    with contextlib.ExitStack() as stack:
        if overloads := FALLING_BEHIND_S.keys() & loads:
            stack.enter_context(in_background(partial(_slow_the_workers, cluster)))
            time.sleep(max(FALLING_BEHIND_S[load] for load in overloads))
        time.sleep(random.uniform(3, 4) if loads else 0)
        yield
        time.sleep(3 if loads else 0)
    for load in loads:
        (cluster.folder / load).unlink()


def _slow_the_workers(cluster: Cluster, stop: threading.Event) -> None:
    """So that one client can write more than they apply."""
    pids = [worker["pid"] for worker in workers(cluster.status())]
    while not stop.wait(0.01):
        with paused(pids):
            time.sleep(0.08)


def _keep_replacing(cluster: Cluster, stop: threading.Event) -> None:
    """Changes both size and model, then the size, then the model. The last is seen through."""
    rng = random.Random(cluster.scenario.seed)
    size = sum(node.startswith("worker") for node in cluster.scenario.nodes)
    size //= 2 if "--replicas 2" in cluster.scenario.up else 1
    for turn in itertools.count():
        workers = rng.choice([each for each in SIZES if each != size]) if turn % 3 != 2 else None
        model = stand_in(seed=1 + turn) if turn % 3 != 1 else None
        if model is not None:
            (cluster.folder / f"model-{turn}.safetensors").write_bytes(model)
        serving = local.replace(cluster.dir, Wish(workers, model=model), timeout_s=300)
        size = serving.workers
        cluster.note("replacement")
        logger.info("now serving model %s on %d workers", serving.model, size)
        if stop.is_set():
            return
