"""Whether one server's copy of the log is whole, and when it may be replaced. No I/O.

Raft calls a copy current once it has applied every entry, even if its files have since lost some of
the records. The server checks each record as it starts, and drops the bad ones without a word. So a
copy is in doubt from each start until what it holds has been compared with the others.

Peers that agree prove too little, since a server that catches up copies its leader's losses. So all
that is gone from a stream's beginning must also be what the log has recorded that it does not need.

A peer's holdings count only if it looked at them after the moment that they are compared with.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from graphtide.log.nats.client.streams import COPIES, REGISTRY, STREAMS
from graphtide.log.nats.server.quorum import META_GROUP, HeartbeatMark, Holding, Presence, may_lead

HOLE_CHECK_S = 3.0
STUCK_S = 15.0  # JetStream repeats a catch-up that has stalled after 5 or 10 s

_STRANDED_S = 1.0  # a peer with the same loss needs this server's vote to learn of it
_TRIM_HEARTBEATS = 15  # by when a peer has made a trim that this server was seen to have made


class Inspector:
    """Judges one run of one server. Make it as the server starts, and call `look` often."""

    def __init__(self, question: HeartbeatMark) -> None:
        """The question must have been put after the last run ended."""
        self.short: set[str] = set()  # streams that lack needed records; begin with `inventory`'s
        self.is_whole = False
        self.has_all_keys = False  # of the registry, whatever else it lacks; once found, it stays
        self._registry: Holding | None = None  # its own, until a peer's is seen to be as far
        self.damage: str | None = None  # once found, it stays
        self.trims = Trims()
        self._sought: list[str] = []  # the streams whose lost records a peer may hold
        self._unstranded_s = 0.0
        self._lost: set[str] = set()  # the streams that all three were seen to lack records of
        self._question = question
        self._holes = HoleFinder()
        self._targets: dict[tuple[str, str], Holding] = {}  # by peer and stream, as first seen
        self._trimmed_alike: set[str] = set()
        self._fewest_keys: dict[str, int] = {}  # in the registry, by peer: keys can be deleted
        self._ends: dict[str, int] = {}  # by stream, what both peers held when it last kept up
        self._behind: dict[str, Holding | None] = {}
        self._moved_s = 0.0

    def look(self, own: Presence, peers: Sequence[Presence], now_s: float) -> None:
        """Bring `is_whole`, `has_all_keys` and `damage` up to date."""
        peers = [peer for peer in peers if self._question.is_answered(peer.holdings_after, own)]
        for peer in peers:
            for name, holding in peer.holdings.items():
                target = self._targets.setdefault((peer.node, name), holding)
                if name == REGISTRY.name and holding.last_seq >= target.last_seq:
                    self._note_keys(peer.node, holding.num_subjects)
        self._compare_keys(own, peers)
        behind = {
            stream.name: own.holdings.get(stream.name)
            for stream in STREAMS
            if not self._has_caught_up(stream.name, own)
        }
        self.trims.forget_mended(own.holdings)
        short = self.trims.exceeded(own.holdings)
        self._seek(short, peers, now_s)
        holed = self._holes.damaged(own, peers, now_s)
        self.short = {*short, *holed, *(self.short - (self._mended(own) - behind.keys()))}
        # With no whole copy to be had, the next trim may still make this one whole.
        if streams := holed or (sorted(self.short) if may_discard(peers) else []):
            self.damage = f"it lacks records of {', '.join(streams)}"
        elif self._is_stuck(lagging := behind or self._trailing(own, peers), own, peers, now_s):
            self.damage = f"it is not catching up with {', '.join(lagging)}"
        was_whole = self.is_whole
        self.is_whole = not (behind or self.short or self.damage) and all(
            self._is_complete(stream.name, own.holdings[stream.name], peers) for stream in STREAMS
        )
        if self.is_whole and not was_whole:
            self._holes = HoleFinder()  # a hole that it saw before has since been trimmed away

    def is_stranded(self, peers: Sequence[Presence]) -> bool:
        """Whether only a node whose server is absent may hold records that this one lacks."""
        heard = sum(bool(peer.groups) or peer.is_stranded for peer in peers)
        return heard < COPIES - 1 and any(self._all_lack(name, peers) for name in self._sought)

    def must_stop(self, now_s: float) -> bool:
        """Whether it has been stranded for a moment. Ask right after `look`.

        If it went on, the absent copy would fall behind Raft's next snapshot, and on its return
        delete all that the snapshot lacks.
        """
        return bool(self._sought) and now_s - self._unstranded_s >= _STRANDED_S

    def _mended(self, own: Presence) -> set[str]:
        """The streams that lack nothing but what was trimmed."""
        gapless = {name for name, held in own.holdings.items() if not held.has_gaps}
        return gapless - self.trims.unexplained(own.holdings).keys() - {REGISTRY.name}

    def _seek(self, short: list[str], peers: Sequence[Presence], now_s: float) -> None:
        self._lost.intersection_update(short)
        for name in short:
            if sum(name in p.holdings for p in peers) == COPIES - 1 and self._all_lack(name, peers):
                self._lost.add(name)
        self._sought = [name for name in short if name not in self._lost]
        if not self.is_stranded(peers):
            self._unstranded_s = now_s

    def _all_lack(self, name: str, peers: Sequence[Presence]) -> bool:
        theirs = (peer.holdings[name] for peer in peers if name in peer.holdings)
        lacks = (each.has_gaps or not self.trims.explain(name, each) for each in theirs)
        return all(lacks) and not may_discard(peers)

    def _compare_keys(self, own: Presence, peers: Sequence[Presence]) -> None:
        """Only with peers that are as far, or new keys would make up for lost ones."""
        if self._registry is None:
            self._registry = own.holdings.get(REGISTRY.name)
        if (held := self._registry) is None or REGISTRY.name in self.short:
            return
        theirs = (peer.holdings.get(REGISTRY.name) for peer in peers)
        if counts := [
            each.num_subjects for each in theirs if each and each.last_seq >= held.last_seq
        ]:
            self.has_all_keys |= held.num_subjects >= max(counts)
            self._registry = None

    def _trailing(self, own: Presence, peers: Sequence[Presence]) -> dict[str, Holding | None]:
        """The streams that are short of where both peers were. With none left, it aims anew."""
        held = own.holdings
        trailing = [name for name, end in self._ends.items() if held[name].last_seq < end]
        if not trailing and len(peers) == COPIES - 1:
            names = (each.name for each in STREAMS if all(each.name in p.holdings for p in peers))
            self._ends = {name: min(p.holdings[name].last_seq for p in peers) for name in names}
        return {name: held[name] for name in trailing}

    def _note_keys(self, peer: str, keys: int) -> None:
        if peer not in self._fewest_keys:
            self._trimmed_alike.discard(REGISTRY.name)
        self._fewest_keys[peer] = min(keys, self._fewest_keys.get(peer, keys))

    def _targets_of(self, name: str) -> list[Holding]:
        return [target for (_, stream), target in self._targets.items() if stream == name]

    def _has_caught_up(self, name: str, own: Presence) -> bool:
        ends = [target.last_seq for target in self._targets_of(name)]
        return name in own.holdings and bool(ends) and own.holdings[name].last_seq >= max(ends)

    def _is_complete(self, name: str, own: Holding, peers: Sequence[Presence]) -> bool:
        # Seeing this once is enough. Later, each trim is seen here a moment before it is there.
        if name == REGISTRY.name:
            if own.num_subjects >= max(self._fewest_keys.values()):
                self._trimmed_alike.add(name)
            return name in self._trimmed_alike
        theirs = (peer.holdings[name] for peer in peers if name in peer.holdings)
        if self.trims.explain(name, own) and any(each.gone >= own.gone for each in theirs):
            self._trimmed_alike.add(name)
        return name in self._trimmed_alike and not own.has_gaps

    def _is_stuck(
        self,
        behind: dict[str, Holding | None],
        own: Presence,
        peers: Sequence[Presence],
        now_s: float,
    ) -> bool:
        """Whether the streams that are behind have all stood still, with two to copy from."""
        is_cut_off = META_GROUP in own.groups and not own.groups[META_GROUP].leader
        could_move = sum(peer.is_whole for peer in peers) == COPIES - 1 and not is_cut_off
        if not (behind and could_move) or behind != self._behind:
            self._behind, self._moved_s = behind, now_s
        return now_s - self._moved_s >= STUCK_S


class Trims:
    """Tells trimmed records from lost ones, in all streams but the registry."""

    def __init__(self) -> None:
        self._needless: Counter[str] = Counter()  # by stream, how many of its first records
        self._asked: Counter[str] = Counter()  # how many were gone before that was last read

    def explain(self, name: str, held: Holding) -> bool:
        """Whether those that are known account for as many records as are gone."""
        return name == REGISTRY.name or held.gone <= self._needless[name]

    def unexplained(self, holdings: Mapping[str, Holding]) -> dict[str, int]:
        """The streams to ask the log about, each with how many of its records are gone."""
        return {name: held.gone for name, held in holdings.items() if not self.explain(name, held)}

    def note(self, name: str, gone: int, needless: int) -> None:
        """The log must have been asked after so many were seen to be `gone`."""
        self._asked[name], self._needless[name] = gone, max(needless, self._needless[name])

    def forget_mended(self, holdings: Mapping[str, Holding]) -> None:
        """Raft's log may bring lost records back. What goes after that is a new question."""
        for name in holdings.keys() - self.unexplained(holdings):
            del self._asked[name]

    def exceeded(self, holdings: Mapping[str, Holding]) -> list[str]:
        """The streams that lack records which the log needs."""
        return [
            name for name in self.unexplained(holdings) if self._asked[name] > self._needless[name]
        ]


