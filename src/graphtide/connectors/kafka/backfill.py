"""One partition's part in filling a table by an incremental snapshot.

Once the table is announced, the partition takes a *turn*: from that offset on, it looks up the
table's changes too. Another turn ends that, if the settings say so. The topic cannot show where the
turns were, and a partition's bookmark is full. So they are saved under names of their own.
"""

from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.announcements import Announcements, SavedList
from graphtide.connectors.kafka.envelopes import Change
from graphtide.connectors.kafka.handover import MARK
from graphtide.connectors.kafka.held_rows import HeldRows, Turn
from graphtide.connectors.kafka.recent_changes import Record
from graphtide.connectors.rows import RowMapper
from graphtide.connectors.streams import Offset, SourceError, Stream
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.updates import most_updates

# A setting without a default, as nothing shows whether a graph has rows from before its topic: any
# writer may have added them. It is "all" if snapshots bring all the rows of their tables, and
# "some" if the graph had the rest. Without it, the connector stops where the two would differ. See
# journal/bugs/debezium_change_overtakes_a_backfill.md.
BACKFILL = "backfill"

_ADVICE = (
    f'If the graph began without the table, give {BACKFILL} = "all". If it had the rows that the '
    f'snapshot does not bring, give {BACKFILL} = "some"'
)
_ADVICE_ON_DAMAGE = (
    "The graph may lack edges for that. Fill a new one by an ordinary snapshot, or to go on all "
    f'the same, give {BACKFILL} = "some"'
)


class Host(NamedTuple):
    """What a backfill needs of its partition."""

    number: int
    has_others: bool
    history_end: int
    setting: str | None
    is_waived: Callable[[], bool]  # whether changes are to be applied as they are
    applied_by_others: Callable[[], Iterator[Record]]
    take_claims: Callable[[], None]


class Backfill:
    """Make it once its stream has begun."""

    def __init__(
        self, host: Host, stream: Stream, held: HeldRows, news: Announcements, saved: SavedList
    ) -> None:
        self._host, self._stream, self._held = host, stream, held
        self._news, self._saved = news, saved
        self._last_batch = (stream.saved.first if stream.saved else stream.applied)[0]
        saved.refresh()
        self._turns = [msgspec.json.decode(each, type=Turn) for each in saved.items]
        self._due = deque(range(len(self._turns)))
        self._is_settled = False

    def reach(self, offset: int) -> None:
        """Call this before the stream reaches it. A batch that is repeated must not change."""
        if self._is_settled:
            return
        while self._due and self._turns[self._due[0]].offset <= offset:
            self._take(self._due.popleft())
        if not self._due and offset >= self._stream.bookmarked[0]:
            self._settle(offset)

    def check(self) -> None:
        """Before each batch. Raises `News` if its records must be read again."""
        if self._host.has_others and self._host.setting != "some":
            self._stream.wait()
            self._news.check({self._host.number: self._stream.applied[0]})

    def counts_as_insert(self, offset: int, change: Change, value: bytes | None) -> bool:
        """For a change that is new, or a snapshot's row that the graph lacks."""
        host = self._host
        if change.op == "r":
            is_news = change.is_incremental and change.table not in self._news.tables
            if is_news and not host.is_waived():
                self._drain()
                self._news.check({host.number: offset})
                self._news.announce(change.table)
            return False
        if not self._held.lacks_old_row(offset, change, value):
            return False
        if not host.setting and (host.has_others or self._held.matters(change, value)):
            self._drain()
            raise self._stop(offset, _ADVICE)
        return True

    def _settle(self, offset: int) -> None:
        """Take the turns that the announcements and the settings call for."""
        tables = self._news.tables
        if tables and self._host.is_waived():
            if self._held.filling:
                self._save(Turn(offset, None))
        else:
            for table in sorted(tables - self._held.filling):
                self._stream.reach((offset, 0))
                self._drain()
                self._require_consent(offset, table)
                self._save(Turn(offset, table))
        self._is_settled = True

    def _require_consent(self, offset: int, table: int) -> None:
        """The rows that are owed must fit in one batch."""
        host, held = self._host, self._held
        count = held.count_owed(offset, table)
        doubtful = max(self._last_batch, self._news.applied_before.get(host.number, 0))
        if (
            count > most_updates(self._stream.out.schema) // 2
            or held.is_robbed(table)
            or held.has_robbed(table, host.applied_by_others(), host.history_end, doubtful)
        ):
            raise self._stop(offset, _ADVICE_ON_DAMAGE)
        if count and host.setting != "all":
            raise self._stop(offset, _ADVICE)

    def _save(self, turn: Turn) -> None:
        """A former owner may hold a batch from that offset, decoded without the turn."""
        self._stream.reach((turn.offset, 0))
        self._stream.fence()
        item = msgspec.json.encode(turn)
        if self._saved.propose(item).result() != item:
            raise Overtaken(f"another process has begun to fill {self._stream.source}")
        self._saved.items.append(item)
        self._turns.append(turn)
        self._take(len(self._turns) - 1)

    def _take(self, number: int) -> None:
        turn, stream = self._turns[number], self._stream
        end, table = self._end_of(number), turn.table
        if table is not None and stream.applied < end and self._held.count_owed(turn.offset, table):
            stream.reach((turn.offset, 0))
            self._add_owed(turn.offset, table)
            self._host.take_claims()
            stream.reach(end)
        self._held.take(turn)

    def _end_of(self, number: int) -> Offset:
        """The rows that a turn adds lie between two records, as the partition may get no more."""
        offset = self._turns[number].offset
        count = sum(each.offset == offset for each in self._turns[: number + 1])
        return offset, count << MARK.bit_length()

    def _add_owed(self, offset: int, table: int) -> None:
        for entry, row in self._held.owed(table):
            try:
                RowMapper([entry]).change(None, row, self._stream.out)
            except InvalidInput as error:
                reason = f"a row that was updated before it is bad: {error}"
                self._stream.reject(f"offset {offset}", reason, msgspec.json.encode(row))

    def _drain(self) -> None:
        self._stream.flush(even_if_empty=True)
        self._stream.wait()

    def _stop(self, offset: int, advice: str) -> SourceError:
        """It is no bad record, as the rows that follow depend on the answer."""
        return SourceError(
            f"{self._stream.source}, offset {offset}: a row has changed before an incremental "
            f"snapshot brought it. {advice}"
        )
