"""`up`, `status` and `down`, run as an operator would run them."""

import json
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphtide
from graphtide.cluster.layout import MAX_OUTPUT_BYTES
from graphtide.cluster.local import commands as local
from graphtide.metadata.topology import MAX_MODEL_BYTES
from graphtide.model.files import stand_in
from graphtide_lab.checkers.oracle import Oracle
from tests.cluster.waiting import eventually, processes_naming

IDS = np.arange(40, dtype=np.int64) * 1_000_003
FEATURES = np.random.default_rng(0).standard_normal((len(IDS), 16), np.float32)
SRC, DST, KIND = IDS[:-1], IDS[1:], np.zeros(len(IDS) - 1, np.uint8)


def start(*words: object) -> subprocess.Popen[str]:
    command = [sys.executable, "-m", "graphtide", *map(str, words)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def succeed(process: subprocess.Popen[str]) -> str:
    """Reading to the end also proves that no server has kept the pipes open."""
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    return output


def refusal(*words: object) -> str:
    process = start(*words)
    _, errors = process.communicate()
    assert process.returncode == 1
    errors = re.sub(r"\A(?:[a-z][^:\n]* (?:\(\d+%\))?\n)*", "", errors)  # progress, if it took long
    assert errors.startswith("error: ") and errors.count("\n") == 1, errors
    return errors


def nodes(folder: Path) -> dict[str, dict]:
    status = json.loads(succeed(start("status", "--dir", folder, "--json")))
    assert isinstance(status["position"], int)
    return {node["name"]: node for node in status["nodes"]}


def send(number: signal.Signals, *victims: dict) -> None:
    for process in [psutil.Process(pid) for node in victims for pid in node["pids"]][::-1]:
        process.send_signal(number)


def write_graph(folder: Path, features: np.ndarray = FEATURES) -> Path:
    rows = pa.FixedSizeListArray.from_arrays(features.ravel(), features.shape[1])
    tables = {
        "vertices": {"id": IDS, "features": rows},
        "edges": {"src": SRC, "dst": DST, "kind": KIND},
    }
    for name, columns in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(pa.table(columns), folder / name / "part.parquet")
    return folder


class Expected:
    """The graph of `write_graph`, and whatever has been written since."""

    def __init__(self) -> None:
        self.applied = [
            graphtide.Updates(*self._columns(2, IDS, IDS), FEATURES),
            graphtide.Updates(*self._columns(0, SRC, DST), FEATURES[1:]),
        ]
        self.change_model(stand_in())
        self.position = 0

    def change_model(self, model: bytes) -> None:
        self.oracle = Oracle(model, stand_in=True)
        for updates in self.applied:
            self.oracle.apply(updates)

    def write(self, client: graphtide.Client) -> None:
        others = np.roll(IDS, self.position + 2)
        updates = graphtide.Updates(*self._columns(0, IDS, others), FEATURES)
        self.position = client.write(updates, timeout=60)
        self.oracle.apply(updates)
        self.applied.append(updates)

    def check(self, client: graphtide.Client) -> None:
        result = client.read(IDS, at_least=self.position, timeout=60)
        assert not self.oracle.reference(IDS).wrong(result.embeddings).any()

    def check_and_write(self, folder: Path) -> None:
        with graphtide.connect(folder) as client:
            self.check(client)
            self.write(client)

    @staticmethod
    def _columns(op: int, src: np.ndarray, dst: np.ndarray) -> tuple[np.ndarray, ...]:
        return np.full(len(src), op, np.uint8), src, dst, np.zeros(len(src), np.uint8)


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path / "cluster"
    if (tmp_path / "cluster").exists():
        local.down(tmp_path / "cluster")


class TestOneClusterThroughItsLife:
    """Each test leaves the cluster healthy, with one more batch written."""

    @pytest.fixture(scope="class")
    @staticmethod
    def expected() -> Expected:
        return Expected()

    @pytest.fixture(scope="class")
    @staticmethod
    def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
        root = tmp_path_factory.mktemp("life")
        folder, graph = root / "cluster", write_graph(root / "graph")
        try:
            for up in [
                start("up", "--dir", folder, "--graph", graph, "--workers=2") for _ in range(2)
            ]:
                succeed(up)
            yield folder
        finally:
            local.down(folder)

    def test_status_lists_every_process(self, folder: Path, expected: Expected) -> None:
        found = nodes(folder)
        roles = [node["roles"][0] for node in found.values()]
        assert roles == ["log"] * 3 + ["worker"] * 2 + ["gateway", "watchdog"]
        assert all(Path(node["dir"]).is_dir() for node in found.values())
        pids = [pid for node in found.values() for pid in node["pids"]]
        assert sorted(pids) == sorted(process.pid for process in processes_naming(folder))
        leads = [what for node in found.values() for what in node["leads"]]
        assert leads.count("order") == leads.count("sequencer") == 1
        assert "healthy" in succeed(start("status", "--dir", folder))
        expected.check_and_write(folder)

    def test_up_again_changes_nothing(self, folder: Path, tmp_path: Path) -> None:
        before = {name: node["pids"] for name, node in nodes(folder).items()}
        (other_model := tmp_path / "model").write_bytes(stand_in(seed=1))
        assert "'workers'" in refusal("up", "--dir", folder, "--workers", 3)
        assert "'cores'" in refusal("up", "--dir", folder, "--cores", 3)
        assert "'model'" in refusal("up", "--dir", folder, "--model", other_model)
        assert "'graph'" in refusal("up", "--dir", folder, "--graph", tmp_path)
        succeed(start("up", "--dir", folder, "--workers", 2))
        assert {name: node["pids"] for name, node in nodes(folder).items()} == before

    def test_a_copy_of_a_running_cluster_is_refused(self, folder: Path, tmp_path: Path) -> None:
        for file in filter(Path.is_file, folder.iterdir()):
            shutil.copy(file, tmp_path)
        for flag in "--copy", "--moved":
            assert "another program is using" in refusal("up", "--dir", tmp_path, flag)

    def test_a_current_copy_counts_only_if_its_node_answers_for_it(self, folder: Path) -> None:
        """A server stops at its second line of output until its node reads on, as in an election.

        So the node is paused for one look at a time, and only while all is well.
        """

        def look_while_silent() -> bool:
            eventually(lambda: local.status(folder).amiss is None)
            members = map(psutil.Process, nodes(folder)["log-2"]["pids"])
            [inspector] = [each.parent() for each in members if each.name() == "nats-server"]
            inspector.suspend()  # its server carries on
            try:
                found = local.status(folder)
            finally:
                inspector.resume()
            assert not found.log_has_copies
            return found.amiss == "log-2 to verify its copy of the log"

        eventually(look_while_silent)
        eventually(lambda: local.status(folder).amiss is None)

    def test_the_watchdog_cuts_back_its_own_long_output(self, folder: Path) -> None:
        output = folder / "cluster.run" / "watchdog" / "output.log"
        with output.open("ab") as file:
            file.write(b"." * MAX_OUTPUT_BYTES + b"the end")
        eventually(lambda: output.stat().st_size < MAX_OUTPUT_BYTES)
        assert b"the end" in output.read_bytes()

    def test_the_watchdog_brings_back_nodes_that_lost_their_disks(
        self, folder: Path, expected: Expected
    ) -> None:
        found = nodes(folder)
        for victim in found["log-1"], found["worker-0"]:
            send(signal.SIGKILL, victim)
            shutil.rmtree(victim["dir"])
        eventually(lambda: local.status(folder).amiss is None, timeout_s=120)
        expected.check_and_write(folder)

    def test_killing_everything_loses_nothing(self, folder: Path, expected: Expected) -> None:
        expected.check_and_write(folder)
        send(signal.SIGKILL, *nodes(folder).values())
        eventually(lambda: not processes_naming(folder))
        assert {node["state"] for node in nodes(folder).values()} == {"down"}
        succeed(start("up", "--dir", folder))
        expected.check_and_write(folder)

    def test_status_and_down_work_without_a_quorum(self, folder: Path, expected: Expected) -> None:
        found = nodes(folder)
        send(signal.SIGSTOP, found["log-0"], found["log-1"], found["worker-1"], found["watchdog"])
        states = [node["state"] for node in nodes(folder).values()]
        assert states == ["paused", "paused", "running", "running", "paused", "running", "paused"]
        succeed(start("down", "--dir", folder))
        assert not processes_naming(folder)
        assert "stopped" in succeed(start("status", "--dir", folder))
        assert "is the cluster up?" in refusal("resize", "--dir", folder)
        succeed(start("up", "--dir", folder))
        expected.check_and_write(folder)


def test_broken_files_are_refused_before_anything_starts(folder: Path, tmp_path: Path) -> None:
    (model := tmp_path / "model").write_bytes(stand_in()[:-9])
    narrow = write_graph(tmp_path / "graph", FEATURES[:, :8])
    assert str(model) in refusal("up", "--dir", folder, "--model", model)
    assert "part.parquet" in refusal("up", "--dir", folder, "--graph", narrow)
    (narrow / "backup.json").touch()
    assert "give its --model" in refusal("up", "--dir", folder, "--graph", narrow)
    assert "no cluster" in refusal("status", "--dir", folder)
    assert not processes_naming(folder)


def test_a_first_up_that_fails_or_is_interrupted_can_be_repeated(
    folder: Path, tmp_path: Path
) -> None:
    with_nan = write_graph(tmp_path / "nan", FEATURES * np.float32("nan"))
    assert "part.parquet" in refusal("up", "--dir", folder, "--graph", with_nan)
    assert not processes_naming(folder)

    sound = write_graph(tmp_path / "sound")
    for interruption in signal.SIGINT, signal.SIGKILL:
        up = start("up", "--dir", folder, "--graph", sound, "--workers", 2)
        eventually(lambda: processes_naming(folder / "cluster.run"))
        up.send_signal(interruption)
        up.communicate()
        assert bool(processes_naming(folder)) == (interruption == signal.SIGKILL)

    succeed(start("up", "--dir", folder))
    assert "worker-1" in nodes(folder)
    Expected().check_and_write(folder)


def load_beside(up: subprocess.Popen[str], folder: Path, graph: Path) -> None:
    """Be the one loader of `up --loaders 1`, which reports how that ends."""
    settings = folder / "loaders.toml"
    eventually(lambda: settings.exists() or up.poll() is not None, 180)
    start("load", "--config", settings, "--part", 0, "--graph", graph).communicate()


def test_up_does_not_put_the_stand_in_in_place_of_a_backups_model(
    folder: Path, tmp_path: Path
) -> None:
    backup = write_graph(tmp_path / "backup")
    (backup / "backup.json").write_text('{"position": 1, "model": "", "feature_limit": 9}')
    (backup / "model.safetensors").write_bytes(stand_in(seed=1))
    load_beside(up := start("up", "--dir", folder, "--loaders", 1), folder, backup)
    assert "untrained stand-in" in up.communicate()[1]
    assert "give its --model" in refusal("up", "--dir", folder, "--graph", backup)


def test_after_an_unfinished_up_a_graph_and_loaders_take_each_others_place() -> None:
    by_loaders, by_folder = (
        local.ClusterOptions(loaders=2),
        local.ClusterOptions(graph=Path("graph")),
    )
    assert by_folder.over(by_loaders) == by_folder
    assert by_loaders.over(by_folder) == by_loaders
    assert local.ClusterOptions().over(by_loaders) == by_loaders


def test_a_bare_up_is_small_says_that_it_is_untrained_and_loses_nothing(folder: Path) -> None:
    assert "untrained" in succeed(start("up", "--dir", folder))
    before = nodes(folder)
    assert sum(len(node["pids"]) for node in before.values()) == 17
    expected = Expected()
    with graphtide.connect(folder) as client:
        for updates in expected.applied:
            client.write(updates)
        leader = next(node for node in before.values() if "sequencer" in node["leads"])
        send(signal.SIGKILL, leader)
        shutil.rmtree(leader["dir"])
        expected.write(client)
        expected.check(client)
    assert "untrained" in succeed(start("up", "--dir", folder))  # it returns once all is copied
    assert list(Path(leader["dir"]).glob("snapshots/*"))


def test_a_model_that_is_too_large_is_refused_at_once(tmp_path: Path) -> None:
    with (model := tmp_path / "model").open("wb") as file:
        file.truncate(MAX_MODEL_BYTES + 1)
    assert "a cluster takes at most" in refusal("up", "--dir", tmp_path / "c", "--model", model)
