"""The writers' sequences and bookmarks in a backup, so that a restore applies nothing twice.

They are as of exactly the backup's position. A loader hands them to the new cluster's sequencer
before the load counts, and so before any client can write.
"""

from pathlib import Path

import msgspec

from graphtide.log.messages import Inherit
from graphtide.log.registry import Registry
from graphtide.log.sequencer.restored_writers import pieces_of
from graphtide.log.sequencer.state import SequencerState, decode_state
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.metadata.topology import current_topology
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.formats import UnknownFormat

WRITERS = "writers.msgpack"

# The first log format that kept writers as they are kept now. Releases since then read the file,
# which is the way back from an upgrade. Raise it only if one of them would misread a piece.
WRITERS_FORMAT = 8

_BEGUN_KEY = "inheriting"  # is set once any load has begun to hand writers over
_PIECE_PATIENCE_S = 5.0


def save_writers(folder: Path, state: SequencerState) -> None:
    (folder / WRITERS).write_bytes(msgspec.msgpack.encode(list(pieces_of(state, WRITERS_FORMAT))))


def read_writers(folder: Path) -> list[bytes]:
    """In pieces, of which there are none if it has no such file. Raises `InvalidInput`."""
    try:
        pieces = msgspec.msgpack.decode((folder / WRITERS).read_bytes(), type=list[bytes])
        for piece in pieces:
            decode_state(piece)
    except FileNotFoundError:
        return []
    except (msgspec.DecodeError, ValueError, UnknownFormat) as error:
        raise InvalidInput(f"cannot read {folder / WRITERS}: {error}") from error
    return pieces


async def restore_writers(registry: Registry, load: int, pieces: list[bytes]) -> None:
    """As a part of the load with that number."""
    await registry.put(_BEGUN_KEY, b"")
    # A load that begins after this check finds the key, and so drops these writers.
    if (await current_topology(registry)).next_layout == load + 1:
        await _hand_over(registry, load, pieces)


async def drop_earlier_writers(registry: Registry, load: int) -> None:
    """Those of a restore that did not finish. Call it once the load with that number has begun."""
    if await registry.get(_BEGUN_KEY):
        await _hand_over(registry, load, list(pieces_of(SequencerState(trim_offsets=[]))))


async def _hand_over(registry: Registry, load: int, pieces: list[bytes]) -> None:
    for piece in pieces:
        await ask_until_answered(registry.log, Inherit(load, piece), _PIECE_PATIENCE_S)
