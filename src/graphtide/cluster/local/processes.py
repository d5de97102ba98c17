"""Launching, finding and ending the nodes of this machine, from outside them."""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

import psutil

from graphtide.cluster import programs
from graphtide.cluster.config import ClusterConfig
from graphtide.cluster.cores import cores_of, cpus_of
from graphtide.cluster.layout import PLACER, WATCHDOG, ClusterFolder, RunFolder
from graphtide.node.compiler.child import SERVER_VARIABLES
from graphtide.protocol.errors import ClusterError
from graphtide.system.locks import claimant, is_held, shared

POLL_S = 0.02
LAUNCH_TIMEOUT_S = 60.0
STOP_GRACE_S = 5.0


def server_environment() -> dict[str, str]:
    """This process's environment, for one that may have another working directory."""
    environment = os.environ | SERVER_VARIABLES
    if path := environment.get("PYTHONPATH"):
        environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, path.split(os.pathsep)))
    return environment


def is_running(run: RunFolder) -> bool:
    return claimant(run.claim) is not None


def node_processes(run: RunFolder) -> list[psutil.Process]:
    """A node's supervisor, followed by its descendants. Empty if the node is down."""
    pid = claimant(run.claim)
    if pid is None:
        return []
    try:
        supervisor = psutil.Process(pid)
        # The watchdog's children are nodes in their own right.
        descendants = [] if run.name == WATCHDOG else supervisor.children(recursive=True)
        return [supervisor, *filter(_is_alive, descendants)]
    except psutil.NoSuchProcess:
        return []


def is_paused(run: RunFolder) -> bool:
    return any(_state(process) == psutil.STATUS_STOPPED for process in node_processes(run))


def launch(folder: ClusterFolder, config: ClusterConfig, names: list[str]) -> None:
    """Start those of the nodes that are down, and return once each can be found."""
    launched = {
        name: spawn(folder.run(name), _command(folder, config, name))
        for name in names
        if not is_running(folder.run(name))
    }
    deadline = time.monotonic() + LAUNCH_TIMEOUT_S
    for name, process in launched.items():
        _await_claim(folder.run(name), process, deadline)


def ensure_running(folder: ClusterFolder, config: ClusterConfig, names: list[str]) -> None:
    """Launch nodes that are down, and raise if one of them cannot keep a program running."""
    launch(folder, config, names)
    for run in map(folder.run, names):
        if run.failure.exists():
            raise ClusterError(f"{run.name} keeps failing; see {run.output}")


def stop(runs: list[RunFolder]) -> None:
    """End every process of these nodes, even paused ones, and return once all are gone."""
    deadline = time.monotonic() + LAUNCH_TIMEOUT_S
    while runs := list(filter(has_processes, runs)):
        if time.monotonic() > deadline:
            raise ClusterError(f"a process of {runs[0].name} will not stop")
        processes = [process for run in runs for process in node_processes(run)]
        send_signal(processes, signal.SIGTERM)
        send_signal(processes, signal.SIGCONT)
        send_signal(_await_exit(processes, STOP_GRACE_S), signal.SIGKILL)
        _await_exit(processes, STOP_GRACE_S)
        time.sleep(POLL_S)


def send_signal(processes: list[psutil.Process], number: signal.Signals) -> None:
    """Those that have ended meanwhile are passed over."""
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def has_processes(run: RunFolder) -> bool:
    return is_held(run.launch_lock) or is_running(run) or is_held(run.children_lock)


def _last_words(run: RunFolder) -> str:
    """The last line that a node printed."""
    lines = run.output.read_text(errors="replace").strip().splitlines()
    return f"{lines[-1] if lines else 'no output'} (see {run.output})"


def _command(folder: ClusterFolder, config: ClusterConfig, name: str) -> list[str]:
    if name == WATCHDOG:
        return [sys.executable, "-m", "graphtide", "watchdog", "--dir", str(folder.path)]
    if name == PLACER:
        placer = [sys.executable, "-m", "graphtide.cluster.ray.placer", str(folder.path)]
        return programs.supervised(name, folder.run(name), folder.data(name), {name: placer})
    node, inherited = config.node(name), os.sched_getaffinity(0)
    cores = cores_of(config, name, inherited) if node in config.worker_nodes else node.cores or 1
    settings, cpus = config.settings_of(node, cores), cpus_of(config, name, inherited)
    supervisor = programs.prepare(settings, folder.run(name), folder.data(name), cpus)
    return [*node.placement.prefix, *supervisor]


def spawn(run: RunFolder, command: list[str]) -> subprocess.Popen[bytes]:
    """Start a process that outlives this one, its terminal and its working directory.

    It gets no session of its own: Linux may share a core equally between sessions, and then one
    worker's dataflow, however nice, does not yield to another worker's reads or to the log.
    """
    run.create()
    with run.output.open("ab") as output, shared(run.launch_lock) as lock:
        process = subprocess.Popen(
            ["nohup", *command],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            pass_fds=[lock],
            cwd="/",
            env=server_environment(),
            process_group=0,
        )
    threading.Thread(target=process.wait, name=f"reap {run.name}", daemon=True).start()
    return process


def _await_claim(run: RunFolder, process: subprocess.Popen[bytes], deadline: float) -> None:
    while not is_running(run):
        exited = process.returncode is not None and not is_running(run)
        if exited or time.monotonic() > deadline:
            raise ClusterError(f"{run.name} did not start: {_last_words(run)}")
        time.sleep(POLL_S)


def _await_exit(processes: list[psutil.Process], timeout_s: float) -> list[psutil.Process]:
    """Wait for processes to end, and return those that have not."""
    deadline = time.monotonic() + timeout_s
    while (processes := list(filter(_is_alive, processes))) and time.monotonic() < deadline:
        time.sleep(POLL_S)
    return processes


def _is_alive(process: psutil.Process) -> bool:
    return _state(process) not in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)


def _state(process: psutil.Process) -> str:
    with suppress(psutil.NoSuchProcess):
        if process.is_running():
            return str(process.status())
    return str(psutil.STATUS_DEAD)
