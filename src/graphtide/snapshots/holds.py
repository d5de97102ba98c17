"""What living readers still need: the snapshot that they are fetching, and the log after it.

A hold is only an answer to a question, over the log's connection. So it ends with its process, and
nothing has to be cleaned up. An answer that is lost can make a reader begin again, and no more.
A saver holds its partition's turn in the same way. There, a lost answer means two saves at once.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager

import msgspec

from graphtide.log.connection import Log
from graphtide.log.rpc import answering, scatter_gather
from graphtide.snapshots.stores.blobs import Blob

HOLD_LIFE_S = 30.0  # after it was last renewed, which bridges a reader's restart or reconnection

_LOG_SUBJECT = "holds.log"
_ASKING_S, _REPEAT_AFTER_S = 1.0, 0.35


class Hold(msgspec.Struct, frozen=True):
    """A reader needs the log after `position`. A replica is one, with a part for each worker."""

    position: int | None = None  # once it is known
    is_busy: bool = True  # getting on, even though its position may stand still
    reader: str = ""  # a name of its own
    part: int = 0
    parts: int = 1
    node: str = ""


def replica_reader(number: int) -> str:
    return f"replica {number}"


class Holds:
    """The holds that trimming has to respect. No I/O, and time is an argument.

    A reader that lacks a part, or has come to a halt, may never go on, and so renews nothing.
    """

    def __init__(self) -> None:
        self._positions: dict[str, int] = {}  # by reader, at the last answers
        self._held: dict[str, tuple[int, float]] = {}  # likewise, with when it was renewed

    def note(self, answers: Iterable[Hold], now_s: float) -> None:
        readers = defaultdict[str, dict[int, Hold]](dict)
        for hold in answers:
            readers[hold.reader][hold.part] = hold
        earlier, self._positions = self._positions, {}
        for reader, parts in readers.items():
            positions = [each.position for each in parts.values() if each.position is not None]
            if positions and all(each.parts == len(parts) for each in parts.values()):
                position = self._positions[reader] = min(positions)
                has_moved = position != earlier.get(reader, position)
                if has_moved or any(each.is_busy for each in parts.values()):
                    self._held[reader] = position, now_s
        self._held = {
            reader: held for reader, held in self._held.items() if now_s - held[1] < HOLD_LIFE_S
        }

    def forget(self, readers: Iterable[str]) -> None:
        for reader in readers:
            self._held.pop(reader, None)

    def limit(self, position: int) -> int:
        """How far the log may be trimmed, if snapshots cover it up to `position`."""
        return min([position, *(held for held, _ in self._held.values())])


def holding_log(log: Log, hold: Callable[[], Hold]) -> AbstractContextManager[None]:
    """Keep the log for a reader, for as long as the block runs."""
    return answering(log, _LOG_SUBJECT, lambda: msgspec.msgpack.encode(hold()))


async def gather_holds(log: Log, timeout_s: float) -> list[Hold]:
    """Always takes `timeout_s`."""
    answers = await _ask_all(log, _LOG_SUBJECT, timeout_s)
    return [msgspec.msgpack.decode(answer, type=Hold) for answer in answers]


def holding_blob(log: Log, blob: Blob) -> AbstractContextManager[None]:
    """Keep a blob from being swept, for as long as the block runs."""
    return answering(log, _blob_subject(blob.layout, blob.partition), blob.begun.name.encode)


async def held_blob_names(log: Log, layout: int, partition: int) -> set[str]:
    """The names that the blobs were begun with."""
    answers = await _ask_all(log, _blob_subject(layout, partition), _ASKING_S)
    return {answer.decode() for answer in answers}


def holding_turn(
    log: Log, layout: int, partition: int, is_getting_on: Callable[[], bool]
) -> AbstractContextManager[None]:
    """Tell other replicas that they need not save the partition, for as long as the block runs."""
    return answering(log, _turn_subject(layout, partition), lambda: b"saving" * is_getting_on())


async def is_turn_held(log: Log, layout: int, partition: int) -> bool:
    return bool(await _ask_all(log, _turn_subject(layout, partition), _ASKING_S))


def _turn_subject(layout: int, partition: int) -> str:
    return f"holds.turns.{layout}.{partition}"


def _blob_subject(layout: int, partition: int) -> str:
    return f"holds.blobs.{layout}.{partition}"


async def _ask_all(log: Log, subject: str, timeout_s: float) -> list[bytes]:
    answers: list[bytes] = []

    def take(answer: bytes) -> bool:
        answers.append(answer)
        return False

    await scatter_gather(log, [subject], take, timeout_s, max(_REPEAT_AFTER_S, timeout_s / 2))
    return answers
