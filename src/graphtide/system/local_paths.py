"""Telling a URL from a path on this machine."""

import os
import re

from graphtide.protocol.errors import InvalidInput

_URL = re.compile(r"[A-Za-z][A-Za-z0-9+.-]+:/")  # a `Path` keeps only one of its two slashes


def require_local(path: str | os.PathLike[str]) -> None:
    """As a path, `s3://bucket` would be a folder called `s3:` in the current one."""
    if _URL.match(text := os.fspath(path)):
        raise InvalidInput(
            f"{text} is a URL, where a path on this machine is needed. Use a local one, and copy "
            "to or from it with that store's own tools"
        )
