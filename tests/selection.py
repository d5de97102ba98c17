"""`pytest --quick`, which `make test` runs. It leaves two kinds of test for `make test-all`:

- those that start a process. They need no mark: each is stopped as it tries to. So no new test
  brings a cluster, a database or the need for root into the quick run.
- those that are marked `slow` or `alone`.

Only a test that is marked `quick_cluster` may start processes.
"""

import sys
from collections.abc import Generator

import pytest

LEFT = "left for test-all"
_STARTS_A_PROCESS = {"subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"}


class QuickRun:
    def __init__(self) -> None:
        self._guarded: pytest.Item | None = None
        self._left: set[pytest.Item | pytest.Class] = set()
        sys.addaudithook(self._stop_at_a_process)

    def _stop_at_a_process(self, event: str, _: object) -> None:
        if self._guarded and event in _STARTS_A_PROCESS:
            # The later tests of a class may count on what this one would have started.
            self._left.add(self._guarded.getparent(pytest.Class) or self._guarded)
            pytest.skip(LEFT)

    def _is_left(self, item: pytest.Item) -> bool:
        return not self._left.isdisjoint(item.listchain())

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> None:
        is_slow = item.get_closest_marker("slow") or item.get_closest_marker("alone")
        if is_slow or self._is_left(item):
            pytest.skip(LEFT)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        self._guarded = None if item.get_closest_marker("quick_cluster") else item
        try:
            return (yield)
        finally:
            self._guarded = None

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(
        self, item: pytest.Item
    ) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        """A test that was stopped has no verdict, whatever its cleaning up made of that."""
        report = yield
        if self._is_left(item) and (report.when == "call" or not report.passed):
            report.outcome, report.longrepr = "skipped", (str(item.path), 0, LEFT)
            vars(report).pop("wasxfail", None)
        return report

    @pytest.hookimpl(tryfirst=True)
    def pytest_report_teststatus(self, report: pytest.TestReport) -> tuple[str, str, str] | None:
        """So is a test that lacks what only `make test-all` installs."""
        is_left = report.skipped and not hasattr(report, "wasxfail")
        return (LEFT, "-", LEFT.upper()) if is_left else None
