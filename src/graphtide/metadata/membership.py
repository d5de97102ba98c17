"""Which worker holds each partition of each replica, as the registry has it."""

from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec

from graphtide.log.registry import Entry, Registry
from graphtide.log.sequencer.admission import CRASH_LOOP_RESTARTS
from graphtide.protocol.access import Address

_MEMBERS_PREFIX = "members."


class Member(msgspec.Struct, frozen=True):
    """The worker process that holds one partition of one replica."""

    node: str
    incarnation: str  # new each time the process starts
    exchange_address: Address
    read_address: Address
    # UDP, on the host of its exchange address
    read_index_port: int = msgspec.field(default=0, name="proof_port")
    cores: int = 1
    replaced_for: str = ""  # what was wrong with the last holder, if that was a straggler
    replaced_node: str = ""  # and that straggler's node
    kernel: str = ""  # its boot id, which the containers of one machine share
    # The replica's epoch at each of the last few changes of holder, up to its own. Oldest first
    restart_epochs: tuple[int, ...] = ()
    slowness: float = 0.0  # of its machine, if that has been timed

    @property
    def host(self) -> str:
        """The address of its machine."""
        return self.read_address[0]


class Membership(NamedTuple):
    """Who holds each (replica, partition), and since which revision."""

    members: dict[tuple[int, int], Member]
    revisions: dict[tuple[int, int], int]

    @property
    def revision(self) -> int:
        """Of the last change."""
        return max(self.revisions.values(), default=0)

    def epoch(self, replica: int) -> int:
        """The highest revision among the replica's members. Any change to them raises it."""
        return max(
            (at for assignment, at in self.revisions.items() if assignment[0] == replica), default=0
        )

    def restart_epochs(self, assignment: tuple[int, int]) -> tuple[int, ...]:
        """For the `Member` that takes this assignment next."""
        if (last := self.members.get(assignment)) is None:
            return ()
        return (*last.restart_epochs, self.epoch(assignment[0]))[-CRASH_LOOP_RESTARTS:]


async def set_member(
    registry: Registry, replica: int, partition: int, member: Member, revision: int
) -> int | None:
    """Take a partition, if it is at `revision` (0: never held). Returns the new one, or None."""
    key = f"{_MEMBERS_PREFIX}{replica}.{partition}"
    return await registry.compare_and_set(key, msgspec.json.encode(member), revision)


async def read_membership(registry: Registry) -> Membership:
    """The membership now."""
    return _membership(await registry.entries(_MEMBERS_PREFIX))


async def watch_membership(
    registry: Registry, replica: int | None = None
) -> AsyncIterator[Membership]:
    """Of all replicas, or of one: at once, and after changes. It may lag, but never goes back."""
    prefix = _MEMBERS_PREFIX if replica is None else f"{_MEMBERS_PREFIX}{replica}."
    async for entries in registry.watch(prefix):
        yield _membership(entries)


def _membership(entries: dict[str, Entry]) -> Membership:
    membership = Membership({}, {})
    for key, entry in entries.items():
        replica, partition = map(int, key.removeprefix(_MEMBERS_PREFIX).split("."))
        membership.members[replica, partition] = msgspec.json.decode(entry.value, type=Member)
        membership.revisions[replica, partition] = entry.revision
    return membership


class Assignment(msgspec.Struct, frozen=True, order=True):
    """One partition of one replica: the place that exactly one worker holds at a time."""

    replica: int
    partition: int

    @property
    def key(self) -> tuple[int, int]:
        """How the registry's membership refers to it."""
        return self.replica, self.partition
