"""How the log nodes agree on the login of their servers' routes. No I/O, and no clock.

A server dials its routes again by itself, and passes no gate when it does. So one that has outlived
its cluster, as across a restore, must be unable to log in to the next, which has the same token.

The login is therefore drawn at random, and kept on no disk. A node that starts takes the one that
its peers use, so it lasts until all three have stopped. Nodes tell it only to their own peers.
"""

import secrets
from collections.abc import Sequence

import msgspec


class RouteLogin(msgspec.Struct, frozen=True, array_like=True):
    """It is no secret: the password still comes from the token."""

    number: int = 0
    is_used: bool = False  # or else it is only what a node that waits at its gate proposes

    @classmethod
    def proposed(cls) -> "RouteLogin":
        return cls(secrets.randbits(63))

    @property
    def user(self) -> str:
        return f"route-{self.number:x}"


def agreed_login(logins: Sequence[RouteLogin]) -> RouteLogin:
    """The one to use, given a node's own and those of the peers that it hears.

    Nodes that started unheard by each other may differ. Then the fewest servers have to restart.
    """
    best = max(logins, key=lambda each: (each.is_used, logins.count(each), each.number))
    return RouteLogin(best.number, is_used=True)