class HoleFinder:
    """Notices that this server has silently lost records which its peers hold.

    Servers are never seen at the same moment, so it compares across a gap in time: the records
    gone from a stream, which cannot fall, and the keys in the registry.
    """

    def __init__(self) -> None:
        self._earlier: dict[str, dict[str, Holding]] = {}  # by node, then by stream
        self._earlier_s = 0.0
        self._key_counts: dict[str, set[int]] = {}  # by node, all that were seen since
        self._question: HeartbeatMark | None = None  # as of a while after that

    def damaged(self, own: Presence, peers: Sequence[Presence], now_s: float) -> list[str]:
        """The streams with holes. Call it often: it looks only now and then."""
        self._note_keys([own, *peers])
        is_answered = self._question is None or all(
            self._question.is_answered(peer.holdings_after, own) for peer in peers
        )
        if now_s - self._earlier_s < HOLE_CHECK_S or not is_answered:
            return []
        self._question = HeartbeatMark(own.heartbeat + _TRIM_HEARTBEATS)
        now = {each.node: each.holdings for each in [own, *peers]}
        earlier, self._earlier, self._earlier_s = self._earlier, now, now_s
        counts, self._key_counts = self._key_counts, {}
        self._note_keys([own, *peers])
        if len(now) < COPIES or now.keys() != earlier.keys():
            return []

        def keys(node: Presence) -> _Keys:
            first, last = (each[node.node][REGISTRY.name].last_seq for each in (earlier, now))
            return _Keys(first, last, counts[node.node])

        return [
            name
            for name in own.holdings
            if all(name in each for each in [*now.values(), *earlier.values()])
            and (
                any(_lacks_keys(keys(own), keys(peer)) for peer in peers)
                if name == REGISTRY.name
                else _lacks_records(earlier[own.node][name], [now[p.node][name] for p in peers])
            )
        ]

    def _note_keys(self, nodes: Sequence[Presence]) -> None:
        for each in nodes:
            if registry := each.holdings.get(REGISTRY.name):
                self._key_counts.setdefault(each.node, set()).add(registry.num_subjects)


