"""The names by which reads and commands choose one of a cluster's models."""

import re
from collections.abc import Collection, Iterable

from graphtide.protocol.errors import InvalidInput

NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$"

_OF_A_FILE = re.compile("[0-9a-f]{12}")


def checked_candidate(name: str) -> str:
    """The name for a new one. Raises `InvalidInput`."""
    if not re.fullmatch(NAME_PATTERN, name):
        raise InvalidInput(
            "a model's name is a letter or digit, and up to 62 more of those, '-', '_' or '.', "
            f"not {name!r}"
        )
    if _OF_A_FILE.fullmatch(name):
        raise InvalidInput(f"{name!r} looks like the digest of a model's file: choose another name")
    return name


def unknown_model(name: str, known: Iterable[str], lapsed: Collection[str] = ()) -> InvalidInput:
    reason = lapse_of(name) if name in lapsed else f"there is no model named {name!r}"
    return InvalidInput(f"{reason}. The names are {', '.join(map(repr, sorted(known)))}")


def lapse_of(name: str) -> str:
    return f"the candidate {name!r} was given up, since the log had no room for all that it lacked"
