"""Sharing a proxy among its clients. No I/O, and time is an argument.

A *party* is the clients of one role from one host. When something runs short, the party that has
the most goes without. So however many connections one opens, it stops no other role or host.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from graphtide.protocol.tokens import Role

MAX_HELD_BYTES = 256 << 20  # for all guests
ANSWER_BYTES_PER_S = 32e6  # for one party, since a question of 10 bytes may be answered with 8 MB

# In flight. An answer from the registry may take 12 MB; the sequencer's are small, but slower.
_REGISTRY_PLACES, _REGISTRY_LOST_S = 32, 0.1
_SEQUENCER_PLACES, _SEQUENCER_LOST_S = 2048, 0.3


class PartyMember(Protocol):
    """A guest's connection, or that of an admin who is passed through."""

    @property
    def held_bytes(self) -> int: ...
    def drop(self) -> None: ...


class Lane(NamedTuple):
    """Bounds the questions of one kind that are in flight, so that the nodes' own get through."""

    own: asyncio.Semaphore  # the party's places: half of all
    shared: asyncio.Semaphore
    lost_after_s: float


@dataclass(eq=False)
class Party:
    to_registry: Lane
    to_sequencer: Lane
    members: set[PartyMember] = field(default_factory=set)
    rested_s: float = 0.0  # until when it reads no more of the registry

    def note_answer(self, size_bytes: int, now_s: float) -> None:
        self.rested_s = max(self.rested_s, now_s) + size_bytes / ANSWER_BYTES_PER_S


class Parties:
    """Each connection counts as a share of the memory, which also bounds their number."""

    def __init__(self, max_connections: int) -> None:
        self._connection_bytes = MAX_HELD_BYTES // max_connections
        self._parties: dict[tuple[Role, str], Party] = {}
        self._registry = asyncio.Semaphore(_REGISTRY_PLACES)
        self._sequencer = asyncio.Semaphore(_SEQUENCER_PLACES)

    @contextlib.contextmanager
    def joined(self, role: Role, host: str, member: PartyMember) -> Iterator[Party]:
        """It belongs to its party for as long as the block runs."""
        party = self._parties[role, host] = self._parties.get((role, host)) or self._new_party()
        party.members.add(member)
        try:
            yield party
        finally:
            party.members.remove(member)
            if not party.members:
                del self._parties[role, host]

    def shed(self) -> None:
        """While too much is held, drop the largest member of the largest party."""
        sizes = {party: self._sizes(party) for party in self._parties.values()}
        totals = {party: sum(size for size, _ in each) for party, each in sizes.items()}
        while sum(totals.values()) > MAX_HELD_BYTES:
            largest = max(totals, key=totals.__getitem__)
            size_bytes, member = sizes[largest].pop()
            totals[largest] -= size_bytes
            member.drop()

    def _sizes(self, party: Party) -> list[tuple[int, PartyMember]]:
        sizes = [(each.held_bytes + self._connection_bytes, each) for each in party.members]
        return sorted(sizes, key=lambda each: each[0])

    def _new_party(self) -> Party:
        return Party(
            Lane(asyncio.Semaphore(_REGISTRY_PLACES // 2), self._registry, _REGISTRY_LOST_S),
            Lane(asyncio.Semaphore(_SEQUENCER_PLACES // 2), self._sequencer, _SEQUENCER_LOST_S),
        )
