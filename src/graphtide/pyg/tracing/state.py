"""Whether one call of a model can leave anything behind that the next call reads.

If all that a call has read is as it was when the call ends, the next takes the same path. What a
call writes before it reads it, or never reads, does not matter. Nor do the objects that it makes
and drops, and those are told apart by the next call never meeting them.
"""

import inspect
from collections import ChainMap, UserDict, UserList, deque
from collections.abc import Iterator
from types import MappingProxyType, MemberDescriptorType
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor
from torch.nn.parameter import is_lazy
from torch_geometric.data import Data, HeteroData

SCALARS = frozenset({type(None), bool, int, float, complex, str, bytes})
MISSING = object()
_COLLECTIONS = (list, tuple, set, frozenset, deque)
_GLOBAL = "global "  # before a name: no attribute of a namespace, but its entry


class _Seen(NamedTuple):
    """An attribute of `holder`, or its contents if that has no name, as the call first met it."""

    holder: object
    name: str | None
    parts: list[object] | None  # None if the call has written it first


_Key = tuple[int, str | None]


class State:
    """Follows all the traced calls of one copy of a model."""

    def __init__(self) -> None:
        self._changed: dict[_Key, _Seen] = {}  # by earlier calls. It keeps their ids in use.
        self._seen: dict[_Key, _Seen] = {}
        self._read: set[_Key] = set()
        self._lengths: dict[int, tuple[object, int]] = {}  # of what the last call read, by id

    def read(self, holder: object, name: str | None = None) -> bool:
        """Returns whether an earlier call has read this and then changed it."""
        self.touch(holder, name)
        self._read.add(key := (id(holder), name))
        return key in self._changed

    def read_global(self, namespace: dict[str, Any], name: str) -> bool:
        """Likewise. It may be changed as an attribute of its module, which no instruction shows."""
        return self.read(namespace, _GLOBAL + name)

    def touch(self, holder: object, name: str | None = None) -> None:
        """It is about to be added to, which matters only if the call also reads it."""
        if (key := (id(holder), name)) not in self._seen:
            self._seen[key] = _Seen(holder, name, _parts(holder, name))

    def overwrite(self, holder: object, name: str | None = None) -> None:
        self._seen.setdefault((id(holder), name), _Seen(holder, name, None))

    def end_call(self) -> list[object]:
        """Returns the containers that it has read, and left longer than the call before did.

        Only that shows if each call adds a key before it reads.
        """
        read = (self._seen[key].holder for key in self._read if key[1] is None)
        earlier = self._lengths
        self._lengths = {id(each): (each, length) for each in read if (length := _length(each))}
        for key in self._read:
            holder, name, before = seen = self._seen[key]
            if before is not None and not _are_same(before, _parts(holder, name)):
                self._changed[key] = seen
        self._seen, self._read = {}, set()
        return [
            x for key, (x, n) in self._lengths.items() if key in earlier and n > earlier[key][1]
        ]


def attribute(holder: Any, name: str) -> object:
    """What it has under this name, or `MISSING`. None of its code is run."""
    found = inspect.getattr_static(holder, name, MISSING)
    if name == "__dict__" or type(found) is MemberDescriptorType:
        return getattr(holder, name, MISSING)
    if found is MISSING and issubclass(type(holder), torch.nn.Module):
        stores = (vars(holder).get(each, {}) for each in ("_parameters", "_buffers", "_modules"))
        return next((store[name] for store in stores if name in store), MISSING)
    if found is MISSING and issubclass(type(holder), Data | HeteroData):
        kept = holder.stores[0]._mapping.get(name)
        return kept if type(kept) in (int, float) else MISSING  # each trial replaces its tensors
    return found


def items_of(value: Any) -> list[object]:
    """What is in a container, with its keys. None of a subclass's code is run."""
    kind = type(value)
    if issubclass(kind, dict):
        return [*dict.keys(value), *dict.values(value)]
    if kind is MappingProxyType:
        return items_of(dict(value))
    bases: Iterator[Any] = (each for each in _COLLECTIONS if issubclass(kind, each))
    return [item for base in bases for item in base.__iter__(value)]


def _length(holder: Any) -> int:
    kind = type(holder)
    if issubclass(kind, torch.nn.Module):
        return len(vars(holder).get("_buffers", ()))
    if kind in (UserDict, UserList, ChainMap, Data, HeteroData):
        return len(holder)
    return dict.__len__(holder) if issubclass(kind, dict) else 0


def _parts(holder: Any, name: str | None) -> list[object]:
    kind = type(holder)
    if name is not None and name.startswith(_GLOBAL):
        return [holder.get(name.removeprefix(_GLOBAL), MISSING)]
    if name is not None:
        return [attribute(holder, name)]
    if issubclass(kind, Tensor):
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
            if is_lazy(holder) or holder.layout != torch.strided:
                return []
            if not holder.untyped_storage().nbytes():  # a reversible layer frees its input's
                return []
            # Torch does not count every change: not those of `_foreach_lerp_` or through NumPy.
            is_narrow = holder.is_floating_point() and holder.element_size() < 4
            numbers = holder.detach().to("cpu", torch.float32 if is_narrow else None, copy=True)
            digest = xxhash.xxh3_64_intdigest(numbers.numpy().ravel().data)
            return [digest, 0 if holder.is_inference() else holder._version]
    if issubclass(kind, np.ndarray):
        return [holder.tobytes()]
    if issubclass(kind, torch.nn.Module):
        return [*items_of(vars(holder).get("_modules")), *items_of(vars(holder).get("_parameters"))]
    if hasattr(kind, "__next__"):  # an iterator does not show how far it is
        return [object()]
    return [bytes(holder)] if kind is bytearray else items_of(holder)


def _are_same(before: list[object], after: list[object]) -> bool:
    return len(before) == len(after) and all(
        one is other or (type(one) is type(other) and type(one) in SCALARS and one == other)
        for one, other in zip(before, after, strict=True)
    )
