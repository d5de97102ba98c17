"""Record a scenario, with more clients and faults: python -m checks.strict.run SCENARIO FOLDER

It needs root. Mounts are made in a namespace of the run's own.
"""

import contextlib
import fcntl
import os
import random
import runpy
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Iterator, Sequence
from pathlib import Path

from checks.independent import network, run
from checks.independent.faults import Failed, _choose, _command_line, _paused, _signal
from checks.independent.run import Scenario
from checks.strict import clients, clocks, hostile, sources

QUIET_S = 3
_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2  # ext4's: what was not synced is lost
_LOOP_MAJOR = 7
ON_DISKS = ("power", "freeze", "fill_one", "slow_disk", "disk_dies")
DAMAGES = ("flip", "truncate", "zero", "delete")
PAUSED = ("orders", "follows", "views", "ranker", "tokens")
CLOCK_STEPS = (-3, 3 * 3600, -30 * 365 * 86400)
FILES = ("blocks", "raft", "meta", "snapshots", "any")

run.ROLES |= {
    "steady": clients.steady_writer,
    "watcher": clients.steady_reader,
    "metronome": clients.metronome,
    "posts": clients.http_writer,
    "gets": clients.http_reader,
    "ingest": clients.ingester,
    "backups": clients.backer_up,
}
EXTRA_CLIENTS = {  # by the word of a fault that needs them
    "siege": {"hostile": hostile.hostile_guest},
    "crash_source": {"kafka": sources.kafka, "postgres": sources.postgres},
    "outage_in_turn": {"prober": clients.prober, "feast": clients.feast_reader},
}
GRAY = {
    "big": network.Harm(0, 1, over_bytes=1500),  # as when a path's MTU is too small
    "tcp": network.Harm(0, 1, protocol=6),
    "udp": network.Harm(0, 1, protocol=17),
    "tcp-loss": network.Harm(0, 0.2, protocol=6),
    "narrow": network.Harm(0, 0, bytes_per_s=50_000),
    "heavy": network.Harm(0, 0.6),
    "light": network.Harm(0, 0.03),
    "far": network.Harm(1.5, 0),
    "near": network.Harm(0.07, 0),
    **network.HARMS,
}
LEADERS = ("order", "sequencer", "registry", "log")
SCENARIOS = run.SCENARIOS | {
    "doubles": Scenario(
        "--workers 2 --cores 1 --spares 1",
        [
            *(f"crash_in_refill {who}" for who in (*LEADERS, *LEADERS)),
            "restart_in_outage order",
            "restart_in_outage log",
            "pause_in_refill order",
            "kill_two_logs",
            "kill_two_logs",
            "kill_everything_and_wipe log",
            "kill_everything_and_wipe order",
            "kill gateway",
            "trust_in_outage log",
        ],
    ),
    "damage": Scenario(
        "--workers 2 --cores 1",
        [
            *(f"damage {random.choice(LEADERS)} {how} {what}" for how in DAMAGES for what in FILES),
            *(f"rot {who} {what}" for who in ("order", "log") for what in ("blocks", "snapshots")),
        ],
    ),
    "disks": Scenario(
        "--workers 2 --cores 1",
        [
            *(f"{fault} {who}" for fault in ON_DISKS for who in LEADERS[:3]),
            *["power_everything"] * 4,
            "fill_two",
        ],
    ),
    "spares": Scenario(
        "--workers 3 --cores 1 --spares 1",
        [
            *["outage worker", "storm+outage worker", "storm+starve_and_lose"] * 2,
            "storm+starve_and_lose",
            "outage order",
            "outage sequencer",
            "pause_whole_log",
            "storm+pause_whole_log",
            "kill gateway",
            "pause gateway",
        ],
    ),
    "gray-log": Scenario(
        "--workers 2 --cores 1",
        [
            *(f"harm_gray order {harm} both" for harm in list(GRAY)[:9]),
            "harm_gray sequencer big sent",
            "harm_gray sequencer tcp received",
            *(
                f"harm_gray order {harm} both {ends}"
                for harm in ("cut", "loss")
                for ends in ("clients", "worker")
            ),
            "harm_flapping order",
            "stutter order",
            "stutter sequencer",
        ],
    ),
    "gray-workers": Scenario(
        "--workers 2 --cores 1 --replicas 2",
        [
            *(
                f"harm_gray worker {harm} both"
                for harm in ("big", "tcp", "narrow", "heavy", "far", "delay", "loss", "cut")
            ),
            *(
                f"harm_gray worker {harm} both {ends}"
                for harm in ("cut", "loss")
                for ends in ("clients", "log", "worker")
            ),
            "harm_flapping worker",
        ],
    ),
    "gray-relays": Scenario(
        "--workers 2 --cores 1 --replicas 2 --relays 2",
        [
            *(
                f"harm_gray relay {harm} both"
                for harm in ("big", "narrow", "far", "delay", "loss", "cut")
            ),
            *(
                f"harm_gray relay cut both {ends}"
                for ends in ("clients", "worker", "worker-0", "log")
            ),
            *(f"harm_gray worker {harm} both" for harm in ("big", "far", "delay", "loss", "cut")),
            "harm_gray worker cut both relay",
            "pause relay",
            "kill relay",
            "kill worker",
        ],
    ),
    "stragglers": Scenario(
        "--workers 3 --cores 1 --spares 1",
        [
            *(f"harm_long worker {harm} both" for harm in ("big", "narrow", "delay", "heavy")),
            *(f"harm_long worker {harm} both worker" for harm in ("big", "narrow", "cut")),
            "harm_long worker big received",
            "harm_long worker narrow received log",
            "harm_long worker big received log",
        ],
    ),
    "dying-disks": Scenario(
        "--workers 2 --cores 1", [f"disk_dies {who}" for who in LEADERS] + ["power_everything"] * 2
    ),
    "small-grid": Scenario(
        "--workers 17 --cores 1 --spares 1",
        [
            "storm+kill worker",
            "storm+wipe worker",
            "storm+rewind worker",
            "storm+pause worker",
            "kill_everything",
        ],
    ),
    "trial": Scenario(
        "",
        [*run.WORKERS, "kill sequencer", "pause order", "wipe order", "rewind sequencer"],
    ),
    "two-faults": Scenario(
        "--workers 2 --cores 1",
        [
            "bad_disk_in_outage order old",
            "bad_disk_in_outage log empty",
            "bad_disk_in_outage sequencer damaged",
            *(f"kill_everything_and_spoil order {how}" for how in ("old", "damaged", "damaged")),
            "reboot_in_outage order",
            "trust_in_outage log",
            "throng+kill_two_logs",
        ],
    ),
    "waiting": Scenario(
        "--workers 2 --cores 1",
        [
            *(f"throng+{how} {who}" for how in ("kill", "pause", "outage") for who in LEADERS[:2]),
            "throng+swarm+kill sequencer",
            "throng+pause_whole_log",
            "throng+kill_proxies",
            "throng+pause_proxy order",
            "pause_proxy sequencer",
            "throng+wipe order",
        ],
    ),
    "hostile": Scenario(
        "--workers 2 --cores 1 --spares 1 --relays 1 --snapshot-interval 3",
        [*run.LOG, "siege", "kill worker", "kill_proxies", "kill_everything", "hold_snapshots"],
    ),
    "garbled": Scenario(
        "--workers 2 --cores 1",
        ["garble_links clients log", "garble_links log worker"] * 2 + ["kill_all_workers"],
    ),
    "garbled-routes": Scenario(
        "--workers 2 --cores 1", ["garble_links log log"] * 2 + ["kill order", "kill_all_workers"]
    ),
    "connectors": Scenario(
        "--workers 2 --cores 1",
        [*run.LOG, *run.WORKERS[:3], "kill_everything", "outage order", *["crash_source"] * 2],
    ),
    "recoveries": Scenario(
        "--workers 3 --cores 1",
        [
            *["kill worker", "kill worker", "wipe worker"] * 2,
            *("pause worker", "outage_in_turn", "wipe_all_workers"),
            *("crash_loop worker", "pause_clients", "pause_whole_log"),
        ],
    ),
    "clocks": Scenario(
        "--workers 2 --cores 1 --relays 1 --tls",
        [
            *(f"move_clock {who} {s}" for who in ("worker", "sequencer") for s in CLOCK_STEPS),
            *("move_clock relay -10800", "pause worker", "kill sequencer", "pause_whole_log"),
            "kill_everything",
        ],
    ),
    "calm": Scenario("--workers 2 --cores 1 --replicas 2", ["nothing"] * 8),
}


