"""Why a worker holds up its replica."""

from typing import Literal

import msgspec

LinkTrouble = Literal["cut off", "lossy", "delayed"]
Cause = Literal["cut off", "lossy", "delayed", "starved", "hung", "cannot load"]
_STATES: dict[Cause, str] = {
    "cut off": "is cut off from its peers",
    "lossy": "loses packets",
    "delayed": "has a slow network",
    "starved": "is starved of CPU",
    "hung": "has hung",
    "cannot load": "cannot load its snapshot",
}
_LINK_STATES: dict[Cause, str] = {"cut off": "is cut", "lossy": "is lossy", "delayed": "is slow"}


class Fault(msgspec.Struct, frozen=True):
    """Why a worker holds up its replica."""

    cause: Cause
    is_replaceable: bool  # whether another machine should do better
    peer: str | None = None  # if one link is bad, and nothing tells which end is to blame

    def describe(self, node: str) -> str:
        if self.peer is None:
            return f"{node}, which {_STATES[self.cause]}"
        ends = " and ".join(sorted([node, self.peer]))
        return f"the link between {ends}, which {_LINK_STATES[self.cause]}"
