"""Who may log in to the NATS servers.

The streams and the nodes are in one account, which exports nothing and has only the admin. Readers
and writers, the *guests*, talk to `graphtide.node.proxy`, and our own servers do not know them.
Someone else's servers are all that a guest has the address of, so there guests have a lobby: an
account in which they can send nothing, and hear only where the proxies are.

Neither permissions nor imports would do: see `journal/nats-server-flaws.md`.
"""

from typing import Any

from graphtide.log.nats.connection import PROXIES_SUBJECT, USERS
from graphtide.protocol.tokens import Role, narrow, password

ACCOUNT = "GRAPHTIDE"
PROXY_USER = "graphtide-proxy"  # of the lobby

_LOBBY_LIMITS = {"max_payload": 1024, "max_subscriptions": 8}  # for each connection


def streams_account(token: str) -> dict[str, Any]:
    """The one that a log node's server needs, given the admin token."""
    admin = _user(USERS[Role.ADMIN], token, {"publish": {"deny": ["stored.>"]}})
    return {"jetstream": "enabled", "users": [admin]}


def accounts(token: str) -> dict[str, Any]:
    """Those that someone else's servers need, given the admin token."""
    listening = {"publish": {"deny": [">"]}, "subscribe": {"allow": [PROXIES_SUBJECT]}}
    users = [_user(USERS[role], narrow(token, role), listening) for role in (Role.READ, Role.WRITE)]
    users.append(_user(PROXY_USER, token, {"publish": {"allow": [PROXIES_SUBJECT]}}))
    lobby = {"users": users, "limits": _LOBBY_LIMITS}
    return {ACCOUNT: streams_account(token), f"{ACCOUNT}_LOBBY": lobby}


def _user(name: str, token: str, permissions: dict[str, Any]) -> dict[str, Any]:
    return {"user": name, "password": password(token), "permissions": permissions}