class Run(run.Run):
    _disks: Sequence[Path] = ()

    def inflict(self, fault: str) -> None:
        """Then time the recovery, and leave some seconds with no fault."""
        is_outermost = not getattr(self, "_is_in_fault", False)
        self._is_in_fault = True
        if is_outermost:
            self.recorder.note("quiet over", "")
        super().inflict(fault)
        if is_outermost:
            self._is_in_fault = False
            self.recorder.note("load over", fault)
            self.wait_until_healthy()
            self.recorder.note("whole", fault)
            time.sleep(QUIET_S)

    def _run(self, verb: str, *options: object) -> subprocess.CompletedProcess:
        if verb != "status":
            return super()._run(verb, *options)
        return self._status_in_a_fork("--dir", str(self.folder / "cluster"), *options)

    def _status_in_a_fork(self, *options: str) -> subprocess.CompletedProcess:
        """Its imports take a second, which would blur the times."""
        with tempfile.TemporaryFile("w+") as output:
            if (pid := os.fork()) == 0:
                os.dup2(output.fileno(), 1)
                sys.argv = ["graphtide", "status", *options]
                code = 2
                try:
                    runpy.run_module("graphtide", run_name="__main__")
                except SystemExit as end:
                    code = end.code or 0
                except BaseException:  # noqa: BLE001
                    traceback.print_exc()
                finally:
                    sys.stdout.flush()
                    os._exit(code)
            code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            output.seek(0)
            return subprocess.CompletedProcess([], code, output.read(), "")

    def siege(self) -> None:
        """More connections without a token than any port keeps, while new clients come."""
        ports = hostile.listening([pid for node in self.status()["nodes"] for pid in node["pids"]])
        for address in ports:
            with hostile.strangers(address):
                time.sleep(1)

    def kill_all_workers(self) -> None:
        for node in self.status()["nodes"]:
            if "worker" in node["roles"]:
                self.recorder.note("victim", node["name"])
        super().kill_all_workers()

    def outage_in_turn(self) -> None:
        for node in self.status()["nodes"]:
            if "worker" in node["roles"]:
                self.recorder.note("away", node["name"])
                self.outage(node)
                self.wait_until_healthy()

    def wipe_all_workers(self) -> None:
        status = self.status()
        with _paused(_choose(status, "watchdog")["pids"]):
            self.kill_all_workers()
            time.sleep(0.5)
            for node in status["nodes"]:
                if "worker" in node["roles"]:
                    shutil.rmtree(node["dir"])

    def pause_clients(self) -> None:
        """For longer than a connection outlives its silence."""
        with _paused([self._processes[name].pid for name in PAUSED]):
            time.sleep(25)
        self.recorder.note("woken", " ".join(PAUSED))
        time.sleep(5)

    def crash_source(self) -> None:
        (self.folder / "crash").touch()
        time.sleep(8)

    def kill_proxies(self) -> None:
        for pid in self._programs(self._pids("log"), "proxy"):
            _signal([pid], signal.SIGKILL)
            self.wait_until_healthy()
            time.sleep(2)

    def pause_proxy(self, node: dict) -> None:
        with _paused(self._programs(node["pids"], "proxy")):
            self._watch(7)

    def hold_snapshots(self) -> None:
        """No snapshot can count for a while, and then all workers need the log since the last."""
        with _paused(self._snapshot_keepers()):
            time.sleep(1)
            held_at = self.status()["position"]
            time.sleep(15)
            trimmed = self.status()["sequencer"]["trimmed_position"]
            self.recorder.note("trimmed", f"{trimmed} {held_at}")
            self.kill_all_workers()

    def garble_links(self, sources: str, targets: str) -> None:
        """One large packet in 30 is altered. Between log nodes, only one link is harmed."""
        hosts = self.network.hosts
        links = [(a, b) for a in hosts for b in hosts if a != b]
        links = [(a, b) for a, b in links if a.startswith(sources) and b.startswith(targets)]
        if sources == targets:
            leader = _choose(self.status(), "order")["name"]
            links = [random.choice([link for link in links if link[0] == leader])]
        with self.network.harmed(links, network.Harm(0, 0, over_bytes=1500, garbled=1 / 30)):
            self._watch(12)

    def bad_disk_in_outage(self, node: dict, how: str) -> None:
        """Writes go to this node and a second. That goes away for 35 s, and this disk goes bad."""
        second = self._other_log(node)
        logs = [each for each in self.status()["nodes"] if "log" in each["roles"]]
        [third] = [each for each in logs if each["name"] not in (node["name"], second["name"])]
        self._copy_disk(node)
        with contextlib.ExitStack() as away:
            with self._down(third):
                time.sleep(5)
                away.enter_context(self._down(second))
                with self._stopped(node):
                    self._ruin(node, how)
            self._watch(35)

    def kill_everything_and_spoil(self, node: dict, how: str) -> None:
        """One other log node is behind, so that only the third has all the writes."""
        self._copy_disk(node)
        with _paused(self._other_log(node)["pids"]):
            time.sleep(4)
            self._kill_all()
        self._ruin(node, how)
        self.recorder.note("mended", "up")
        self.command("up")

    def reboot_in_outage(self, node: dict) -> None:
        """While one log node is away, all of another is killed. Only the first stays away."""
        other = self._other_log(node)
        with self._down(node):
            time.sleep(4)
            self.kill(other)
            self._watch(15)

    def move_clock(self, node: dict, seconds: str) -> None:
        clocks.move(self.folder, node["name"], int(seconds))
        self._watch(4)

    def nothing(self) -> None:
        time.sleep(15)

    def harm_gray(self, node: dict, harm: str, direction: str, ends: str = "") -> None:
        others = [host for host in self.network.hosts if host.startswith(ends)]
        links = network.between([node["name"]], others, direction)
        with contextlib.suppress(RuntimeError), self.network.harmed(links, GRAY[harm]):
            self._watch(12)

    def harm_long(self, node: dict, harm: str, direction: str, ends: str = "") -> None:
        """Long enough for a spare to take over, which should take about 10 s."""
        others = [host for host in self.network.hosts if host.startswith(ends)]
        if ends == "worker":
            others.append("spare-0")
        with self.network.harmed(network.between([node["name"]], others, direction), GRAY[harm]):
            self._watch(25)

    def harm_flapping(self, node: dict) -> None:
        links = network.between([node["name"]], self.network.hosts, "both")
        for _ in range(8):
            with self.network.harmed(links, GRAY["cut"]):
                time.sleep(random.uniform(0.3, 1.2))
            time.sleep(random.uniform(0.1, 0.8))

    def disk_dies(self, node: dict) -> None:
        """Every call on its disk fails, while the node runs on. Then it is restarted."""
        with _own_disk(Path(node["dir"])) as descriptor:
            fcntl.ioctl(descriptor, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        self._watch(12)
        self.power(next(n for n in self.status()["nodes"] if n["name"] == node["name"]))

    def outage(self, node: dict) -> None:
        with self._down(node):
            self._watch(12)

    def restart_in_outage(self, node: dict) -> None:
        """While one log node is away, another's server is killed. Only the first stays away."""
        with self._down(node):
            time.sleep(4)
            self._kill_server(self._other_log(node))
            self._watch(15)

    def trust_in_outage(self, node: dict) -> None:
        """All of another is killed, and the operator does what the log's page says."""
        with self._down(node):
            time.sleep(4)
            self.kill(other := self._other_log(node))
            time.sleep(3)
            trust = next(Path(other["dir"]).rglob("progress")).parent / "trust-this-disk"
            trust.touch()
            self.recorder.note("mended", "trusted")
            self._watch(15)
            if trust.exists():
                self.recorder.note("problem", "trust-this-disk was left for the next start")

    def crash_in_refill(self, node: dict) -> None:
        other = self._refilling(node)
        self.recorder.note("seen", f"killed {other['name']}")
        self.kill(other)

    def pause_in_refill(self, node: dict) -> None:
        with _paused(self._refilling(node)["pids"]):
            time.sleep(3)

    def kill_two_logs(self) -> None:
        logs = [node for node in self.status()["nodes"] if "log" in node["roles"]]
        for node in random.sample(logs, 2):
            self.kill(node)
            time.sleep(random.uniform(0, 1.5))

    def kill_everything_and_wipe(self, node: dict) -> None:
        self._kill_all()
        _empty(Path(node["dir"]))
        self.recorder.note("mended", "up")
        self.command("up")

    def damage(self, node: dict, how: str, what: str) -> None:
        with self._stopped(node):
            self._spoil(node, how, what)

    def rot(self, node: dict, what: str) -> None:
        """Files rot under a running node. All workers then restart, and need them."""
        self._spoil(node, "flip", what)
        self.kill_all_workers()
        self.wait_until_healthy()
        self.kill(node)  # so that the rot is found before the next fault

    def starve_and_lose(self) -> None:
        """A worker gets a third of a core. Then another dies, and there is only one spare."""
        workers = [node for node in self.status()["nodes"] if "worker" in node["roles"]]
        starved, lost = random.sample(workers, 2)
        cpus, pid = os.sched_getaffinity(0), starved["worker"]["pid"]
        self.recorder.note("seen", f"starved {starved['name']}, lost {lost['name']}")
        self.recorder.note("victim", lost["name"])
        hogs = [subprocess.Popen([sys.executable, "-c", "while 1: pass"]) for _ in range(2)]
        try:
            for each in (pid, *(hog.pid for hog in hogs)):
                _pin(each, {max(cpus)})
            time.sleep(4)
            with self._down(lost):
                self._watch(15)
        finally:
            for hog in hogs:
                hog.kill()
                hog.wait()
            _pin(pid, cpus)

    def power(self, node: dict) -> None:
        with _paused(_choose(self.status(), "watchdog")["pids"]):
            self._cut_power([Path(node["dir"])], node["pids"])

    def power_everything(self) -> None:
        self._cut_power(self._disks, [p for node in self.status()["nodes"] for p in node["pids"]])
        self.recorder.note("mended", "up")
        self.command("up")

    def freeze(self, node: dict) -> None:
        """The node's disk hangs, and its processes and network go on."""
        with _frozen(Path(node["dir"])):
            self._watch(9)

    def slow_disk(self, node: dict) -> None:
        """The disk hangs for 0.2 s at a time."""
        for _ in range(40):
            with _frozen(Path(node["dir"])):
                time.sleep(0.2)
            time.sleep(0.01)

    def fill_one(self, node: dict) -> None:
        with _filled(Path(node["dir"]), 0):
            self._watch(12)

    def fill_two(self) -> None:
        first, second = random.sample(self._disks, 2)
        with _filled(first, 40 << 20), _filled(second, 40 << 20):
            self._watch(10)

    def _watch(self, seconds: float) -> None:
        self.recorder.note("in force", "")
        super()._watch(seconds)
        self.recorder.note("in force no more", "")

    def _start_cluster(self) -> None:
        if self._scenario.has("fill_disk"):
            (self.folder / "cluster").mkdir(parents=True)
            _call(
                "mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", self.folder / "cluster"
            )
        if self._scenario.up:
            super()._start_cluster()
        else:
            self._start_trial()
        if self._scenario.has(*ON_DISKS):
            self._give_disks()
        self.recorder.note("clock", str(time.time()))
        (self.folder / "gateway").write_text(self.status()["gateway_url"])
        (self.folder / "width").write_text(str(self._scenario.widths[0]))
        (self.folder / "scenario").write_text(self._scenario.up)

    def _first_up(self, *options: object) -> None:
        has_clocks = self._scenario.has("move_clock")
        more = clocks.options(self.folder, self._scenario.nodes()) if has_clocks else ()
        super()._first_up(*options, *more)

    def _snapshot_keepers(self) -> list[int]:
        return random.sample(self._programs(self._pids("log"), "store"), 2)

    def _programs(self, pids: list[int], name: str) -> list[int]:
        if not (found := [pid for pid in pids if f"node.{name}".encode() in _command_line(pid)]):
            raise Failed(f"no {name} runs")
        return found

    def _copy_disk(self, node: dict) -> None:
        shutil.rmtree(self.folder / "old-disk", ignore_errors=True)
        with _paused(node["pids"]):
            _call("cp", "-a", node["dir"], self.folder / "old-disk")

    def _ruin(self, node: dict, how: str) -> None:
        if how == "damaged":
            self._spoil(node, random.choice(DAMAGES), random.choice(["blocks", "any"]))
            return
        shutil.rmtree(node["dir"])
        if how == "old":
            shutil.move(self.folder / "old-disk", node["dir"])

    def _start_trial(self) -> None:
        """A bare `up` takes no graph, so that is ingested, and the judge is given its model."""
        (self.folder / "record").mkdir(parents=True)
        graph = self.folder / "graph"
        run.save_graph(run.Workload(16).initial(), graph, has_ballast=False)
        self.command("up")
        self.command("ingest", graph / "vertices/0.parquet", graph / "edges/0.parquet")
        self.command("backup", self.folder / "first")
        shutil.copy(self.folder / "first/model.safetensors", self.folder / "first.safetensors")
        time.sleep(3)

    def _give_disks(self) -> None:
        """Each log node gets an ext4 file system of its own, on an image in memory."""
        self.command("down")
        (images := self.folder / "images").mkdir()
        _call("mount", "-t", "tmpfs", "tmpfs", images)
        self._disks = sorted((self.folder / "cluster" / "nodes").glob("log-*"))
        for disk in self._disks:
            _call("mkfs.ext4", "-q", "-m", "0", "-d", disk, images / disk.name, "500M")
            _empty(disk)
            self._mount(disk)
        self.command("up")

    def _mount(self, disk: Path) -> None:
        _call("mount", "-o", "loop", self.folder / "images" / disk.name, disk)

    def _cut_power(self, disks: list[Path], pids: list[int]) -> None:
        _signal(pids, signal.SIGSTOP)
        for disk in disks:
            with _own_disk(disk) as descriptor:
                fcntl.ioctl(descriptor, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        _signal(pids, signal.SIGKILL)
        time.sleep(1)
        for disk in disks:
            for _ in range(50):
                if not subprocess.run(["umount", disk], capture_output=True).returncode:
                    break
                time.sleep(0.2)
            else:
                raise Failed(f"cannot unmount {disk}")
            self._mount(disk)

    def _kill_all(self) -> None:
        pids = [pid for node in self.status()["nodes"] for pid in node["pids"]]
        _signal(pids, signal.SIGSTOP)
        _signal(pids, signal.SIGKILL)
        time.sleep(1)

    def _kill_server(self, node: dict) -> None:
        self.recorder.note("seen", f"killed the server of {node['name']}")
        _signal([p for p in node["pids"] if b"nats-server" in _command_line(p)], signal.SIGKILL)

    def _other_log(self, node: dict) -> dict:
        nodes = self.status()["nodes"]
        return random.choice(
            [n for n in nodes if "log" in n["roles"] and n["name"] != node["name"]]
        )

    def _refilling(self, node: dict) -> dict:
        """Empty a node's disk, and return another log node just as the first starts its server."""
        other = self._other_log(node)
        output = self.folder / "cluster" / "cluster.run" / node["name"] / "output.log"
        starts = output.read_bytes().count(b"starting the server")
        self.wipe(node)
        for _ in range(1500):
            if output.read_bytes().count(b"starting the server") > starts:
                break
            time.sleep(0.02)
        time.sleep(random.uniform(0, 0.8))
        return other

    def _spoil(self, node: dict, how: str, what: str) -> None:
        def is_wanted(name: str) -> bool:
            is_raft, is_stream = "/_js_/" in name, "/jetstream/" in name
            return {
                "blocks": is_stream and not is_raft and name.endswith(".blk"),
                "raft": is_raft,
                "meta": name.endswith((".inf", ".sum", ".idx", "progress")),
                "snapshots": not is_stream and not name.endswith(("progress", "reserve")),
                "any": not name.endswith("reserve"),
            }[what]

        files = [p for p in Path(node["dir"]).rglob("*") if p.is_file() and is_wanted(str(p))]
        for path in random.sample(files, random.randint(1, len(files))) if files else []:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                size = file.seek(0, os.SEEK_END)
                at = random.randrange(size or 1)
                if how == "delete":
                    path.unlink()
                elif how == "truncate":
                    file.truncate(at)
                elif how == "zero":
                    os.pwrite(file.fileno(), bytes(min(4096, size - at)), at)
                elif size:
                    byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << random.randrange(8)
                    os.pwrite(file.fileno(), bytes([byte]), at)
                self.recorder.note(
                    "spoilt", f"{how} {path.relative_to(node['dir'])} at {at} of {size}"
                )

    @contextlib.contextmanager
    def _down(self, node: dict) -> Iterator[None]:
        """The watchdog leaves a node alone while its supervisor is paused."""
        _signal(node["pids"][:1], signal.SIGSTOP)
        _signal(node["pids"][1:], signal.SIGKILL)
        try:
            yield
        finally:
            _signal(node["pids"][:1], signal.SIGKILL)


@contextlib.contextmanager
def _own_disk(disk: Path) -> Iterator[int]:
    """A descriptor of one of this run's images, and never of the machine's own disk."""
    descriptor = os.open(disk, os.O_RDONLY)
    try:
        if not disk.is_mount() or os.major(os.fstat(descriptor).st_dev) != _LOOP_MAJOR:
            raise Failed(f"{disk} is not an image of this run")
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _frozen(disk: Path) -> Iterator[None]:
    freeze, thaw = 0xC0045877, 0xC0045878
    with _own_disk(disk) as descriptor:
        fcntl.ioctl(descriptor, freeze, 0)
        try:
            yield
        finally:
            fcntl.ioctl(descriptor, thaw, 0)


@contextlib.contextmanager
def _filled(disk: Path, left: int) -> Iterator[None]:
    with _own_disk(disk), (disk / "ballast").open("wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - max(left, 2 << 20))
        file.seek(0, os.SEEK_END)
        with contextlib.suppress(OSError):
            for _ in range(0 if left else 10_000):
                file.write(bytes(4096))
    try:
        yield
    finally:
        (disk / "ballast").unlink()


def _pin(pid: int, cpus: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cpus)


def _empty(folder: Path) -> None:
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def _call(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def main(chosen: Scenario, kind: type[Run]) -> None:
    network.isolate()
    _call("ip", "link", "set", "lo", "up")
    import graphtide.cli.main
    import graphtide.cluster.local.commands  # noqa: F401

    if os.environ.get("LIGHT"):  # for few cores
        for name in ("search", "tireless", "ballast"):
            del run.ROLES[name]
    if sys.argv[3:]:  # these faults instead of the scenario's
        chosen.faults[:] = sys.argv[3:]
    else:
        chosen.faults.extend(verb for verb in ("resize", "rollout") if getattr(chosen, verb))
    for word in filter(chosen.has, EXTRA_CLIENTS):
        run.ROLES |= EXTRA_CLIENTS[word]
    kind(Path(sys.argv[2]).resolve(), chosen).record()


if __name__ == "__main__":
    main(SCENARIOS[sys.argv[1]], Run)
