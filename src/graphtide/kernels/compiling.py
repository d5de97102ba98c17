"""How kernels are compiled and cached. Every kernel of the engine goes through here.

Kernels allocate nothing, so they are compiled without reference counting, which would otherwise
cost two atomic operations for each array at each call between kernels. They release the GIL.

Numba compiles each global that a kernel reads into its code, and so into the cache, where every
later process finds it. So such a global can never be assigned again: that raises.
"""

import fcntl
import os
import secrets
import shutil
import stat
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from io import BytesIO
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar, cast

import numba
import numpy.ma  # noqa: F401 - or a kernel's first call would, and two threads may race for it
import xxhash
from numba.core import caching, codegen, compiler
from numba.core.ccallback import CFunc
from numba.core.sigutils import normalize_signature

from graphtide.kernels.entrance import WithEntrance

CACHED_VERSIONS = 16

_CHECKSUM_BYTES = 8
_VERSION_PATTERN = "[0-9a-f]" * 16
_UNTRUSTED = stat.S_IWGRP | stat.S_IWOTH | stat.S_ISVTX  # the last is set while it is being emptied
_LENDERS = (
    *("protocol/updates.py", "protocol/reads.py", "node/reads/system_calls.py"),
    *("node/reads/openssl.py", "node/reads/source.py", "node/reads/threads.py"),
    *("node/exchange/transfer.py", "protocol/schema.py", "protocol/partition.py"),
    *("kernels/*.py", "model/*.py", "graph/*.py", "dataflow/**/*.py"),
)
_Function = TypeVar("_Function", bound=Callable[..., Any])
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}
_frozen_names: defaultdict[ModuleType, set[str]] = defaultdict(set)
_frozen_functions: set[Callable[..., Any]] = set()


def kernel(function: _Function) -> _Function:
    """Compile a function that Python calls, and keep the result on disk."""
    dispatcher = numba.njit(pipeline_class=WithEntrance, **_OPTIONS)(function)
    return cast(_Function, _without_literals(_cached(dispatcher, function)))


def brief_kernel(function: _Function) -> _Function:
    """A `kernel` that keeps the GIL. On a crowded host, getting it back takes longer than this."""
    dispatcher = numba.njit(**_OPTIONS | {"nogil": False})(function)
    return cast(_Function, _without_literals(_cached(dispatcher, function)))


def typed_kernel(function: _Function, signature: Any) -> _Function:
    """A `kernel` that is compiled now, and raises `TypeError` for arguments of any other type."""
    dispatcher = _cached(numba.njit(**_OPTIONS)(function), function)
    dispatcher.compile(signature)
    dispatcher.disable_compile()
    return cast(_Function, dispatcher)


def unchecked(compiled: _Function, *arguments: Any) -> _Function:
    """A kernel's code for arguments of the types of these. It must never be given any others.

    Numba works out the types anew at each call, which for a large view takes over 10 microseconds.
    """
    dispatcher, kinds = cast(Any, compiled), tuple(map(numba.typeof, arguments))
    if kinds not in dispatcher.overloads:
        dispatcher.compile(kinds)
    return cast(_Function, dispatcher.get_overload(kinds))


def c_function(function: Callable[..., Any], signature: Any) -> Any:
    """Compile a function that is called by its `address`, and keep the result on disk."""
    options = {"error_model": "numpy", "_nrt": False}
    compiled = _cached(CFunc(function, normalize_signature(signature), {}, options), function)
    compiled.compile()
    return compiled


def inline(function: _Function) -> _Function:
    """Compile a function that only kernels call."""
    _freeze_globals(function)
    options = {"forceinline": True, "no_cpython_wrapper": True, "pipeline_class": _ForInlining}
    return cast(_Function, _without_literals(numba.njit(**options, **_OPTIONS)(function)))


def uncompiled(function: Callable[..., Any]) -> Callable[..., Any]:
    """An `inline` function as it was written, for Python to call. Arithmetic works on arrays."""
    return cast(Callable[..., Any], cast(Any, function).py_func)


@cache
def count_cached_versions() -> int:
    """How many versions of the code had kernels on the disk when this was first asked."""
    return len(list(Path(_cache_folder()).parent.glob(_VERSION_PATTERN)))


class _LibraryForInlining(codegen.JITCodeLibrary):  # type: ignore[misc]
    """Callers take only its IR. Numba would make machine code of it too, which nothing runs."""

    def _finalize_final_module(self) -> None:
        self._finalized = True
        self._get_module_for_linking()  # which keeps a copy
        for function in self._final_module.functions:
            if not function.is_declaration:
                function.linkage = "available_externally"
        super()._finalize_final_module()


class _ForInlining(compiler.Compiler):  # type: ignore[misc]
    def compile_extra(self, function: Callable[..., Any]) -> Any:
        target = self.state.targetctx.codegen()
        self.state.library = _LibraryForInlining(target, function.__qualname__)
        return super().compile_extra(function)


