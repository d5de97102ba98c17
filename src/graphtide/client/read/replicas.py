"""Which replica of a partition answers a read: choosing, waiting, hedging and failing over.

An answer is accepted only at or above the part's minimum position. Among the workers that have
reached it, fresh comes before stale, prompt before slow, and any other before one on probation, or
worse, one that is warming. After that the order is the range's own, which begins with the home of
its slice. So while all are well, each is asked only for its own slice, and is never held to a
position that another has shown.
"""

import time
from dataclasses import dataclass, field, replace
from statistics import median_low
from typing import Protocol

from graphtide.client.read.channel import CONNECTING, Greeting
from graphtide.client.read.link import WorkerLink
from graphtide.client.read.overload import MAX_WAIT_S
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.probation import Probation
from graphtide.client.read.repeats import RepeatBudget
from graphtide.client.read.slices import Slices
from graphtide.protocol.access import Address, host_and_port
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.reads import PROMISE_S, UNPUBLISHED

IDLE_AFTER_S = 5.0  # a partition that is not being read is not watched, which spares its workers
UNASKED_S = 0.05  # until then a worker's answers tell all that a watch would
SLOW_IN_ROUND_TRIPS = 3  # the usual ones, beyond being late. So an overload of all moves no slice
STRAINED_FOR_S = 1.0  # after a worker was stale or busy. Meanwhile repeats to it are rationed
# News has all parts that wait looked at again. Where they are many, that is followed by a rest of
# ten times as long, or a client with a backlog would do nothing else.
MANY_PARTS, REST_FOR_A_PART_S = 64, 1e-4

_ON_PROBATION, _WARMING = 1, 2  # degrees of doubt

Link = WorkerLink["PartitionRead"]


class Requester(Protocol):
    """Whoever wants the rows of some parts."""

    def deliver(self, part: "PartitionRead", link: Link, rows: Float32s) -> None:
        """The rows are flattened, and have the link's position, clock and mark."""

    def hold_up(self, part: "PartitionRead") -> None:
        """The answer will not come promptly."""

    def replace(self, part: "PartitionRead") -> None:
        """From now on its pieces take its place."""


@dataclass(eq=False, slots=True)
class PartitionRead:
    """Ids of one slice, or of one range of it, on their way to being answered."""

    partition: int
    first_range: int  # of those of the partition
    bounds: list[int]  # where each range's rows begin in the lookup, and where the last one's end
    ids: Int64s
    min_positions: list[int]  # by range
    min_position: int  # the highest of those
    deadline: float  # by `time.monotonic`
    requester: Requester
    done: bool = False  # answered, cut up, or no longer wanted
    asked: list[Link] = field(default_factory=list)  # those yet to answer
    pieces: tuple["PartitionRead", ...] = ()

    def ranges(self) -> list[int]:
        """The places of those of its ranges that have ids."""
        bounds = self.bounds
        return [at for at in range(len(bounds) - 1) if bounds[at] < bounds[at + 1]]

    def piece(self, at: int) -> "PartitionRead":
        """One of its ranges. Those who were asked for the whole will answer for that too."""
        bounds, least = self.bounds[at : at + 2], self.min_positions[at]
        ids = self.ids[bounds[0] - self.bounds[0] : bounds[1] - self.bounds[0]]
        wanted = self.partition, self.first_range + at, bounds, ids, [least], least
        return PartitionRead(*wanted, self.deadline, self.requester, asked=[*self.asked])


