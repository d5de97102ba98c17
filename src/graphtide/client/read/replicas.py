"""Which replica of a partition answers a read: choosing, waiting, hedging and failing over.

An answer is accepted only at or above the part's minimum position. Among the workers that have
reached it, fresh comes before stale and prompt before late. After that the one that *trails* is
preferred: whatever it shows, the other has published too, so losing either of them holds up no
read. Replicas overtake each other with every window, which spreads the reads over both. An
overloaded worker comes last, and is sent no read that another has in hand.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from graphtide.client.read.channel import CONNECTING, Greeting
from graphtide.client.read.link import WorkerLink
from graphtide.client.read.pacing import Pacer
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Float32s, Int64s

IDLE_AFTER_S = 5.0  # a partition that is not being read is not watched, which spares its workers


@dataclass(eq=False, slots=True)
class PartitionRead:
    """Ids that one partition owns, on their way to being answered."""

    partition: int
    ids: Int64s
    min_position: int
    deadline: float  # by `time.monotonic`
    # It is given the position, the clock there, the mark, and the flattened rows.
    deliver: Callable[["PartitionRead", int, int, int, Float32s], None]
    hold_up: Callable[["PartitionRead"], None]  # told that the answer will not come promptly
    done: bool = False  # answered, or no longer wanted
    sent_back: bool = False  # an answer was passed over for the trailing replica's
    asked: list["WorkerLink[PartitionRead]"] = field(default_factory=list)  # those yet to answer


class Replicas:
    """The links to one partition's workers, and the parts that no prompt worker has in hand."""

    def __init__(self, greetings: dict[int, Greeting], pacer: Pacer) -> None:
        """`greetings` are by replica. The first is used when there is nothing to choose."""
        self.links: dict[int, WorkerLink[PartitionRead]] = {}  # by replica
        self._greetings = greetings
        self._pacer = pacer
        self._held_up: dict[PartitionRead, None] = {}  # oldest first
        self._used_s = time.monotonic()

    def set_addresses(self, addresses: dict[int, Address]) -> None:
        """Link to these workers, by replica, and to no others."""
        old, self.links = self.links, {}
        for replica, greeting in self._greetings.items():
            if replica in old and old[replica].address == addresses.get(replica):
                self.links[replica] = old.pop(replica)
            elif replica in addresses:
                self.links[replica] = WorkerLink(addresses[replica], greeting, self._pacer, self)
        for link in old.values():
            link.close()

    def newest(self) -> int:
        """The highest position of any worker that is prompt."""
        return max((link.position for link in self.links.values() if not link.late), default=0)

    def wait_s(self, now_s: float) -> float:
        """How long a new part would queue at an overloaded worker."""
        link = self._best(0)
        return link.backlog.wait_s(now_s) if link else 0.0

    def submit(self, part: PartitionRead) -> None:
        """See the part through, until it is delivered or abandoned."""
        if part.done or any(not link.late for link in part.asked):
            self._held_up.pop(part, None)
            return
        if len(self.links) > 1:
            self._used_s = time.monotonic()
            self._watch()
        link = self._best(part.min_position)
        if link is not None and _is_worth_asking(link, part):
            part.asked.append(link)
            link.read(part.ids, part.deadline, part)
        if link in part.asked and not link.late:
            self._held_up.pop(part, None)
        elif part not in self._held_up:
            self._held_up[part] = None
            self._watch()
            part.hold_up(part)

    def abandon(self, part: PartitionRead) -> None:
        """Stop trying."""
        part.done = True
        self._held_up.pop(part, None)

    def explain(self, part: PartitionRead) -> str:
        """Why the part has no answer, for an error's message."""
        states = [
            "{}:{}: {}".format(*link.address, _state(link, part)) for link in self.links.values()
        ]
        return f"partition {part.partition} ({'; '.join(states) or 'it has no worker'})"

    def answered(
        self, link: WorkerLink[PartitionRead], part: PartitionRead, rows: Float32s
    ) -> None:
        """See `LinkListener`."""
        part.asked.remove(link)
        if part.done:
            return
        if link.position < part.min_position or self._send_back(link, part):
            self.submit(part)
        else:
            self.abandon(part)
            part.deliver(part, link.position, link.log_clock, link.mark, rows)

    def expired(self, link: WorkerLink[PartitionRead], part: PartitionRead) -> None:
        """See `LinkListener`."""
        part.asked.remove(link)
        self.submit(part)

    def lost(self, link: WorkerLink[PartitionRead], parts: list[PartitionRead]) -> None:
        """See `LinkListener`."""
        for part in parts:
            part.asked.remove(link)
        for part in [*parts, *self._held_up]:
            self.submit(part)

    def changed(self, link: WorkerLink[PartitionRead]) -> None:
        """See `LinkListener`."""
        for part in [*self._held_up, *(link.unanswered() if link.late else ())]:
            self.submit(part)
        in_use = time.monotonic() - self._used_s < IDLE_AFTER_S
        if self._held_up or (len(self.links) > 1 and in_use):
            self._watch()

    def _watch(self) -> None:
        for link in self.links.values():
            link.watch()

    def _best(self, min_position: int) -> WorkerLink[PartitionRead] | None:
        best = None
        for link in self.links.values():
            if link.position >= min_position and (best is None or _rank(link) < _rank(best)):
                best = link
        if best is not None and best.stale and self._is_connecting():
            return None  # the other may be fresh
        return best

    def _is_connecting(self) -> bool:
        return any(link.trouble == CONNECTING for link in self.links.values())

    def _send_back(self, link: WorkerLink[PartitionRead], part: PartitionRead) -> bool:
        """Whether to pass over an answer, which showed that another worker is the better choice."""
        best = self._best(part.min_position)
        if best is None or best.stale:
            return False
        if link.stale:
            return True
        if (
            part.sent_back
            or best.late
            or link.backlog.busy_until_s
            or best.position >= link.position
        ):
            return False
        part.sent_back = True
        return True


def _is_worth_asking(link: WorkerLink[PartitionRead], part: PartitionRead) -> bool:
    now_s = time.monotonic()
    if link.full or link in part.asked or part.deadline < now_s:
        return False
    # A second copy adds to an overload, so it is only sent if the first worker has other trouble.
    return not any(now_s < each.backlog.busy_until_s for each in part.asked)


def _rank(link: WorkerLink[PartitionRead]) -> tuple[bool, float, bool, int]:
    """Lower is better. Of two stale workers, the less stale is wanted, not the trailing one."""
    wait_s, is_slow = link.backlog.wait_s(time.monotonic()), link.late or link.full
    return link.stale, wait_s, is_slow, -link.position if link.stale else link.position


def _state(link: WorkerLink[PartitionRead], part: PartitionRead) -> str:
    if link.trouble is not None:
        return link.trouble
    if link.position < 0:
        return "it is still loading, or disagrees with another replica"
    if link.position < part.min_position:
        return f"it is at position {link.position}, and {part.min_position} is needed"
    return "it has not answered yet" if link.full or link in part.asked else "it is stale"
