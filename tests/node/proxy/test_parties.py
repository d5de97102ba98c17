"""Who is hung up on when a proxy holds too much."""

import contextlib
from dataclasses import dataclass

import pytest

from graphtide.log.nats.proxy.parties import MAX_HELD_BYTES, Parties
from graphtide.protocol.tokens import Role

MAX_CONNECTIONS = 64
SHARE_BYTES = MAX_HELD_BYTES // MAX_CONNECTIONS


@dataclass(eq=False)
class Member:
    held_bytes: int
    is_dropped: bool = False

    def drop(self) -> None:
        self.is_dropped = True


@pytest.mark.parametrize("flooder", [(Role.READ, "a"), (Role.WRITE, "b")])
@pytest.mark.parametrize(("held_bytes", "kept"), [(0, 60), (SHARE_BYTES, 30)])
def test_a_flood_drops_only_its_own_role_and_host(
    flooder: tuple[Role, str], held_bytes: int, kept: int
) -> None:
    parties, large = Parties(MAX_CONNECTIONS), Member(3 * SHARE_BYTES)
    flood = [Member(held_bytes) for _ in range(100)]
    with contextlib.ExitStack() as stack:
        stack.enter_context(parties.joined(Role.WRITE, "a", large))
        for member in flood:
            stack.enter_context(parties.joined(*flooder, member))
        parties.shed()
    assert not large.is_dropped
    assert sum(not each.is_dropped for each in flood) == kept