class Replicas:
    """The links to one partition's workers, and the parts that no prompt worker has in hand."""

    def __init__(self, greetings: dict[int, Greeting], slices: Slices, pacer: ReadPacer) -> None:
        """`greetings` are by replica, in the order of their slices."""
        self.links: dict[int, Link] = {}  # by replica
        self._greetings = greetings
        self._pacer = pacer
        self._slices = slices
        self.set_home(None)
        self._ranges_in_slice = slices.ranges_in_slice
        self._probations = {replica: Probation() for replica in greetings}
        self._held_up: dict[PartitionRead, None] = {}  # oldest first
        self._repeats = RepeatBudget()
        self._delivered = UNPUBLISHED  # the highest position of any answer that was passed on
        self._has_news, self._rest_until_s = False, 0.0
        self._used_s = self._lead_s = time.monotonic()
        self._leads = [UNPUBLISHED, UNPUBLISHED]  # `newest`, at `_lead_s` and 2 s or more earlier

    def set_home(self, place: int | None) -> None:
        """As for `Slices.orders`."""
        numbers = list(self._greetings)
        self._orders = [[numbers[at] for at in order] for order in self._slices.orders(place)]

    def set_addresses(self, addresses: dict[int, Address]) -> None:
        """Link to these workers, by replica, and to no others."""
        old, self.links = self.links, {}
        for replica, greeting in self._greetings.items():
            if replica in old and old[replica].address == addresses.get(replica):
                self.links[replica] = old.pop(replica)
            elif replica in addresses:
                self.links[replica] = WorkerLink(addresses[replica], greeting, self._pacer, self)
            if replica in old or replica not in addresses:
                self._probations[replica].note(True, time.monotonic())
        for link in old.values():
            link.close()

    def newest(self) -> int:
        """The highest position of any worker that is prompt."""
        return max((link.position for link in self.links.values() if not link.slow), default=0)

    def wait_s(self, now_s: float) -> float:
        """How long a new read would queue. A lone overloaded worker only loses its slice."""
        links = (self._best(each, 0) for each in range(0, len(self._orders), self._ranges_in_slice))
        return median_low(link.backlog.wait_s(now_s) if link else 0.0 for link in links)

    def note_use(self) -> None:
        """To be called after the parts of each lookup have been submitted."""
        if len(self.links) > 1:
            self._used_s = time.monotonic()
            self._watch(unasked_since_s=self._used_s - UNASKED_S)

    def check(self) -> None:
        """To be called every `CHECK_INTERVAL_S`, while there are reads."""
        links, allowance_s = list(self.links.values()), 0.0
        if len(links) > 1:
            allowance_s = SLOW_IN_ROUND_TRIPS * median_low([each.round_trip_s for each in links])
        # All are judged before any part is moved, or it might go to one that is just as late.
        for link in [link for link in links if link.check(allowance_s)]:
            self.changed(link)
        if self._has_news:
            self._look_again()

    def submit(self, part: PartitionRead) -> None:
        """See the part through, until it is delivered or abandoned."""
        if part.done or (part.asked and any(not link.late for link in part.asked)):
            self._held_up.pop(part, None)
            for piece in part.pieces:
                self.submit(piece)
            return
        last = part.first_range + len(part.min_positions) - 1  # the last to be given back
        link = self._best(last, part.min_position)
        home, is_new = self.links.get(self._orders[last][0]), not part.asked
        if last == part.first_range or (link and link is home):
            self._ask(link, part)
        else:
            self._spread(part)
        if home and home.is_warming and is_new and home.is_idle and not home.stale:
            unwanted = replace(part, done=True, asked=[home], pieces=())  # for its caches' sake
            home.read(part.ids, part.deadline, unwanted)

    def abandon(self, part: PartitionRead) -> None:
        """Stop trying."""
        part.done = True
        self._held_up.pop(part, None)

    def explain(self, part: PartitionRead) -> str:
        """Why the part has no answer, for an error's message."""
        states = [
            f"{host_and_port(*link.address)}: {_state(link, part)}" for link in self.links.values()
        ]
        return f"partition {part.partition} ({'; '.join(states) or 'it has no worker'})"

    def answered(self, link: Link, part: PartitionRead, rows: Float32s) -> None:
        """See `LinkListener`."""
        part.asked.remove(link)
        if part.done:
            width = len(rows) // len(part.ids)
            for piece in part.pieces:
                start = (piece.bounds[0] - part.bounds[0]) * width
                self.answered(link, piece, rows[start : start + len(piece.ids) * width])
        elif link.position < part.min_position or (link.stale and self._has_fresh(part)):
            self.submit(part)
        else:
            self.abandon(part)
            self._delivered = max(self._delivered, link.position)
            part.requester.deliver(part, link, rows)

    def expired(self, link: Link, part: PartitionRead) -> None:
        """See `LinkListener`."""
        _forget_asking(link, part)
        self.submit(part)

    def lost(self, link: Link, parts: list[PartitionRead]) -> None:
        """See `LinkListener`."""
        self._note_health(link)
        for part in parts:
            _forget_asking(link, part)
        for part in [*parts, *self._held_up]:
            self.submit(part)

    def advanced(self, link: Link) -> None:
        """See `LinkListener`."""
        if self._held_up:
            self._look_again()
            self._watch()

    def changed(self, link: Link) -> None:
        """See `LinkListener`."""
        self._note_health(link)
        self._look_again()
        if self._held_up:
            self._watch()
        elif len(self.links) > 1 and time.monotonic() - self._used_s < IDLE_AFTER_S:
            self._watch(unasked_since_s=time.monotonic() - UNASKED_S)
        if link.stale and len(self._greetings) > 1:
            link.watch()  # even while idle, since no read would go there and learn that it is well

    def _look_again(self) -> None:
        """At the parts that are held up or late: now, or else at a `check` after the rest."""
        self._has_news = (now_s := time.monotonic()) < self._rest_until_s
        if self._has_news:
            return
        late = (part for link in self.links.values() if link.late for part in link.unanswered())
        parts = self._held_up | dict.fromkeys(late)
        if len(parts) > MANY_PARTS:
            self._rest_until_s = now_s + REST_FOR_A_PART_S * len(parts)
        for part in parts:
            self.submit(part)

    def _spread(self, part: PartitionRead) -> None:
        """Its home cannot have all of it. It is cut up, unless one other is the best for all."""
        ranges = part.ranges()
        links = [self._best(part.first_range + at, part.min_positions[at]) for at in ranges]
        first = links[0]
        if len(set(links)) == 1 and (first is None or first.position >= part.min_position):
            self._ask(first, part)
            return
        self.abandon(part)
        part.pieces = tuple(map(part.piece, ranges))
        part.requester.replace(part)
        for link, piece in zip(links, part.pieces, strict=True):
            self._ask(link, piece)

    def _ask(self, link: Link | None, part: PartitionRead) -> None:
        if link is not None and self._is_worth_asking(link, part):
            part.asked.append(link)
            link.read(part.ids, part.deadline, part)
        if link is None or (link.slow and not link.backlog.busy_until_s):
            self._hurry_others(part)
        if link in part.asked and not link.late:
            self._held_up.pop(part, None)
        elif part not in self._held_up:
            self._held_up[part] = None
            self._watch()
            part.requester.hold_up(part)

    def _hurry_others(self, part: PartitionRead) -> None:
        """If they are behind a worker that is lost, they must not rest before their next window."""
        for link in self.links.values():
            if link.position < part.min_position <= self._delivered:
                link.hurry()

    def _is_worth_asking(self, link: Link, part: PartitionRead) -> bool:
        now_s = time.monotonic()
        if link.full or link in part.asked or part.deadline < now_s:
            return False
        if not part.asked:
            self._repeats.note_read(len(part.ids), now_s)
            return True
        if not link.late and now_s - link.strained_s > STRAINED_FOR_S:
            return True  # it has time to spare, so a failover to it needs no budget
        # A second copy adds to an overload, so it goes only to a worker that has no part in that.
        is_in_overload = any(now_s < each.backlog.busy_until_s for each in part.asked)
        if is_in_overload and (link.late or now_s < link.backlog.busy_until_s):
            return False
        is_affordable = self._repeats.take(len(part.ids), now_s)
        self._has_news |= not is_affordable  # the budget comes back without any
        return is_affordable

    def _watch(self, unasked_since_s: float = float("inf")) -> None:
        for link in self.links.values():
            if link.asked_s < unasked_since_s:
                link.watch()

    def _note_health(self, link: Link) -> None:
        """Slowness that comes of too many reads earns no probation.

        Nor does trouble that most share, as in a giant's window: all slices would move to cold
        caches, just when no worker has time to spare.
        """
        now_s = time.monotonic()
        is_in_trouble = link.stale or (link.slow and now_s >= link.backlog.busy_until_s)
        for replica, each in self.links.items():
            if each is link:
                self._probations[replica].note(is_in_trouble, now_s)
        probations = self._probations.values()
        if 2 * sum(each.is_in_trouble for each in probations) > len(probations):
            for probation in probations:
                probation.forgive()

    def _best(self, range_: int, min_position: int) -> Link | None:
        now_s = time.monotonic()
        share_needed = (range_ % self._ranges_in_slice + 1) / self._ranges_in_slice
        best, best_rank = None, (True, True, True, float("inf"), _WARMING)
        for replica in self._orders[range_]:
            link = self.links.get(replica)
            if link is None or link.position < min_position:
                continue
            if best is not None and best.stale and self._would_be_swamped(link, now_s):
                continue
            doubt = _ON_PROBATION * (self._probations[replica].share(now_s) < share_needed)
            if best is not None:  # a stand-in with no time to spare is no better than that
                is_busy = now_s < link.backlog.busy_until_s
                doubt = _WARMING if is_busy else _ON_PROBATION if link.late else doubt
            doubt = _WARMING if link.is_warming else doubt
            if not (doubt or link.stale or link.slow or link.full):
                return link
            is_left_behind = link.stale and link.position < self._former_lead(now_s)
            delay_s = link.delay_s(now_s) if link.slow else 0.0
            rank = link.stale, link.slow or link.full, is_left_behind, delay_s, doubt
            if rank < best_rank:
                best, best_rank = link, rank
        if best is not None and best.stale and self._is_connecting():
            return None  # another may be fresh
        return best

    def _would_be_swamped(self, link: Link, now_s: float) -> bool:
        """Whether it cannot stand in for a stale worker. A marked row is better than a refusal.

        If most are stale, the first to be fresh again would get all reads at once. So they take
        only what they answer promptly. Not so for the larger half, which goes first with a giant.
        """
        is_late = link.full or link.delay_s(now_s) > link.late_after_s()
        if not ((wait_s := link.backlog.wait_s(now_s)) or is_late):
            return False
        stale = [each.stale for each in self.links.values() if each.position != UNPUBLISHED]
        if is_late and 2 * sum(stale) > len(stale) + 1:
            return True
        # One worker's trouble marks no read that could still be answered.
        return wait_s > (MAX_WAIT_S if sum(stale) == 1 else MAX_WAIT_S / 2)

    def _former_lead(self, now_s: float) -> int:
        """Of stale workers the less stale are wanted, but one alone cannot carry all reads."""
        if self._leads[1] == UNPUBLISHED or now_s - self._lead_s > PROMISE_S:
            is_recent = self._leads[1] != UNPUBLISHED and now_s - self._lead_s < 2 * PROMISE_S
            self._leads = [self.newest(), self._leads[0] if is_recent else self.newest()]
            self._lead_s = now_s
        return self._leads[1]

    def _is_connecting(self) -> bool:
        """A worker that has just replaced a lost one has yet to load, so it does not count."""
        return any(
            link.trouble == CONNECTING and not self._probations[replica].is_in_trouble
            for replica, link in self.links.items()
        )

    def _has_fresh(self, part: PartitionRead) -> bool:
        best = self._best(part.first_range, part.min_position)
        return best is not None and not best.stale


def _forget_asking(link: Link, part: PartitionRead) -> None:
    for each in (part, *part.pieces):
        each.asked.remove(link)


def _state(link: Link, part: PartitionRead) -> str:
    if link.trouble is not None:
        return link.trouble
    if link.position < 0:
        return "it is still loading, or disagrees with another replica"
    if link.position < part.min_position:
        return f"it is at position {link.position}, and {part.min_position} is needed"
    return "it has not answered yet" if link.full or link in part.asked else "it is stale"
