import errno
import importlib
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.local.processes import server_environment
from graphtide.kernels.caching import CACHED_VERSIONS, _made_private, cache_folder
from graphtide.kernels.compiling import c_function, kernel, typed_kernel


def test_nobody_else_can_write_to_the_cache(tmp_path):
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0
    (tmp_path / "new").chmod(0o777)
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("mode", [0o777, 0o770, 0o1700], ids=["all", "group", "interrupted"])
def test_kernels_that_others_could_have_written_are_not_kept(tmp_path, mode):
    planted, unrelated = tmp_path / f"{7:016x}" / "kernel.kernel", tmp_path / "notes"
    planted.parent.mkdir()
    planted.touch(), unrelated.touch()
    assert list(_made_private(tmp_path).rglob("*.kernel")) == [planted]
    tmp_path.chmod(mode)
    assert list(_made_private(tmp_path).iterdir()) == [unrelated]
    assert tmp_path.stat().st_mode & 0o7777 == 0o700


def test_a_home_that_cannot_be_entered_is_passed_over(tmp_path, monkeypatch):
    """Root would enter any folder, so this one refuses by itself."""

    def closed(call, path, *given, **named):
        if (tmp_path / "home") in Path(path).parents:
            raise PermissionError(errno.EACCES, "Permission denied")
        return call(path, *given, **named)

    monkeypatch.delenv("XDG_CACHE_HOME")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setattr("graphtide.kernels.caching._BESIDE_THE_CODE", tmp_path / "beside")
    for name in ("stat", "mkdir"):
        monkeypatch.setattr(os, name, partial(closed, getattr(os, name)))
    assert cache_folder.__wrapped__().parent == tmp_path / "beside"


@pytest.mark.parametrize(
    ("setting", "value", "is_shared"),
    [("BOUNDSCHECK", 1, False), ("LOOP_VECTORIZE", 0, False), ("OPT", 0, False), ("OPT", 3, True)],
)
def test_kernels_are_kept_apart_by_numbas_settings(
    tmp_path, monkeypatch, setting, value, is_shared
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    usual = cache_folder.__wrapped__()
    monkeypatch.setattr(f"numba.config.{setting}", value)
    assert (cache_folder.__wrapped__() == usual) == is_shared


def test_another_users_cache_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: tmp_path.stat().st_uid + 1)
    with pytest.raises(PermissionError, match="another user"):
        _made_private(tmp_path)


