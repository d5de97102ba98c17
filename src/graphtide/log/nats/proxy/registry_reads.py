"""The reads of the registry that a guest may make. No I/O.

A guest sees only the keys that a client needs to find the workers. A writer also sees those by
which `ingest` knows a loaded file. The others, such as the models' weights, are the admin's. So
every read names its keys, and none asks for a record by its number.
"""

import re
from typing import Annotated

import msgspec

from graphtide.log.messages import Count
from graphtide.log.nats.client.streams import REGISTRY, SCAN_BYTES
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import Role

# First words of keys. The last two are the registry's own, which every read or watch asks for.
_PUBLIC = ("description", "lineup", "members", "relays", "barrier", "deleted")
_VISIBLE = {Role.READ: _PUBLIC, Role.WRITE: (*_PUBLIC, "loaded")}

_MAX_KEYS = 1000
_KEY = rf"{REGISTRY.name}(\.[A-Za-z0-9_-]+)+"
_PATTERN = rf"{_KEY}(\.>)?"
_ANNOUNCEMENTS = re.compile(rf"stored\.({_PATTERN})")

_Key = Annotated[str, msgspec.Meta(pattern=rf"\A{_KEY}\Z", max_length=256)]
_Pattern = Annotated[str, msgspec.Meta(pattern=rf"\A{_PATTERN}\Z", max_length=256)]
_Bytes = Annotated[int, msgspec.Meta(ge=1, le=SCAN_BYTES)]


class _Scan(msgspec.Struct, forbid_unknown_fields=True):
    seq: Count
    batch: Annotated[int, msgspec.Meta(ge=1, le=_MAX_KEYS)]
    next_by_subj: _Pattern
    max_bytes: _Bytes = SCAN_BYTES


class _Latest(msgspec.Struct, forbid_unknown_fields=True):
    multi_last: Annotated[list[_Key], msgspec.Meta(min_length=1, max_length=_MAX_KEYS)]
    max_bytes: _Bytes = SCAN_BYTES


_DECODERS: list[msgspec.json.Decoder[_Scan] | msgspec.json.Decoder[_Latest]] = [
    msgspec.json.Decoder(_Scan),
    msgspec.json.Decoder(_Latest),
]


def rewrite(query: bytes, role: Role) -> bytes:
    """The same query in our own words. Raises `InvalidInput`."""
    for decoder in _DECODERS:
        try:
            decoded = decoder.decode(query)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        keys = decoded.multi_last if isinstance(decoded, _Latest) else [decoded.next_by_subj]
        if all(_is_visible(key, role) for key in keys):
            return msgspec.json.encode(decoded)
    raise InvalidInput("that is not a read of the registry's public keys")


def is_announcements(pattern: str, role: Role) -> bool:
    """Whether a subscription hears of changes to public keys, and of nothing else."""
    match = _ANNOUNCEMENTS.fullmatch(pattern)
    return match is not None and _is_visible(match[1], role)


def _is_visible(pattern: str, role: Role) -> bool:
    """For one that matches `_PATTERN`."""
    return pattern.split(".")[1] in _VISIBLE[role]
