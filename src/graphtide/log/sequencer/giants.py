"""Taking turns among *giant batches*: those that reach over `GIANT_ARCS` arcs. No I/O.

A few bytes that give a giant vertex new features can be seconds of a whole worker's time. Two or
more replicas hide that: see `early_rounds`. With only one, such batches are accepted one at a time,
in the order in which they came. The next has its turn once the workers have applied the last, and
then all that queued up behind it.

A batch that waits has no position, and is in no cut. Its writer keeps asking, and loses its place
by falling silent. So nothing here has to outlive a sequencer. `journal/pacing-giants.md` has the
reasons.
"""

from graphtide.log.messages import Identity

GIANT_ARCS = 1_000_000
PLACE_LIFE_S = 1.5  # of silence from its writer
MAX_PLACES = 256  # further batches wait without one

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 0.4  # before a writer asks again, by its place


class GiantTurns:
    """`position` is the log's end. A giant batch may have been the last before it."""

    def __init__(self, position: int) -> None:
        self._awaited: int | None = position  # that the workers must reach
        self._is_catching_up = False  # they have applied the batch itself
        self._is_unapplied = False  # the last that this sequencer accepted
        self.has_round = False  # as `EarlyRounds.is_at_work` says
        self._asked_s: dict[Identity, float] = {}  # in order of arrival

    @property
    def is_at_work(self) -> bool:
        """Whether the workers are known to have a giant batch before them."""
        return self.has_round or self._is_unapplied

    @property
    def is_free(self) -> bool:
        """Whether the workers are done with the last."""
        return self._awaited is None

    def note_workers(self, applied: int | None, end: int) -> None:
        """They have reached one position, if any replica is whole, and the log another."""
        if applied is None or self._awaited is None:
            return
        self._is_unapplied &= applied < self._awaited
        if applied >= end or (self._is_catching_up and applied >= self._awaited):
            self._awaited = None
        elif applied >= self._awaited:
            self._awaited, self._is_catching_up = end + 1, True

    def pause_s(self, identity: Identity, now_s: float) -> float:
        """How soon to ask again for this batch, or 0 if it has its turn."""
        places = {each: at_s for each, at_s in self._asked_s.items() if now_s - at_s < PLACE_LIFE_S}
        self._asked_s = places
        if identity not in places and len(places) >= MAX_PLACES:
            return _LONGEST_PAUSE_S
        places[identity] = now_s
        ahead = list(places).index(identity) + (not self.is_free)
        return min(ahead * _FIRST_PAUSE_S, _LONGEST_PAUSE_S)

    def note_accepted(self, identity: Identity, position: int) -> None:
        self.leave(identity)
        self._awaited, self._is_catching_up, self._is_unapplied = position, False, True

    def leave(self, identity: Identity) -> None:
        """The batch needs no place any more."""
        self._asked_s.pop(identity, None)
