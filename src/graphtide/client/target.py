"""What `connect` is pointed at: a cluster's folder, or the URLs of its gateways or its log."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from graphtide.protocol.access import ACCESS_FILE, Access
from graphtide.protocol.errors import InvalidInput, Unauthorized
from graphtide.system.folder_identity import refuse_copy

Target = str | os.PathLike[str] | Sequence[str]


def resolve(target: Target, token: str | None) -> Access:
    """Where the cluster is, and the token to show. A given token overrides a folder's."""
    token = token and token.strip()  # as it was read from its file
    if isinstance(target, str) and "://" in target:
        urls = [url.strip() for url in target.split(",")]
    elif isinstance(target, str | os.PathLike):
        access = _read_access(Path(target))
        return access if token is None else Access(access.urls, token)
    else:
        urls = list(target)
    if token is None:
        raise Unauthorized("connecting by URL needs token=")
    return Access(urls, token)


def _read_access(folder: Path) -> Access:
    path = folder / ACCESS_FILE
    try:
        refuse_copy(folder)
        return msgspec.json.decode(path.read_bytes(), type=Access)
    except PermissionError as error:
        raise Unauthorized(f"this user may not read {error.filename}") from error
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInput(
            f"{folder} is neither a folder in which `graphtide up` has finished, "
            f"nor a URL like http://host:port ({error})"
        ) from error
