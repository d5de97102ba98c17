"""What keeps every test's outcome independent of chance, and of how pytest was started."""

import gc
import os
import signal
from collections.abc import Generator
from pathlib import Path

import pytest
from hypothesis import settings

from tests import scheduling, selection

# Tests patch the code, so neither they nor the processes that they start may write kernels where a
# real cluster would find them. They all share one cache, which lasts from run to run.
CACHE = Path(__file__).resolve().parent.parent / "build" / "test-cache"
CACHE.mkdir(parents=True, exist_ok=True)
os.environ["XDG_CACHE_HOME"] = str(CACHE)
os.environ["NUMBA_CACHE_DIR"] = str(CACHE / "numba")  # for the kernels of the benchmark and oracles
# As `server_environment` has it. Kernels that are optimised harder make each worker 20 MiB larger.
os.environ["NUMBA_OPT"] = "2"

# The same examples in every run, and no deadline for any of them.
settings.load_profile("ci")

# Torch's threads wait for each other by spinning, which takes minutes on a busy machine.
os.environ["OMP_NUM_THREADS"] = "1"

# Or each worker that a command starts would have a thread for every core of the machine.
os.environ["GRAPHTIDE_CORES"] = "2"

# A shell's background job ignores interrupts, and so would the commands that tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

Report = pytest.TestReport | pytest.CollectReport


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="only the tests of `make test`")
    parser.addoption("--scheduled", action="store_true", help="share the cores as `make test-all`")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("quick"):
        config.pluginmanager.register(selection.QuickRun())
    if config.getoption("scheduled"):
        scheduling.configure(config)


def pytest_itemcollected(item: pytest.Item) -> None:
    scheduling.require_visible_mark(item)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=scheduling.rank_of)


def _without_a_skip_in_ci(report: Report, config: pytest.Config) -> Report:
    """There, a test that lacks what it needs fails, unless the full run is still to come."""
    is_meant = hasattr(report, "wasxfail") or config.getoption("quick")
    if report.skipped and os.environ.get("CI") and not is_meant:
        report.outcome = "failed"
        report.longrepr = "No test may be skipped in CI. {}:{}: {}".format(*report.longrepr)
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Report, Report]:
    return _without_a_skip_in_ci((yield), item.config)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report(collector: pytest.Collector) -> Generator[None, Report, Report]:
    return _without_a_skip_in_ci((yield), collector.config)


@pytest.fixture(autouse=True, scope="module")
def without_earlier_garbage():
    """Or a test would now and then stand still while all that the process holds is searched.

    What earlier files have left, such as clients with threads of their own, also ends here.
    """
    gc.unfreeze()
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True, scope="module")
def without_earlier_ports():
    """Give up those of `free_ports`, or the whole suite would need nearly all that there are."""
    from graphtide.cluster.local.ports import keep_ports

    keep_ports(Path(f"/proc/{os.getpid()}"), ())
