"""Sending one stream of parts to several stores at once, in bounded memory.

A part is kept until every store has fsynced it. So a store whose connection breaks, or that
restarts, goes on from where it was. One that holds up the others for long is left behind, if they
are enough without it. They will send it the rest once the snapshot counts.
"""

import itertools
import logging
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial

from graphtide.metadata.stores import SAFE_COPIES, Store, well_placed
from graphtide.snapshots.stores import calls
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.snapshots.stores.parts import is_last
from graphtide.snapshots.stores.retries import Lasting, RetryPolicy, in_thread
from graphtide.snapshots.stores.wire import BlobBusy, Refusal, StoreRequest

LONGEST_OUTAGE_S = 120.0  # of a store, that a transfer outlasts

_PARTS_KEPT = 12
_STRAGGLER_GRACE = 0.3  # of the upload's time so far, that a store may keep the others waiting
_LEAST_GRACE_S, _MOST_GRACE_S = 1.0, 20.0
_KEEPALIVE_S = 2.0
_LOOK_S = 0.1

logger = logging.getLogger(__name__)


@dataclass
class _Target:
    store: Store
    patience: RetryPolicy = field(default_factory=lambda: RetryPolicy(0.0, LONGEST_OUTAGE_S))
    failure: str | None = None  # why it has been left behind

    @property
    def stored(self) -> int:
        """How many parts it has fsynced."""
        return self.patience.parts_moved


class Fanout:
    """One upload to `stores`, which were chosen from `ring`."""

    def __init__(self, stores: list[Store], ring: list[Store], request: StoreRequest) -> None:
        self._targets = [_Target(store) for store in stores]
        self._ring = ring
        self._request = request
        self._changed = threading.Condition()
        self._kept: dict[int, memoryview] = {}  # by index
        self._senders: list[Future[None]] = []
        self._taken = 0
        self._total: int | None = None  # once the last part has been taken
        self._began_s = time.monotonic()
        self._held_up_s = 0.0  # in all, by stores that were not needed

    def send(self, parts: Iterable[memoryview]) -> None:
        """Block until enough stores have them all. Raises `StorageError`, or what `parts` does."""
        self._senders = [in_thread(partial(self._supply, each)) for each in self._targets]
        for part in parts:
            with self._changed:
                self._kept[self._taken] = part
                self._taken += 1
                self._total = self._taken if is_last(part) else None
                self._changed.notify_all()
                self._await_stored(self._total or self._taken - _PARTS_KEPT + 1)

    def end(self) -> None:
        """Stop whatever is still being sent. It must be called, from any thread."""
        for target in self._targets:
            self._leave_behind(target, "the upload was given up")

    def _await_stored(self, count: int) -> None:
        """Until each store has so many parts, or has been left behind."""
        while True:
            for sender in filter(Future.done, self._senders):
                sender.result()  # which raises only if there is a bug
            going = [each for each in self._targets if each.failure is None]
            if not self._suffice(going):
                failures = "; ".join(each.failure for each in self._targets if each.failure)
                raise StorageError(f"fewer than {SAFE_COPIES} stores took it: {failures}")
            needed = min(each.stored for each in going)
            self._kept = {index: part for index, part in self._kept.items() if index >= needed}
            if needed >= count:
                return
            is_held_up = self._suffice([each for each in going if each.stored == self._taken])
            now_s = time.monotonic()
            self._changed.wait(_LOOK_S)
            self._held_up_s += is_held_up * (time.monotonic() - now_s)
            grace_s = min(_STRAGGLER_GRACE * (now_s - self._began_s), _MOST_GRACE_S)
            if is_held_up and self._held_up_s > max(_LEAST_GRACE_S, grace_s):
                for late in (each for each in going if each.stored < count):
                    logger.warning("going on without store %s, which is late", late.store.name)
                    self._leave_behind(late, f"store {late.store.name} was late")

    def _suffice(self, targets: list[_Target]) -> bool:
        return len(well_placed(self._ring, (each.store.name for each in targets))) >= SAFE_COPIES

    def _leave_behind(self, target: _Target, failure: str) -> None:
        with self._changed:
            target.failure = target.failure or failure
            target.patience.end()
            self._changed.notify_all()

    def _supply(self, target: _Target) -> None:
        def on_stored(count: int) -> None:
            with self._changed:
                target.patience.parts_moved = count
                self._changed.notify_all()

        def attempt() -> None:
            try:
                parts_from = partial(self._parts_for, target)
                calls.upload(target.store, self._request, parts_from, on_stored)
            except BlobBusy:
                raise
            except Refusal as refusal:
                raise Lasting(str(refusal)) from refusal
            on_stored(self._taken)  # if the last reply was lost, this attempt had nothing to send

        try:
            target.patience.insist_on(attempt)
        except StorageError as error:
            if target.failure is None:
                logger.warning("%s", error)
            self._leave_behind(target, str(error))

    def _parts_for(self, target: _Target, first: int) -> Iterator[memoryview | None]:
        if first < target.stored:
            raise Lasting("it has lost parts that it had taken")
        for index in itertools.count(first):
            if index == self._total:
                return
            while (part := self._await_part(target, index)) is None:
                yield None
            yield part

    def _await_part(self, target: _Target, index: int) -> memoryview | None:
        with self._changed:
            self._changed.wait_for(lambda: target.failure or index < self._taken, _KEEPALIVE_S)
            if target.failure:
                raise Lasting(target.failure)
            return self._kept.get(index)
