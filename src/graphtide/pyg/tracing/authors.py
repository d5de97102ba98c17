"""Whose code a frame runs: the model's own, torch's and PyG's, or Python's and their helpers'."""

import inspect
import sys
from enum import Enum, auto
from functools import lru_cache
from pathlib import PurePath
from types import CodeType
from typing import Any

_LIBRARIES = {"torch", "torch_geometric", "torch_scatter", "torch_sparse", "pyg_lib", "graphtide"}
_SUPPORTING = {"numpy", "scipy", "sympy", "mpmath", "networkx", "jinja2", "markupsafe"}
_SUPPORTING |= {"typing_extensions", "opt_einsum", "optree", "psutil", "msgspec"}
_SUPPORTING |= {"omegaconf", "antlr4"}  # Hydra's settings, which fill caches when read
_STANDARD = ("<", str(PurePath(inspect.__file__).parent))  # as the names of its files begin


class Author(Enum):
    MODEL = auto()  # and any package that is not known here, so that what is unknown is watched
    LIBRARY = auto()
    SUPPORT = auto()


def author_of(namespace: dict[str, Any], code: CodeType) -> Author:
    """Of code that has these globals."""
    return _author(module_of(namespace), code.co_filename)


def is_librarys(function: Any) -> bool:
    """Whether torch or PyG has written this function or method, whoever has decorated it."""
    function = inspect.unwrap(function)
    code = getattr(function, "__code__", None)
    return code is not None and author_of(function.__globals__, code) is Author.LIBRARY


def module_of(namespace: dict[str, Any]) -> str:
    return str(namespace.get("__name__", ""))


def is_installed(file: str) -> bool:
    return "-packages" in file


def is_generated(module: str, file: str) -> bool:
    """Whether it is a namedtuple's, or one of two methods that PyG writes for each subclass."""
    if module.endswith(("_propagate", "_edge_updater")):
        return PurePath(file).name.startswith(f"{module}_")
    return module.startswith("namedtuple_") and file == "<string>"


@lru_cache(maxsize=4096)
def _author(module: str, file: str) -> Author:
    package = module.partition(".")[0]
    if package in _LIBRARIES or is_generated(module, file):
        return Author.LIBRARY
    # The model's own module may have the name of a standard one, such as `code`.
    is_standard = file.startswith(_STANDARD) and not is_installed(file)
    if package in _SUPPORTING or (is_standard and package in sys.stdlib_module_names):
        return Author.SUPPORT
    return Author.MODEL
