"""Compiled kernels on disk: a folder for each release, and there a file for each kernel and types.

A file is named by all that went into it (`fingerprints`), so it is never out of date, and there is
no index to keep in step. Numba's own cache would miss a change to a function or a constant that a
kernel takes from another file. Nothing is synced: a file ends in a checksum of its name and code.
"""

import fcntl
import os
import pickle
import secrets
import shutil
import stat
import sys
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Any, ClassVar

import llvmlite.binding
import numba
import numpy as np
import xxhash
from numba.core import caching, compiler, serialize
from numba.core.compiler_lock import global_compiler_lock
from numba.core.sigutils import normalize_signature

from graphtide.kernels import fingerprints

CACHED_VERSIONS = 16
CACHED_KERNELS = 8192  # in each, with inline functions. Only those who edit the code come near that

_BESIDE_THE_CODE = Path(__file__).parent / "__pycache__"
_CHECKSUM_BYTES = 8
_FULL_OPTIMIZATION = 2  # servers compile at this level, and their kernels do for any higher one
_NUMBA_SWITCHES = (
    "BOUNDSCHECK",
    "DEBUGINFO_DEFAULT",
    "DEBUG_JIT",
    "EXTEND_VARIABLE_LIFETIMES",
    "LOOP_VECTORIZE",
    "SLP_VECTORIZE",
    "USING_SVML",
)
_VERSION_PATTERN = "[0-9a-f]" * 16
_UNTRUSTED = stat.S_IWGRP | stat.S_IWOTH | stat.S_ISVTX  # the last is set while it is being emptied


class KernelCache(caching.NullCache):  # type: ignore[misc]
    """What cannot be loaded is compiled, and what cannot be saved runs all the same."""

    on_miss: ClassVar[list[Callable[[], None]]] = []  # see `filled_on_demand`

    def __init__(self, function: Callable[..., Any], options: str) -> None:
        self._function, self._options, self._folder = function, options, cache_folder()

    def load_overload(self, signature: Any, context: Any) -> Any:
        context.refresh()
        while not (content := self.read(signature, context)) and self.on_miss:
            self.on_miss.pop()()
        return _rebuilt(context, *pickle.loads(content)) if content else None

    def read(self, signature: Any, context: Any) -> bytes | None:
        """The kernel's file, if there is a sound one. An image has its own beside the code."""
        own = self._path(signature, context.codegen())
        for path in (own, _BESIDE_THE_CODE / self._folder.name / own.name):
            with suppress(OSError):
                content = path.read_bytes()
                if _checksum(path, content[:-_CHECKSUM_BYTES]) == content[-_CHECKSUM_BYTES:]:
                    return content
        return None

    def save_overload(self, signature: Any, compiled: Any) -> None:
        if compiled.library.has_dynamic_globals:  # which are addresses in this process
            return
        path = self._path(signature, compiled.codegen)
        library, *others = compiled._replace(type_annotation="")._reduce()  # slow to print
        name, kind, (machine_code, ir) = library
        # Every process keeps the IR of all its kernels, which is twice their size.
        code = serialize.dumps(((name, kind, (machine_code, zlib.compress(ir, 1))), *others))
        draft = path.with_name(f"{secrets.token_hex(8)}.draft")
        with suppress(OSError):
            try:
                draft.write_bytes(code + _checksum(path, code))
                draft.replace(path)
            finally:
                draft.unlink()

    def _path(self, signature: Any, codegen: Any) -> Path:
        arguments, result = normalize_signature(signature)
        kinds = list(map(fingerprints.of_type, (*arguments, result)))
        parts = (
            fingerprints.of_function(self._function),
            kinds,
            self._options,
            codegen.magic_tuple(),
        )
        name = f"{self._function.__module__}.{self._function.__name__}"
        return self._folder / f"{name}-{xxhash.xxh3_128_hexdigest(repr(parts).encode())}.kernel"


@contextmanager
def filled_on_demand(fill: Callable[[], None]) -> Iterator[None]:
    """If any thread misses a kernel meanwhile, it calls `fill`, once, and looks again.

    Numba holds its lock all that time, so no other thread begins to compile.
    """
    KernelCache.on_miss.append(fill)
    try:
        yield
    finally:
        with global_compiler_lock:
            if fill in KernelCache.on_miss:
                KernelCache.on_miss.remove(fill)


