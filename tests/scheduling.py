"""`pytest --scheduled`, which `make test-all` runs: how processes share the tests and the cores.

There is a process for each core. A file of tests that only compute takes one core, and any other
takes two, since it may start a cluster. A process waits until its file's cores are free. So 32
cores run 16 files of clusters at once, and later 32 of the others.

With `-m alone`, each process has cores that no other uses, and waits for nothing.

Files are dealt out in order, the longest first. One that began last would leave the rest idle.
"""

import fcntl
import os
import re
import time
from collections import Counter
from collections.abc import Generator
from contextlib import suppress
from pathlib import Path

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadFileScheduling
from xdist.workermanage import WorkerController

ONE_CORE = (
    *("dataflow/", "graph/", "kernels/", "model/", "pyg/", "tables/"),
    "node/worker/assignments/test_search",
)
# The end of each run lists its longest files.
LONGEST_FIRST = (
    *("connectors/postgres/test_migrations", "dataflow/test_simulated", "cluster/test_replacing"),
    *("cluster/loading/test_loading", "dataflow/test_readers", "connectors/test_kafka"),
    *("connectors/test_ingest.", "e2e/test_going_first", "lab/bench/test_run", "docs/"),
    *("e2e/test_memory", "examples/", "black_box/", "log/nats/", "cluster/", "connectors/", "e2e/"),
    *("dataflow/test_planted", "node/worker/assignments/test_search", "lab/", "snapshots/"),
    *("dataflow/test_recovery", "dataflow/test_families", "dataflow/test_models"),
    *("dataflow/test_repartition", "dataflow/test_time", "dataflow/test_patches"),
    *("pyg/test_baselines", "pyg/test_integer_features", "pyg/test_gate", "pyg/test_examples"),
    *("pyg/test_own_output", "pyg/test_random_models"),
)
LONGEST_ALONE_FIRST = (
    *("node/worker/stragglers/", "lab/chaos/test_run", "black_box/test_limits"),
    *("black_box/test_loading", "lab/chaos/", "e2e/", "cluster/ray/", "black_box/"),
)

_LEAST_CORES = 4  # so that a machine with fewer still runs two files of clusters
_POSTGRES_VERSION = re.compile(r"connectors/postgres/.*?\[(15|18)\b")  # each has its own fixtures
_FILES_LISTED = 20


def _name(test_id: str) -> str:
    return test_id.removeprefix("tests/")


def cores_for(test_id: str) -> int:
    return 1 if _name(test_id).startswith(ONE_CORE) else 2


def unit_of(test_id: str) -> str:
    """Tests of one unit run in one process, in order. It is a file, or its half for a version."""
    version = _POSTGRES_VERSION.search(test_id)
    return test_id.partition("::")[0] + (f"[{version[1]}]" if version else "")


def rank_of(item: pytest.Item) -> tuple[int, int]:
    """Unlisted files of one core go last, since they fill the gaps best."""
    listed = LONGEST_ALONE_FIRST if item.config.option.markexpr == "alone" else LONGEST_FIRST
    place = [*map(_name(item.nodeid).startswith, listed), True].index(True)
    return place, -cores_for(item.nodeid)


class CoreLocks:
    """A lock on one byte of a file for each core. They end with their process, however it does."""

    def __init__(self, path: Path, cores: int) -> None:
        self._file, self._cores = os.open(path, os.O_RDWR | os.O_CREAT), cores

    def take(self, count: int) -> None:
        """One process gathers at a time, so none is passed over by those that want fewer."""
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, self._cores)
        held: set[int] = set()
        while True:
            for core in set(range(self._cores)) - held:
                with suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, core)
                    held.add(core)
                if len(held) == count:
                    fcntl.lockf(self._file, fcntl.LOCK_UN, 1, self._cores)
                    return
            time.sleep(0.05)

    def give_back(self) -> None:
        fcntl.lockf(self._file, fcntl.LOCK_UN, self._cores, 0)


class SharedCores:
    """In each process that runs tests. The wait counts towards no test's time or timeout."""

    def __init__(self, locks: CoreLocks) -> None:
        self._locks, self._is_holding = locks, False

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(
        self, item: pytest.Item, nextitem: pytest.Item | None
    ) -> Generator[None, object, object]:
        if not self._is_holding:
            self._locks.take(cores_for(item.nodeid))
        self._is_holding = nextitem is not None and nextitem.path == item.path
        try:
            return (yield)
        finally:
            if not self._is_holding:  # the file's fixtures have just ended
                self._locks.give_back()


class _ByUnit(LoadFileScheduling):
    def _split_scope(self, nodeid: str) -> str:
        return unit_of(nodeid)

    def _reschedule(self, node: WorkerController) -> None:
        """As late as can be. A process must know its next test before it begins one."""
        if not self.workqueue or self._pending_of(self.assigned_work[node]) <= 1:
            super()._reschedule(node)


class Dealer:
    """In the process that deals the tests out."""

    def __init__(self) -> None:
        self._taken_s: Counter[str] = Counter()

    @pytest.hookimpl(tryfirst=True)
    def pytest_xdist_make_scheduler(self, config: pytest.Config, log: Producer) -> _ByUnit:
        config.option.loadscopereorder = False
        return _ByUnit(config, log)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._taken_s[unit_of(report.nodeid)] += report.duration

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        terminalreporter.section(f"the longest files, of {self._taken_s.total():.0f} s in all")
        for unit, taken_s in self._taken_s.most_common(_FILES_LISTED):
            terminalreporter.line(f"{taken_s:5.0f} s  {unit}")


def _may_have_tests_alone(path: Path) -> bool:
    return "mark.alone" in path.read_text()


class OnlyFilesAlone:
    """Importing all other files would take half a minute."""

    def pytest_ignore_collect(self, collection_path: Path) -> bool | None:
        is_module = collection_path.suffix == ".py"
        return True if is_module and not _may_have_tests_alone(collection_path) else None


def require_visible_mark(item: pytest.Item) -> None:
    """Or `OnlyFilesAlone` would pass over a test that the run before it has left out too."""
    if item.get_closest_marker("alone") and not _may_have_tests_alone(item.path):
        raise pytest.UsageError(f"write `mark.alone` in the file of {item.nodeid} itself")


def configure(config: pytest.Config) -> None:
    given, is_alone = getattr(config, "workerinput", None), config.option.markexpr == "alone"
    if is_alone:
        config.pluginmanager.register(OnlyFilesAlone())
    if not given:
        config.pluginmanager.register(Dealer())
    elif is_alone:
        cpus, lane = sorted(os.sched_getaffinity(0)), int(given["workerid"].removeprefix("gw"))
        cores = len(cpus) // given["workercount"]
        os.sched_setaffinity(0, cpus[lane % given["workercount"] * cores :][:cores])
    else:
        path = Path(config.option.basetemp).parent / "cores"
        locks = CoreLocks(path, max(_LEAST_CORES, given["workercount"]))
        config.pluginmanager.register(SharedCores(locks))
