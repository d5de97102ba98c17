import errno
import fcntl
import importlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from numba.core.caching import Cache, IndexDataCacheFile

import graphtide
from graphtide.cluster.local.processes import server_environment
from graphtide.kernels.compiling import (
    CACHED_VERSIONS,
    _cache_folder,
    _made_private,
    c_function,
    kernel,
    typed_kernel,
)


def test_nobody_else_can_write_to_the_cache(tmp_path):
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0
    (tmp_path / "new").chmod(0o777)
    assert _made_private(tmp_path / "new").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("mode", [0o777, 0o770, 0o1700], ids=["all", "group", "interrupted"])
def test_kernels_that_others_could_have_written_are_not_kept(tmp_path, mode):
    planted, unrelated = tmp_path / f"{7:016x}" / "kernel.nbi", tmp_path / "notes"
    planted.parent.mkdir()
    planted.touch(), unrelated.touch()
    assert list(_made_private(tmp_path).rglob("*.nbi")) == [planted]
    tmp_path.chmod(mode)
    assert list(_made_private(tmp_path).iterdir()) == [unrelated]
    assert tmp_path.stat().st_mode & 0o7777 == 0o700


def test_another_users_cache_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: tmp_path.stat().st_uid + 1)
    with pytest.raises(PermissionError, match="another user"):
        _made_private(tmp_path)


def test_the_cache_keeps_only_the_versions_that_were_used_last(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    current = Path(_cache_folder.__wrapped__())
    others = [current.with_name(f"{age:016x}") for age in range(CACHED_VERSIONS + 3)]
    for age, folder in enumerate([*others, current]):
        (folder / "kernels").mkdir(parents=True)
        os.utime(folder, (1000 - age, 1000 - age))
    _cache_folder.__wrapped__()
    assert set(current.parent.iterdir()) == {current, *others[: CACHED_VERSIONS - 1]}


def test_no_other_process_saves_a_kernel_at_the_same_time(monkeypatch):
    """Or both would give theirs one name, and later processes load it for the wrong types."""
    saved = []

    def save(*_):
        with Path(__file__).open("rb") as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        saved.append(True)

    monkeypatch.setattr(Cache, "save_overload", save)
    assert kernel(lambda number: number + 1)(1) == 2
    assert saved


def test_a_kernel_runs_though_the_disk_is_full_and_no_index_names_its_code(monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(IndexDataCacheFile, "_save_data", refuse)
    doubled = kernel(lambda number: 2 * number)
    assert doubled(2) == 4
    assert not doubled._cache._cache_file._load_index()
    assert typed_kernel(lambda number: 3 * number, "int64(int64)")(2) == 6
    assert c_function(lambda number: 4 * number, "int64(int64)").ctypes(2) == 8


def tripled(number):
    return 3 * number


@pytest.fixture
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setattr("graphtide.kernels.compiling._cache_folder", lambda: str(tmp_path))
    return tmp_path


DAMAGE = {
    "empty": lambda content: b"",
    "zeros": lambda content: bytes(len(content)),
    "one letter": lambda content: content.replace(b"int64", b"int65", 1),
}


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"], ids=["index", "code"])
def test_a_kernel_whose_file_is_damaged_is_compiled_and_saved_again(own_cache, pattern, damage):
    kernel(tripled)(1)
    [path] = own_cache.rglob(pattern)
    path.write_bytes(DAMAGE[damage](path.read_bytes()))
    later = kernel(tripled), kernel(tripled)
    assert [(each(2), len(each.stats.cache_hits)) for each in later] == [(6, 0), (6, 1)]


def test_code_for_other_types_is_not_taken_for_what_a_crash_kept_from_being_saved(own_cache):
    kernel(tripled)(1)
    [index], [code] = own_cache.rglob("*.nbi"), own_cache.rglob("*.nbc")
    for_integers = code.read_bytes()
    index.unlink()
    kernel(tripled)(0.5)
    code.write_bytes(for_integers)
    assert kernel(tripled)(0.5) == 1.5


BORROWER = """
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lender import RELEASE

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
        (package / "kernels/lender.py").write_text(f"RELEASE = {release}")
        command = [sys.executable, "-B", "-m", "graphtide.kernels.borrower"]
        user = os.environ | {"XDG_CACHE_HOME": str(caches)}
        return subprocess.check_output(command, cwd=tmp_path, env=user, text=True).split()

    assert [run(1), run(2), run(2)] == [["1", "0"], ["2", "0"], ["2", str(int(is_kept))]]


def test_tests_leave_the_users_cache_alone(tmp_path):
    """Merely importing a kernel makes its version's folder in the cache."""
    user = os.environ | {"HOME": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path)}
    inner = f"{__file__}::{test_a_process_that_a_test_starts_shares_its_cache.__name__}"
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", inner]
    subprocess.run(command, env=user, check=True)
    assert not list(tmp_path.rglob("graphtide"))


def test_a_process_that_a_test_starts_shares_its_cache():
    code = "from graphtide.kernels.compiling import _cache_folder; print(_cache_folder())"
    printed = subprocess.check_output([sys.executable, "-c", code], env=server_environment())
    assert printed.decode().strip() == _cache_folder()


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
    code = "from graphtide.graph import lists; lists._AHEAD = 1"
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, check=False)
    assert b"compiled into a kernel" in ended.stderr


def test_no_thread_has_to_import_masked_arrays_in_its_first_call_of_a_kernel():
    code = "import sys, graphtide.kernels.compiling; sys.exit('numpy.ma' not in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