def _rebuilt(context: Any, library: Any, function: Any, *others: Any) -> Any:
    """As Numba does it, but the IR is parsed only if a caller is compiled, which is seldom."""
    name, kind, (machine_code, ir) = library
    empty = llvmlite.binding.parse_assembly("").as_bitcode()
    symbols = context.codegen()._engine._defined_symbols  # which Numba would take from the IR
    symbols |= {function.llvm_cpython_wrapper_name, function.llvm_cfunc_wrapper_name}
    library = name, kind, (machine_code, empty)
    compiled = compiler.CompileResult._rebuild(context, library, function, *others)
    compiled.library._get_module_for_linking = cache(
        lambda: llvmlite.binding.parse_bitcode(zlib.decompress(ir))
    )
    return compiled


def _checksum(path: Path, code: bytes) -> bytes:
    return xxhash.xxh3_64_digest(path.name.encode() + code)


@cache
def count_cached_versions() -> int:
    """How many versions of the code had kernels on the disk when this was first asked."""
    return len(list(cache_folder().parent.glob(_VERSION_PATTERN)))


@cache
def cache_folder() -> Path:
    """This package also changes how Numba compiles, in ways that no kernel names."""
    libraries = (each.__version__ for each in (numba, llvmlite, np))
    parts = version("graphtide"), sys.version, *libraries, *_numba_settings()
    digest = xxhash.xxh3_64(repr(parts).encode())
    for source in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(source.read_bytes())
    caches = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    folder = _made_private(caches / "graphtide") / digest.hexdigest()
    folder = next(filter(is_writable, (folder, _BESIDE_THE_CODE / folder.name)), folder)
    with suppress(OSError):  # it may be read-only, or another process may be doing the same
        _evict_old_versions(folder)
    return folder


def _numba_settings() -> list[object]:
    """Those that change a kernel's code. The processor and its features are in each file's name."""
    level = min(int(numba.config.OPT), _FULL_OPTIMIZATION)
    return [level, *(bool(getattr(numba.config, name, False)) for name in _NUMBA_SWITCHES)]


def is_writable(folder: Path) -> bool:
    try:
        folder.parent.mkdir(mode=0o755, exist_ok=True)
        folder.mkdir(mode=0o755, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError:
        return False
    return True


def _evict_old_versions(current: Path) -> None:
    """Keep the versions that were used last. A process that loses its cache compiles again."""
    os.utime(current)
    versions = sorted(current.parent.glob(_VERSION_PATTERN), key=os.path.getmtime)
    for old in versions[:-CACHED_VERSIONS]:
        shutil.rmtree(old)
    if len(kernels := list(current.iterdir())) > CACHED_KERNELS:
        for old in sorted(kernels, key=os.path.getmtime)[: CACHED_KERNELS // 2]:
            old.unlink()


def _made_private(folder: Path) -> Path:
    """Numba unpickles and runs what it finds there, so nobody else may be able to put it there."""
    try:
        if not folder.exists():
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError:  # then no kernel can be read or written there either
        return folder
    folder = folder.resolve()  # or whoever made a link could point it elsewhere later
    if folder.stat().st_uid != os.geteuid():
        raise PermissionError(f"{folder} belongs to another user: set XDG_CACHE_HOME")
    if folder.stat().st_mode & _UNTRUSTED:
        _discard_versions(folder)
    return folder


def _discard_versions(folder: Path) -> None:
    """Shut others out, and remove what they may have put there. A crash leaves it untrusted."""
    with Path(__file__).open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if folder.stat().st_mode & _UNTRUSTED:  # unless another process has just done this
            folder.chmod(0o700 | stat.S_ISVTX)
            for old in list(folder.glob(_VERSION_PATTERN)):
                # Another user's files can be moved out of the way, but perhaps not deleted.
                aside = old.rename(folder / f"untrusted-{secrets.token_hex(8)}")
                shutil.rmtree(aside, ignore_errors=True)
            folder.chmod(0o700)
