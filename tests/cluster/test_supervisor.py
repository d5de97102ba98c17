"""The supervisor, as a real process with simple children."""

import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from graphtide.cluster.layout import MAX_OUTPUT_BYTES, RunFolder
from graphtide.cluster.local import processes
from tests.cluster.waiting import eventually, processes_naming

SUPERVISE = """
import sys
from pathlib import Path
from graphtide.cluster.layout import RunFolder
from graphtide.cluster.supervisor import supervise
root = Path(sys.argv[1])
run = RunFolder(root / "cluster.run" / "node")
run.create()
supervise(run, root / "data", {"child": ["sh", "-c", sys.argv[2], str(root)]})
"""
SLEEP = f'exec {sys.executable} -c "import time; time.sleep(600)" "$0"'


class Node:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.run = RunFolder(root / "cluster.run" / "node")
        self.started: list[subprocess.Popen[bytes]] = []

    def start(self, script: str = SLEEP) -> subprocess.Popen[bytes]:
        self.started.append(subprocess.Popen([sys.executable, "-c", SUPERVISE, self.root, script]))
        return self.started[-1]

    def child(self, other_than: psutil.Process | None = None) -> psutil.Process:
        def found() -> list[psutil.Process]:
            return [each for each in processes.node_processes(self.run)[1:] if each != other_than]

        return eventually(found)[0]


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Node]:
    node = Node(tmp_path)
    yield node
    for supervisor in node.started:
        supervisor.kill()
        supervisor.wait()


def test_a_killed_child_is_restarted(node: Node) -> None:
    node.start()
    first = node.child()
    first.kill()
    assert node.child(other_than=first).is_running()


def test_long_output_is_cut_back_with_no_watchdog(node: Node) -> None:
    node.run.create()
    node.run.output.write_bytes(b"." * MAX_OUTPUT_BYTES + b"the end")
    node.start()
    eventually(lambda: node.run.output.stat().st_size < MAX_OUTPUT_BYTES)
    assert node.run.output.read_bytes().endswith(b"the end")


def test_children_die_with_a_killed_supervisor(node: Node) -> None:
    supervisor = node.start()
    child = node.child()
    eventually(lambda: "-c" in child.cmdline() and SUPERVISE not in child.cmdline())
    child.suspend()
    supervisor.kill()
    eventually(lambda: not processes_naming(node.root))
    assert not processes.is_running(node.run)


def test_a_node_cannot_run_twice(node: Node) -> None:
    first = node.start()
    child = node.child()
    assert node.start().wait() != 0
    assert [each.pid for each in processes.node_processes(node.run)] == [first.pid, child.pid]


def test_stop_ends_a_paused_node_whose_child_ignores_requests(node: Node) -> None:
    node.start(f'trap "" TERM; touch "$0/deaf"; {SLEEP}')
    eventually((node.root / "deaf").exists)
    for process in processes.node_processes(node.run):
        process.suspend()
    eventually(lambda: processes.is_paused(node.run))
    processes.stop([node.run])
    assert not processes_naming(node.root)


def test_children_restart_when_their_data_is_swapped_for_an_old_copy(node: Node) -> None:
    node.start()
    first = node.child()
    data, old = node.root / "data", node.root / "old"
    shutil.copytree(data, old)
    shutil.rmtree(data)
    second = node.child(other_than=first)
    assert data.is_dir()

    shutil.rmtree(data)
    old.rename(data)
    node.child(other_than=second)


def test_a_child_that_keeps_exiting_is_flagged(node: Node) -> None:
    node.start("exit 3")
    eventually(node.run.failure.exists)


def test_a_node_whose_folder_is_deleted_stops(node: Node) -> None:
    supervisor = node.start()
    node.child()
    shutil.rmtree(node.run.path)
    assert supervisor.wait(30) == 0
    assert not processes_naming(node.root)


def test_a_paused_node_carries_on_when_resumed(node: Node) -> None:
    supervisor = psutil.Process(node.start().pid)
    first = node.child()
    supervisor.suspend()
    time.sleep(0.5)
    supervisor.resume()
    first.kill()
    node.child(other_than=first)


def test_a_node_whose_folder_gives_its_name_to_another_stops(node: Node) -> None:
    supervisor = node.start()
    node.child()
    psutil.Process(supervisor.pid).suspend()  # so that it never finds the name free
    shutil.copytree(node.run.path.rename(node.root / "old"), node.run.path)
    psutil.Process(supervisor.pid).resume()
    assert supervisor.wait(30) == 0