def test_the_cache_keeps_only_the_versions_that_were_used_last(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    current = Path(cache_folder.__wrapped__())
    others = [current.with_name(f"{age:016x}") for age in range(CACHED_VERSIONS + 3)]
    for age, folder in enumerate([*others, current]):
        (folder / "kernels").mkdir(parents=True)
        os.utime(folder, (1000 - age, 1000 - age))
    cache_folder.__wrapped__()
    assert set(current.parent.iterdir()) == {current, *others[: CACHED_VERSIONS - 1]}


def test_a_kernel_runs_though_the_disk_is_full_and_leaves_no_file(own_cache, monkeypatch):
    def refuse(path, _):
        path.touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", refuse)
    assert kernel(lambda number: 2 * number)(2) == 4
    assert typed_kernel(lambda number: 3 * number, "int64(int64)")(2) == 6
    assert c_function(lambda number: 4 * number, "int64(int64)").ctypes(2) == 8
    assert not list(own_cache.iterdir())


def tripled(number):
    return 3 * number


@pytest.fixture
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setattr("graphtide.kernels.caching.cache_folder", lambda: tmp_path)
    return tmp_path


DAMAGE = {
    "empty": lambda content: b"",
    "zeros": lambda content: bytes(len(content)),
    "one letter": lambda content: content.replace(b"int64", b"int65", 1),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_kernel_whose_file_is_damaged_is_compiled_and_saved_again(own_cache, damage):
    kernel(tripled)(1)
    [path] = own_cache.iterdir()
    path.write_bytes(DAMAGE[damage](path.read_bytes()))
    later = kernel(tripled), kernel(tripled)
    assert [(each(2), len(each.stats.cache_hits)) for each in later] == [(6, 0), (6, 1)]


def test_code_for_other_types_is_not_taken_for_what_a_crash_kept_from_being_saved(own_cache):
    kernel(tripled)(1)
    [first] = own_cache.iterdir()
    kernel(tripled)(0.5)
    [second] = set(own_cache.iterdir()) - {first}
    second.write_bytes(first.read_bytes())
    assert kernel(tripled)(0.5) == 1.5


BORROWER = """
from graphtide.kernels.compiling import kernel
from graphtide.lender import RELEASE

release = kernel(lambda: RELEASE)
print(release(), len(release.stats.cache_hits))
"""


@pytest.mark.parametrize("is_kept", [True, False], ids=["beside the code", "nowhere"])
def test_no_kernel_of_an_earlier_release_runs_where_the_cache_cannot_be_written(tmp_path, is_kept):
    """A file is in each folder's way, since permissions would not stop root."""
    package, caches = tmp_path / "graphtide", tmp_path / "caches"
    shutil.copytree(graphtide.__path__[0], package, ignore=shutil.ignore_patterns("__pycache__"))
    (package / "kernels/borrower.py").write_text(BORROWER)
    for folder in [caches] if is_kept else [caches, package / "kernels/__pycache__"]:
        folder.touch()

    def run(release):
        (package / "lender.py").write_text(f"RELEASE = {release}")
        command = [sys.executable, "-B", "-m", "graphtide.kernels.borrower"]
        user = os.environ | {"XDG_CACHE_HOME": str(caches)}
        return subprocess.check_output(command, cwd=tmp_path, env=user, text=True).split()

    assert [run(1), run(2), run(2)] == [["1", "0"], ["2", "0"], ["2", str(int(is_kept))]]
    caches.unlink()  # as when an image that was built with its kernels is given a volume
    assert run(2) == ["2", str(int(is_kept))]


LENDER = """
from enum import IntEnum
from typing import NamedTuple
import numpy as np
from graphtide.kernels.compiling import inline

CONSTANT, TABLE = 1, np.array([0, 2])
Code = IntEnum("Code", {"ONE": 3})
Pair = NamedTuple("Pair", [("a", int), ("b", int)])

def adder(amount):
    return inline(lambda number: number + amount)

add = adder(4)

@inline
def inner(number, more=5):
    return add(number) + more + TABLE[1] + Code.ONE.value + 6
"""
CALLER = """
import lender
from graphtide.kernels.compiling import kernel

total = kernel(lambda pair: lender.inner(pair.a) + lender.CONSTANT)
print(total(lender.Pair(0, 100)), len(total.stats.cache_hits))
"""


def test_a_kernel_is_compiled_again_after_any_edit_that_reaches_it_and_no_other(tmp_path):
    (tmp_path / "caller.py").write_text(CALLER)

    def run(old, new):
        (tmp_path / "lender.py").write_text(LENDER.replace(old, new))
        user = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
        command = [sys.executable, "-B", "caller.py"]
        return subprocess.check_output(command, cwd=tmp_path, env=user, text=True).split()

    assert [run("", ""), run("def adder", "OTHER = 1\ndef adder")] == [["21", "0"], ["21", "1"]]
    swap = '("a", int), ("b", int)', '("b", int), ("a", int)'
    edits = [(old, f"10{old}") for old in ("1, np", "2])", "3}", "4)", "5)", "6\n")]
    assert [run(*edit) for edit in (*edits, swap)] == [["121", "0"]] * 7


def test_closures_that_two_processes_compiled_are_not_taken_for_each_other(tmp_path):
    (tmp_path / "lender.py").write_text(f"{LENDER}\nother = adder(70)")

    def run(expression):
        imports = "from lender import *; from graphtide.kernels.compiling import kernel"
        command = [sys.executable, "-c", f"{imports}; print(kernel(lambda n: {expression})(0))"]
        user = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
        return int(subprocess.check_output(command, cwd=tmp_path, env=user))

    assert [run("add(n)"), run("other(n)"), run("add(other(n))")] == [4, 70, 74]


def test_tests_leave_the_users_cache_alone(tmp_path):
    """Merely importing a kernel makes its version's folder in the cache."""
    user = os.environ | {"HOME": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path)}
    inner = f"{__file__}::{test_a_process_that_a_test_starts_shares_its_cache.__name__}"
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", inner]
    subprocess.run(command, env=user, check=True)
    assert not list(tmp_path.rglob("graphtide"))


def test_a_process_that_a_test_starts_shares_its_cache():
    code = "from graphtide.kernels.caching import cache_folder; print(cache_folder())"
    printed = subprocess.check_output([sys.executable, "-c", code], env=server_environment())
    assert printed.decode().strip() == str(cache_folder())


@pytest.mark.parametrize(
    "name",
    [
        "graphtide.graph.placing._AHEAD",  # read by a kernel
        "graphtide.dataflow.exchange.routing._NOBODY",  # by a function that is inlined
        "graphtide.dataflow.exchange.routing.owner_of",  # that function itself
        "graphtide.kernels.lanes._INT32",  # by an intrinsic
        "graphtide.node.reads.system_calls.EPOLL_CTL_MOD",  # as an attribute of another module
    ],
)
def test_nothing_that_is_compiled_into_a_kernel_can_be_patched(monkeypatch, name):
    importlib.import_module("graphtide.node.reads.source")
    with pytest.raises(AttributeError, match="compiled into a kernel"):
        monkeypatch.setattr(name, 1)


def test_nor_can_a_bug_that_is_planted_in_another_process():
    code = "from graphtide.graph.adjacency import lists; lists._AHEAD = 1"
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, check=False)
    assert b"compiled into a kernel" in ended.stderr


def test_no_thread_has_to_import_masked_arrays_in_its_first_call_of_a_kernel():
    code = "import sys, graphtide.kernels.compiling; sys.exit('numpy.ma' not in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