class _Keys(NamedTuple):
    """One server's registry over a while. Keys come and go, so its two ends would not do."""

    first_revision: int
    last_revision: int
    counts: set[int]


def _lacks_keys(own: _Keys, peer: _Keys) -> bool:
    """A write follows each deletion, so revisions track both."""
    overlap = own.last_revision >= peer.first_revision and peer.last_revision >= own.first_revision
    return overlap and max(own.counts) < min(peer.counts)


def _lacks_records(own: Holding, peers: list[Holding]) -> bool:
    """Unless there are gaps it takes both peers, since one of them may have missed a trim."""
    fuller = [peer.last_seq >= own.last_seq and own.gone > peer.gone for peer in peers]
    return any(fuller) if own.has_gaps else all(fuller)


def may_discard(peers: Sequence[Presence]) -> bool:
    """Whether a copy that Raft can do without is also sure to hold no record alone."""
    return any(peer.is_whole for peer in peers)


def heirs_of(own: Presence, peers: Sequence[Presence]) -> list[str]:
    """Who should lead the streams in place of a damaged server, if that leads any.

    A follower that falls behind a leader's snapshot deletes whatever the leader lacks.
    """
    leads = any(name != META_GROUP and each.state == "LEADER" for name, each in own.groups.items())
    if own.is_whole or not (own.is_suspect and leads):
        return []
    fit = (peer for peer in peers if peer.is_whole and not (peer.is_suspect or peer.question))
    return sorted(peer.node for peer in fit)


def unled_streams(own: Presence, peers: Sequence[Presence]) -> list[str]:
    """Those that have a majority but no leader, and that this copy is too short to lead."""
    nodes, unled = [own, *peers], []
    for group, stream in own.short.items():
        states = [each.groups[group].state for each in nodes if group in each.groups]
        if len(states) > 1 and "LEADER" not in states and not may_lead(group, own, nodes):
            unled.append(stream)
    return sorted(unled)


def would_fit_afresh(own: Presence, log_bytes: int, peers: Sequence[Presence]) -> bool:
    """Whether a full disk would have room to spare, if its `log_bytes` made way for a new copy.

    It would if it is full of records that the others have since trimmed.
    """
    sizes = [sum(each.bytes for each in peer.holdings.values()) for peer in peers if peer.is_whole]
    return bool(sizes) and own.disk.free_bytes + log_bytes - max(sizes) >= own.disk.needed_bytes


def may_step_out(own: Presence, peers: Sequence[Presence]) -> bool:
    """Whether a suspect server should stop now, to have its copy replaced.

    It stays while the log needs its vote or its records, or while a peer's gate may be waiting for
    its log to win an election. Suspects go one at a time, worst first.
    They take turns, since one may be refilled from the other, holes and all, while that one leads.
    """

    def turn(suspect: Presence) -> tuple[bool, int, str]:
        return suspect.is_whole, suspect.refills, suspect.node

    def can_stay(peer: Presence) -> bool:
        return turn(own) < turn(peer) if peer.is_suspect else peer.is_whole

    voters = [peer for peer in peers if len(peer.hears) == COPIES and peer.question is None]
    staying = [peer for peer in voters if can_stay(peer)]
    return len(staying) == COPIES - 1 and may_discard(peers)