class _ModuleWithKernels(ModuleType):
    """Every way of patching a module from outside goes through here."""

    def __setattr__(self, name: str, value: object) -> None:
        if name in _frozen_names[self] and vars(self).get(name, value) is not value:
            raise AttributeError(
                f"{self.__name__}.{name} is compiled into a kernel: pass it as an argument instead"
            )
        super().__setattr__(name, value)


def _freeze_globals(function: Callable[..., Any]) -> None:
    """Those that it names, in its own module or in another, and those of its intrinsics."""
    if function in _frozen_functions:
        return
    _frozen_functions.add(function)
    names, own = _names_in(function.__code__), sys.modules[function.__module__]
    for module in (own, *(vars(own).get(name) for name in names)):
        if isinstance(module, ModuleType) and module.__name__.startswith("graphtide."):
            module.__class__ = _ModuleWithKernels
            _frozen_names[module] |= names
            for name in names & vars(module).keys():
                called = getattr(vars(module)[name], "__wrapped__", vars(module)[name])
                if isinstance(called, FunctionType):
                    _freeze_globals(called)


def _names_in(code: CodeType) -> set[str]:
    inner = (_names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inner)


def _cached(compiled: Any, function: Callable[..., Any]) -> Any:
    _freeze_globals(function)
    compiled._cache = _Cache(function)
    return compiled


class _Locator(caching.UserProvidedCacheLocator):  # type: ignore[misc]
    """Numba's own would fall back on a folder that all versions of the code share."""

    @classmethod
    def from_function(cls, function: Callable[..., Any], source: str) -> "_Locator":
        return cls(function, source)

    def get_cache_path(self) -> str:
        return str(Path(_cache_folder(), self.get_suitable_cache_subpath(self._py_file)))


class _Located(caching.CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (_Locator,)


class _CheckedFiles(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Numba neither syncs nor checks them, so a power cut can leave them torn, or out of step.

    Each ends in a checksum, which pickle ignores, and code is kept with the types that it is for.
    """

    def save(self, key: Any, code: Any) -> None:
        super().save(key, (key, code))

    def load(self, key: Any) -> Any:
        saved_for, code = super().load(key) or (None, None)
        return code if saved_for == key else None

    def _load_index(self) -> Any:
        return super()._load_index() if _is_whole(self._index_path) else {}

    def _load_data(self, name: str) -> Any:
        return super()._load_data(name) if _is_whole(self._data_path(name)) else None

    @contextmanager
    def _open_for_write(self, path: str) -> Iterator[BytesIO]:
        yield (content := BytesIO())
        with super()._open_for_write(path) as file:
            file.write(content.getvalue() + xxhash.xxh3_64_digest(content.getvalue()))


def _is_whole(path: str) -> bool:
    try:
        content = Path(path).read_bytes()
    except OSError:
        return False
    return xxhash.xxh3_64_digest(content[:-_CHECKSUM_BYTES]) == content[-_CHECKSUM_BYTES:]


class _Cache(caching.FunctionCache):  # type: ignore[misc]
    """What cannot be loaded is compiled, and what cannot be saved runs all the same."""

    _impl_class = _Located

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file.__class__ = _CheckedFiles
        if not isinstance(self._impl.locator, _Locator):  # by NUMBA_CACHE_LOCATOR_CLASSES
            self.disable()

    def _load_overload(self, *given: Any) -> Any:
        try:
            return super()._load_overload(*given)
        except OSError:
            return None

    def save_overload(self, *given: Any) -> None:
        """Numba gives a kernel's code the first free number in its index, and takes no lock. Two
        processes that save it for different types could leave one's code under the other's."""
        with Path(self._py_func.__code__.co_filename).open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                super().save_overload(*given)
            except OSError:  # as on a full disk. The index may now name a file of older code.
                with suppress(OSError):
                    Path(self._cache_file._index_path).unlink()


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
    beside_the_code = Path(__file__).parent / "__pycache__" / folder.name
    folder = next(filter(_is_writable, (folder, beside_the_code)), folder)
    with suppress(OSError):  # it may be read-only, or another process may be doing the same
        _evict_old_versions(folder)
    return str(folder)


def _is_writable(folder: Path) -> bool:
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


def _made_private(folder: Path) -> Path:
    """Numba unpickles and runs what it finds there, so nobody else may be able to put it there."""
    if not folder.exists():
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError:  # then no kernel can be written there either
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
            for version in list(folder.glob(_VERSION_PATTERN)):
                # Another user's files can be moved out of the way, but perhaps not deleted.
                aside = version.rename(folder / f"untrusted-{secrets.token_hex(8)}")
                shutil.rmtree(aside, ignore_errors=True)
            folder.chmod(0o700)
