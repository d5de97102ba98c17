"""How a topic's partitions learn that an incremental snapshot has begun to fill a table.

The one that is first brought a row which the graph lacks announces it. The others ask before each
batch, and on any news all go back to their bookmarks. So only a partition's last batch before
that can have been applied after rows of the snapshot.
"""

from concurrent.futures import Future

import xxhash

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.streams import Destination
from graphtide.log.named_writers import CLAIM_PREFIX, move_bookmark


class News(Overtaken):
    """A table has been announced."""


class SavedList:
    """It only grows. Each item is the bookmark of a name that has the form of a claim."""

    def __init__(self, destination: Destination, owner: bytes) -> None:
        self._destination, self._owner = destination, owner
        self.items: list[bytes] = []

    def refresh(self) -> bool:
        """Whether it has grown."""
        length = len(self.items)
        while item := self.propose(b"").result():
            self.items.append(item)
        return len(self.items) > length

    def propose(self, item: bytes) -> Future[bytes]:
        """As the one after `items`. It gives the one that is there, which may be another."""
        digest = xxhash.xxh3_128_hexdigest(b"%b %d" % (self._owner, len(self.items)))
        name = f"{CLAIM_PREFIX}kafka/{digest}/backfill"
        move = move_bookmark(self._destination.sender.log, name, b"", item)
        return self._destination.submit(move)


class Announcements:
    """For one topic, in one process. Offsets are by the numbers of their partitions."""

    def __init__(self, destination: Destination, owner: bytes) -> None:
        self._saved = SavedList(destination, owner)
        self._saved.refresh()
        self.tables = set(map(int, self._saved.items))
        self.applied_before: dict[int, int] = {}  # the latest announcement, for certain
        self._applied: dict[int, int] = {}  # when there was last no news
        # At the last news: what this process had applied, and then how far any partition had got
        self.ours: dict[int, int] = {}
        self.ends: dict[int, int] = {}
        self._question: tuple[Future[bytes], dict[int, int]] | None = None

    def check(self, applied: dict[int, int]) -> None:
        """Raises `News`."""
        if self._saved.refresh():
            self.tables = set(map(int, self._saved.items))
            self.applied_before = self._applied.copy()
            raise News("a snapshot has begun to fill a table")
        self._applied |= applied

    def announce(self, table: int) -> None:
        """That is news, and so is another's announcement that came first. It raises as `check`."""
        self._saved.propose(b"%d" % table).result()
        self.check({})

    def watch(self, applied: dict[int, int]) -> None:
        """As `check`, for partitions that send no batch. It does not wait, so call it often."""
        if self._question:
            answer, before = self._question
            if not answer.done():
                return
            self._question = None
            if answer.result():
                self.check({})
            else:
                self._applied |= before
        self._question = self._saved.propose(b""), applied

    def stop_watching(self) -> None:
        """Or a process that ends would print that it had left a task pending."""
        if self._question:
            self._question[0].cancel()
            self._question = None
