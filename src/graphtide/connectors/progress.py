"""Telling the sequencer how far the sources have been followed, as `source_lag` there describes.

Reports leave from the event loop, so they go on while a connector copies or waits, and show that it
lives. Only the connector's own thread can give them a later stamp.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple, NoReturn

from graphtide.connectors.streams import Destination
from graphtide.log.messages import SourceReport, Stamp
from graphtide.log.sequencer_client import ask_until_answered

REPORT_S = 0.25
_PAUSE_S_PER_SOURCE = 0.002
_MOST_ENDS = 256  # that wait to be reached. Forgetting one only makes the lag seem greater.


class SourceEnds(NamedTuple):
    """What a source was found to have, when it was asked after the stamp was made."""

    stamp: Stamp
    partitions: int
    offsets: Mapping[int, int]  # of those that this process follows


class ProgressReporter:
    """One for each process. It reports until the destination is closed."""

    def __init__(self, destination: Destination) -> None:
        self._destination = destination
        self._reports: dict[str, SourceReport] = {}
        self._ends = defaultdict[str, deque[SourceEnds]](deque)
        self._stamp: Stamp = {}

    def begin(self, sources: Iterable[str]) -> None:
        """From now on they count. Call it before their first bookmarks, which have no age."""
        if not self._reports:
            self._reports = {name: SourceReport(name) for name in sources}
            self._destination.submit(self._report()).result()
            self._destination.chores.append(self._destination.submit(self._keep_reporting()))

    def take_stamp(self) -> Stamp:
        """Empty unless there is a new one, and so it is time to ask the source."""
        stamp, self._stamp = self._stamp, {}
        return stamp

    def expect(self, source: str, ends: SourceEnds) -> None:
        if len(waiting := self._ends[source]) == _MOST_ENDS:
            waiting.pop()
        waiting.append(ends)

    def note_applied(self, source: str, applied: Mapping[int, int]) -> None:
        """Takes an offset for each partition that this process follows now."""
        waiting = self._ends[source]
        while waiting and all(applied.get(n, end) >= end for n, end in waiting[0].offsets.items()):
            stamp, partitions, offsets = waiting.popleft()
            reached = [number for number in offsets if number in applied]
            self._reports[source] = SourceReport(source, stamp, partitions, reached)

    async def _keep_reporting(self) -> NoReturn:
        while True:
            await asyncio.sleep(max(REPORT_S, _PAUSE_S_PER_SOURCE * len(self._reports)))
            await self._report()

    async def _report(self) -> None:
        reports, log = list(self._reports.values()), self._destination.sender.log
        # No stamp is repeated, since another process may have gone further by then.
        self._reports = {name: SourceReport(name) for name in self._reports}
        answers = await asyncio.gather(*(ask_until_answered(log, each) for each in reports))
        self._stamp = answers[0].stamp
