"""Tokens: who may read, who may also write, and who may do anything.

A cluster has one secret, its admin token. The write token is a keyed hash of that, and the read
token of the write token. So any token yields the weaker ones and says nothing of the stronger, and
a node needs no list of tokens to check one.

A token is `ROLE-SECRET`. That of a cluster that encrypts goes on with `.CERTIFICATE`, which is
public. Text that names no role is taken for an admin token.
"""

import hmac
import re
import secrets
from enum import IntEnum

from graphtide.protocol.errors import Unauthorized

_SECRET_BYTES = 24
_OF_FOLDER = "up-"  # begins the secret of a cluster that `up` made
_STRONG_SECRET = re.compile(r"[\w+/=-]{22,}")  # 128 bits in base64, and no unfilled template
_FEWEST_SYMBOLS = 8


class Role(IntEnum):
    """Each may do all that the ones before it may."""

    READ = 0
    WRITE = 1
    ADMIN = 2

    @property
    def label(self) -> str:
        return self.name.lower()


def new_token(*, is_for_folder: bool = False) -> str:
    """The admin token of a new cluster."""
    return f"{Role.ADMIN.label}-{_OF_FOLDER * is_for_folder}{secrets.token_hex(_SECRET_BYTES)}"


def belongs_to_folder(admin_token: str) -> bool:
    """Whether it was made for the cluster in some folder, and so may be given to no other."""
    return admin_token.startswith(f"{Role.ADMIN.label}-{_OF_FOLDER}")


def require_strong(token: str) -> None:
    """For whatever is about to be guarded by this token. Raises `Unauthorized`."""
    secret = password(token).removeprefix(f"{role_claimed(token).label}-")
    if not _STRONG_SECRET.fullmatch(secret) or len(set(secret)) < _FEWEST_SYMBOLS:
        raise Unauthorized(
            "this token could be guessed: stop every node, and give them all one that "
            "`graphtide token` has printed. Nothing that is stored depends on it"
        )


def role_claimed(token: str) -> Role:
    """What a token says that it is. Only `role_granted` tells whether that is true."""
    return next((role for role in Role if token.startswith(f"{role.label}-")), Role.ADMIN)


def narrow(token: str, role: Role) -> str:
    """The same cluster's token for `role`. Raises `Unauthorized` if this one is weaker."""
    held = role_claimed(token)
    if held < role:
        raise Unauthorized(f"this needs the {role.label} token, not the {held.label} token")
    if held == role:
        return token
    secret, dot, certificate = token.partition(".")
    weaker = Role(held - 1)
    digest = hmac.digest(secret.encode(), weaker.label.encode(), "sha256")
    return narrow(f"{weaker.label}-{digest[:_SECRET_BYTES].hex()}{dot}{certificate}", role)


def role_granted(shown: str, own: str) -> Role | None:
    """The role of a token that a caller shows, or None unless the token `own` yields it."""
    role = role_claimed(shown)
    if role > role_claimed(own) or not shown.isascii():
        return None
    return role if hmac.compare_digest(password(shown), password(narrow(own, role))) else None


def is_of_same_cluster(shown: str, own: str) -> bool:
    """Unlike `role_granted`, this also recognises a token that is stronger than `own`."""
    return shown.isascii() and role_granted(narrow(shown, Role.READ), own) is not None


def token_fingerprint(token: str) -> str:
    """The same for all of a cluster's tokens. It gives none of them away."""
    secret = password(narrow(token, Role.READ)).encode()
    return hmac.digest(secret, b"fingerprint", "sha256")[:16].hex()


def password(token: str) -> str:
    """A token without its certificate: what a peer has to be shown."""
    return token.partition(".")[0]
