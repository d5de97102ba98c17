"""Reading a blob in a bucket, slowly, over and over, as a store reads the copies on its disk.

Nothing else shows that a part has rotted, or has moved to an archive, while there is still a worker
that has the graph and can replace it. It also keeps every part in use, and so out of the archives
that take what nobody reads.
"""

import logging
import random
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.parts import count_parts, span_of
from graphtide.snapshots.stores.retries import in_thread

_BYTES_PER_S = 1 << 20  # a quarter of a store's pace, since this traffic may be billed
_LONGEST_PASS_S = 86_400.0  # a larger blob is read faster
_FAILURES_OF_A_LOST_PART = 2  # in a row, since the first may have met the start of an outage

logger = logging.getLogger(__name__)


class Scrub:
    """Of a blob that has a seed. `read` blocks, and gives a sound part or raises `StorageError`."""

    def __init__(self, blob: Blob, read: Callable[[int], memoryview], now_s: float) -> None:
        self.blob = blob
        self._read = read
        self._index = random.randrange(count_parts(blob))  # so that restarts neglect no part
        self._began_s = now_s  # the last read
        self._is_sound: Future[bool] | None = None
        self._failures = 0

    @property
    def has_lost_a_part(self) -> bool:
        """Until that part can be read again."""
        return self._failures >= _FAILURES_OF_A_LOST_PART

    def advance(self, now_s: float) -> None:
        """Begin the next read, if it is due. Call it only when the bucket has just answered."""
        if self._is_sound:
            if not self._is_sound.done():
                return
            if self._is_sound.result():
                self._index, self._failures = (self._index + 1) % count_parts(self.blob), 0
            else:
                self._failures += 1
            self._is_sound = None
        rate = max(_BYTES_PER_S, self.blob.size_bytes / _LONGEST_PASS_S)
        is_in_doubt = self._failures and not self.has_lost_a_part
        if is_in_doubt or now_s >= self._began_s + len(span_of(self.blob, self._index)) / rate:
            self._began_s, self._is_sound = now_s, in_thread(partial(self._check, self._index))

    def _check(self, index: int) -> bool:
        try:
            self._read(index)
        except StorageError as error:
            logger.warning("cannot read part %d of %s: %s", index, self.blob.name, error)
            return False
        return True
