"""How kernels are compiled and cached. Every kernel of the engine goes through here.

Kernels allocate nothing, so they are compiled without reference counting, which would otherwise
cost two atomic operations for each array at each call between kernels. They release the GIL.
"""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

CACHED_VERSIONS = 16

_VERSION_PATTERN = "[0-9a-f]" * 16
_LENDERS = (
    *("protocol/updates.py", "protocol/reads.py", "node/reads/system_calls.py"),
    *("model/*.py", "graph/*.py", "dataflow/**/*.py"),
)
_Function = TypeVar("_Function", bound=Callable[..., Any])
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def kernel(function: _Function) -> _Function:
    """Compile a function that Python calls, and keep the result on disk."""
    previous, numba.config.CACHE_DIR = numba.config.CACHE_DIR, _cache_folder()
    try:
        return cast(_Function, _without_literals(numba.njit(cache=True, **_OPTIONS)(function)))
    finally:
        numba.config.CACHE_DIR = previous


def inline(function: _Function) -> _Function:
    """Compile a function that only kernels call."""
    compiler = numba.njit(forceinline=True, no_cpython_wrapper=True, **_OPTIONS)
    return cast(_Function, _without_literals(compiler(function)))


def uncompiled(function: Callable[..., Any]) -> Callable[..., Any]:
    """An `inline` function as it was written, for Python to call. Arithmetic works on arrays."""
    return cast(Callable[..., Any], cast(Any, function).py_func)


@cache
def count_cached_versions() -> int:
    """How many versions of the code had kernels on the disk when this was first asked."""
    return len(list(Path(_cache_folder()).parent.glob(_VERSION_PATTERN)))


def _without_literals(dispatcher: Any) -> Any:
    """Numba would compile a function again for each constant that a kernel passes to it."""
    resolve = dispatcher.get_call_template
    dispatcher.get_call_template = lambda args, keywords: resolve(
        tuple(map(numba.types.unliteral, args)), keywords
    )
    return dispatcher


@cache
def _cache_folder() -> str:
    # Numba notices a change to a kernel's own file, but not to one that lends it code or constants.
    package = Path(__file__).parent.parent
    digest = xxhash.xxh3_64()
    for pattern in _LENDERS:
        for source in sorted(package.glob(pattern)):
            digest.update(source.read_bytes())
    caches = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    folder = _made_private(caches / "graphtide") / digest.hexdigest()
    with suppress(OSError):  # it may be read-only, or another process may be doing the same
        _evict_old_versions(folder)
    return str(folder)


def _evict_old_versions(current: Path) -> None:
    """Keep the versions that were used last. A process that loses its cache compiles again."""
    current.mkdir(exist_ok=True)
    os.utime(current)
    versions = sorted(current.parent.glob(_VERSION_PATTERN), key=os.path.getmtime)
    for old in versions[:-CACHED_VERSIONS]:
        shutil.rmtree(old)


def _made_private(folder: Path) -> Path:
    """Numba unpickles and runs what it finds there, so nobody else may be able to put it there."""
    if not folder.exists():
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError:  # then Numba cannot write there either, and keeps its cache beside the code
            return folder
    if folder.stat().st_uid != os.geteuid():
        raise PermissionError(f"{folder} belongs to another user: set XDG_CACHE_HOME")
    if folder.stat().st_mode & 0o022:
        folder.chmod(0o700)
    return folder
