"""One run, as its operator sees it: start, a calm, faults and rollouts, and a last look."""

import json
import math
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import graphtide
from checks.promises import models
from checks.promises.configurations import Plan
from checks.promises.faults import OF_OTHERS, OF_SEVERAL, OF_THE_LOG, Card, Faults
from checks.promises.fleet import PATIENCE_S, Fleet, GaveUp, replicas
from checks.promises.record import Episode, Held, Read, matrix, rows_of
from checks.promises.workload import Workload

WARMING_S, CALM_S = 10, 15
HOSTS = {"bulk-0": 0, "probe": 0, "flood": 0, "http": 0, "bulk-1": 1, "crowd": 1, "roamer": 1}


class Run:
    def __init__(self, folder: Path, plan: Plan) -> None:
        self._folder, self._plan, self._workload = folder, plan, Workload(plan)
        (folder / "signals").mkdir(parents=True)
        (folder / "plan").write_bytes(pickle.dumps(plan))
        models.export_all(plan, folder)
        self._workload.save_first_graph(folder / "graph")
        self._fleet = Fleet(folder, plan.configuration)
        self._clients: dict[str, subprocess.Popen] = {}
        self._is_over = threading.Event()

    def run(self) -> None:
        try:
            self._start()
            try:
                self._inflict_faults()
            except GaveUp as error:
                self._fleet.note("problem", str(error))
            self._look_at_the_end()
        except (GaveUp, graphtide.Error, subprocess.TimeoutExpired) as error:
            self._fleet.note("problem", str(error))
        finally:
            self._fleet.kill(*self._fleet.running)
            for client in self._clients.values():
                client.kill()
        self._search_logs()

    def _start(self) -> None:
        fleet, configuration, folder = self._fleet, self._plan.configuration, self._folder
        fleet.command("compile", "--model", folder / "model-0.safetensors")
        for node in fleet.nodes:
            fleet.start(node)
        size = "--replicas", configuration.replicas, "--workers", configuration.workers
        fleet.command(
            "init", *size, "--model", folder / "model-0.safetensors", "--graph", folder / "graph"
        )
        for name, host in (HOSTS | ({"feed": 1} if configuration.has_feed else {})).items():
            command = [sys.executable, "-m", "checks.promises.clients", str(folder), name]
            self._clients[name] = fleet.machines.start(
                f"clients-{host}", command, folder / f"{name}.out"
            )
        time.sleep(WARMING_S)
        began = time.monotonic()
        time.sleep(CALM_S)
        fleet.record(Episode("calm", False, began, time.monotonic(), time.monotonic()))

    def _inflict_faults(self) -> None:
        """One at a time; then the log's and the others' overlap; then each of several nodes."""
        seed, seconds = self._plan.seed, self._plan.seconds
        self._fleet.wait_until_healthy()
        with ThreadPoolExecutor() as threads:
            rollouts = threads.submit(self._roll_out_models)
            try:
                self._in_turn(seed, 0.5 * seconds, OF_OTHERS + OF_THE_LOG)
                began = time.monotonic()
                others = threads.submit(self._without_waiting, seed + 1000, 0.35 * seconds)
                self._in_turn(seed + 2000, 0.35 * seconds, OF_THE_LOG, is_overlapped=True)
                others.result()
                over = time.monotonic()
                self._fleet.wait_until_healthy()
                self._fleet.record(Episode("overlapping", True, began, over, time.monotonic()))
                self._in_turn(seed + 3000, math.inf, OF_SEVERAL)
            finally:
                self._is_over.set()
            rollouts.result()

    def _in_turn(
        self, seed: int, seconds: float, cards: list[Card], is_overlapped: bool = False
    ) -> None:
        fleet, faults, deadline = self._fleet, Faults(self._fleet, seed), time.monotonic() + seconds
        for kind, target, is_in_burst in faults.deck(cards, is_endless=seconds < math.inf):
            if time.monotonic() > deadline:
                return
            self._tell("burst", "yes" * is_in_burst)
            if is_in_burst:
                fleet.note("burst")
            time.sleep(2 * is_in_burst)
            began = time.monotonic()
            faults.inflict(kind, target)
            over = time.monotonic()
            self._tell("burst", "")
            fleet.wait_until_healthy(only_the_log=is_overlapped)
            if not is_overlapped:
                fleet.record(
                    Episode(f"{kind} {target}", is_in_burst, began, over, time.monotonic())
                )
                time.sleep(1)

    def _without_waiting(self, seed: int, seconds: float) -> None:
        faults, deadline = Faults(self._fleet, seed), time.monotonic() + seconds
        for kind, target, _ in faults.deck(OF_OTHERS):
            if self._is_over.wait(6) or time.monotonic() > deadline:
                return
            faults.inflict(kind, target)

    def _roll_out_models(self) -> None:
        """Each is read for a while, and then promoted or retired."""
        pause_s = self._plan.seconds / 20
        for number in range(1, 1 + self._plan.configuration.candidates):
            if self._is_over.wait(pause_s):
                return
            name, model = f"candidate-{number}", self._folder / f"model-{number}.safetensors"
            self._insist("rollout", "--model", model, "--as", name)
            self._tell("candidate", name)
            self._is_over.wait(pause_s)
            self._insist("promote" if number % 2 else "retire", name)
            self._is_over.wait(8)  # the name of one that was promoted stays valid
            self._tell("candidate", "")

    def _insist(self, verb: str, *words: object) -> None:
        """A fault may fail a command. The manual says to run it again."""
        for _ in range(4):
            began = time.monotonic()
            try:
                self._fleet.command(verb, *words)
            except GaveUp as error:
                self._fleet.note("failed command", str(error))
                time.sleep(5)
            else:
                self._fleet.note(verb, f"{words[-1]} took {time.monotonic() - began:.1f} s")
                return
        self._fleet.note("problem", f"{verb} failed four times")

    def _look_at_the_end(self) -> None:
        fleet, folder = self._fleet, self._folder
        self._tell("stop-writing", "yes")
        time.sleep(4)
        self._tell("stop", "yes")
        for name in HOSTS:
            self._wait_for(name)
        self._tell("last-position", str(last := fleet.status()["position"]))
        if "feed" in self._clients:
            self._wait_for("feed")
        fleet.command("verify")
        fleet.command("backup", folder / "backup")
        fleet.command("dump", folder / "dump.parquet")
        dump, said = (
            pq.read_table(folder / "dump.parquet"),
            pq.read_metadata(folder / "dump.parquet").metadata,
        )
        model, position = said[b"graphtide.model"].decode(), int(said[b"graphtide.position"])
        fleet.record(
            Held(
                "dump",
                model,
                position,
                self._workload.numbers(dump["id"]),
                matrix(dump["embedding"]),
            )
        )
        for index in range(self._plan.configuration.replicas):
            self._read_one_replica(index, last)

    def _read_one_replica(self, index: int, last: int) -> None:
        """While all other workers are paused, so that the judge can compare the replicas' bits."""
        fleet, vertices = self._fleet, np.arange(min(self._workload.count, 80_000))
        nodes = sorted(replicas(fleet.wait_until_healthy()).items())[index][1]
        others = [node for node in fleet.workers if node not in nodes]
        with graphtide.connect(fleet.access["log"], token=fleet.access["read"]) as client:
            for node in others:
                fleet.machines.signal(node, signal.SIGSTOP)
            began = time.monotonic()
            result = client.read(self._workload.ids.take(vertices), at_least=last, timeout=60)
            rows = rows_of(vertices, result.positions, result.embeddings, result.model, 1000)
            fleet.record(
                Read(
                    f"replica-{index}", None, last, began, time.monotonic(), 60, rows, result.stale
                )
            )
            for node in others:
                fleet.machines.signal(node, signal.SIGCONT)

    def _wait_for(self, client: str) -> None:
        if self._clients[client].wait(PATIENCE_S):
            output = (self._folder / f"{client}.out").read_text()
            self._fleet.note("problem", f"the client {client} failed: {output[-1500:]}")

    def _search_logs(self) -> None:
        """The level `critical` means a crash or a failed audit."""
        for node in self._fleet.nodes:
            for line in (self._folder / f"{node}.log").read_text(errors="replace").splitlines():
                is_json = line.startswith("{") and line.endswith("}")
                if json.loads(line)["level"] == "critical" if is_json else "Traceback" in line:
                    self._fleet.note("problem", f"{node} logged {line[:2000]}")

    def _tell(self, name: str, text: str) -> None:
        (new := self._folder / "signals/new").with_suffix(f".{name}").write_text(text)
        new.with_suffix(f".{name}").rename(self._folder / "signals" / name)
