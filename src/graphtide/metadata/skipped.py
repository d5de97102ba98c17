"""The acknowledged batches that workers could not apply, which keep a cluster degraded.

No client sends such a batch. A worker records it before it passes its position, so the record
outlasts restarts, snapshots and the trimming of the log, until an operator dismisses it.
"""

from collections.abc import Sequence

import msgspec

from graphtide.log.registry import Entry, Registry, change_record

SKIPPED_KEY = "skipped"
MOST_LISTED = 16


class Skipped(msgspec.Struct, frozen=True):
    positions: tuple[int, ...] = ()  # in order. Of too many, the first ones and the very last
    dismissed: int = 0  # the position up to which an operator knows of them

    def adding(self, positions: Sequence[int]) -> "Skipped":
        known = sorted(each for each in {*self.positions, *positions} if each > self.dismissed)
        del known[MOST_LISTED - 1 : -1]
        return Skipped(tuple(known), self.dismissed)

    def dismissing(self, position: int) -> "Skipped":
        """No further than the last that is listed, so that none to come is hidden."""
        dismissed = max(self.dismissed, min(position, max(self.positions, default=0)))
        return Skipped(self.positions, dismissed).adding([])


async def record_skipped(registry: Registry, positions: Sequence[int]) -> None:
    await change_record(registry, SKIPPED_KEY, _as_skipped, lambda old: old.adding(positions))


async def dismiss_skipped(registry: Registry, position: int) -> None:
    await change_record(registry, SKIPPED_KEY, _as_skipped, lambda old: old.dismissing(position))


async def read_skipped(registry: Registry) -> tuple[int, ...]:
    """The positions that have not been dismissed. It may lag."""
    return _as_skipped(await registry.peek(SKIPPED_KEY)).positions


def skipped_warnings(positions: Sequence[int]) -> list[str]:
    if not positions:
        return []
    others = ", and perhaps others between the last two" if len(positions) == MOST_LISTED else ""
    return [
        "an acknowledged batch could not be applied, and was skipped, at position "
        f"{', '.join(map(str, positions))}{others}. Find out who wrote it, and then run "
        f"`graphtide status --dismiss {positions[-1]}`"
    ]


def _as_skipped(entry: Entry | None) -> Skipped:
    return msgspec.json.decode(entry.value, type=Skipped) if entry else Skipped()
