"""Who may log in to the NATS servers.

The streams and the nodes are in one account, which exports nothing and has only the admin. Readers
and writers, the *guests*, talk to `graphtide.node.proxy`, and our own servers do not know them.
Someone else's servers are all that a guest has the address of, so there guests have a lobby: an
account in which they can send nothing, and hear only where the proxies are.

Neither permissions nor imports would do: see `journal/nats-server-flaws.md`.
"""

import json
from typing import Any

from graphtide.log.connection import ADVICE_SUBJECT, PROXIES_SUBJECT, USERS
from graphtide.protocol.tokens import Role, narrow, password

ACCOUNT = "GRAPHTIDE"
PROXY_USER = "graphtide-proxy"  # of the lobby
SYNC_USER = "graphtide-sync"  # of the system account: see `syncing`

_SYSTEM_ADVICE = (
    "# If these servers have a system account of their own, move this user there, and delete the\n"
    "# rest of this entry. It would replace an earlier one of the same name."
)
_LOBBY_LIMITS = {"max_payload": 1024, "max_subscriptions": 8}  # for each connection


def streams_account(token: str) -> dict[str, Any]:
    """The one that a log node's server needs, given the admin token."""
    admin = _user(USERS[Role.ADMIN], token, {"publish": {"deny": ["stored.>"]}})
    return {"jetstream": "enabled", "users": [admin]}


def accounts_file(token: str) -> str:
    """What someone else's servers must include among their accounts, given the admin token."""
    return "\n".join(
        [
            _entry(ACCOUNT, streams_account(token)),
            _entry(f"{ACCOUNT}_LOBBY", _lobby(token)),
            _SYSTEM_ADVICE,
            _entry('"$SYS"', {"users": [_sync_user(token)]}),
        ]
    )


def _entry(name: str, account: dict[str, Any]) -> str:
    return f"{name}: {json.dumps(account, indent=2)}"


def _lobby(token: str) -> dict[str, Any]:
    listening = {"publish": {"deny": [">"]}, "subscribe": {"allow": [PROXIES_SUBJECT]}}
    users = [_user(USERS[role], narrow(token, role), listening) for role in (Role.READ, Role.WRITE)]
    users.append(_user(PROXY_USER, token, {"publish": {"allow": [PROXIES_SUBJECT]}}))
    return {"users": users, "limits": _LOBBY_LIMITS}


def _sync_user(token: str) -> dict[str, Any]:
    asking, hearing = ["$SYS.REQ.SERVER.PING.JSZ"], ["_INBOX.*.*", ADVICE_SUBJECT]
    return _user(SYNC_USER, token, {"publish": {"allow": asking}, "subscribe": {"allow": hearing}})


def _user(name: str, token: str, permissions: dict[str, Any]) -> dict[str, Any]:
    return {"user": name, "password": password(token), "permissions": permissions}
