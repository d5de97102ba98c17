"""What the processes have in common: a configuration file, and no life after a broken invariant."""

import asyncio
import logging
import os
import sys
import traceback
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import msgspec

from graphtide.node.json_logging import exit_at_once

Config = TypeVar("Config", bound=msgspec.Struct)

logger = logging.getLogger(__name__)


def read_config(kind: type[Config], argument: int = 1) -> Config:
    """From the JSON file that is named on the command line."""
    return msgspec.json.decode(Path(sys.argv[argument]).read_bytes(), type=kind)


def crash(message: str, error: BaseException | None) -> NoReturn:
    """Exit at once: an orderly exit would wait for other threads, and those for their peers."""
    logger.critical("%s", message, exc_info=error)
    exit_at_once(os.EX_SOFTWARE)


def crash_on_failed_callbacks() -> None:
    """By default the running loop would report them, and carry on."""

    def on_failure(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not _is_tls_on_a_closed_socket(error := context.get("exception")):
            crash(context["message"], error)

    asyncio.get_running_loop().set_exception_handler(on_failure)


def _is_tls_on_a_closed_socket(error: BaseException | None) -> bool:
    """uvloop may answer a TLS record after the peer's reset. It then ends that connection."""
    frames = traceback.extract_tb(error.__traceback__) if isinstance(error, RuntimeError) else []
    is_uvloops_own = all(frame.filename.startswith("uvloop/") for frame in frames)
    return is_uvloops_own and any("SSLProtocol" in frame.name for frame in frames)
