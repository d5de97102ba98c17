"""Who may log in to the NATS servers.

The streams and the nodes are in one account, which exports nothing and has only the admin. Readers
and writers, the *guests*, talk to a proxy, and the servers do not know them.

Neither permissions nor imports would do: see `journal/nats-server-flaws.md`.
"""

from typing import Any

from graphtide.log.connection import USERS
from graphtide.protocol.tokens import Role, password

ACCOUNT = "GRAPHTIDE"


def streams_account(token: str) -> dict[str, Any]:
    """The one that a log node's server needs, given the admin token."""
    permissions = {"publish": {"deny": ["stored.>"]}}
    admin = {"user": USERS[Role.ADMIN], "password": password(token), "permissions": permissions}
    return {"jetstream": "enabled", "users": [admin]}
