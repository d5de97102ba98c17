"""The versions of the formats that have no header of their own.

Raise one with any change to what it covers, even a new field that has a default: the release before
would drop that field, or act as if it were not there. `tests/protocol/test_recorded_formats.py`
notices most changes. Batches, snapshots, reads and `seen` tokens name their own formats.
"""

import msgspec

from graphtide.protocol.errors import Error

LOG_FORMAT = 15  # what the log keeps or carries: cuts, checkpoints, registry, requests, statuses
OLDEST_LOG_FORMAT = 1  # that a sequencer can upgrade
PEER_FORMAT = 18  # what nodes send straight to each other: rounds, datagrams, snapshots' transfers
# The files in the folder of a cluster that `up` started. It rises with the two above, since by it
# alone does `up` know that the nodes which are running are of another release.
FOLDER_FORMAT = 14
OLDEST_FOLDER_FORMAT = 1  # that `up` can upgrade

_FIRST_MSGPACK_CONTAINER = 0x80  # every byte below it is a whole integer


class UnknownFormat(Error):
    """Sound bytes that this release cannot read. Waiting will not help."""


class NotUpgraded(UnknownFormat):
    """The cluster still runs an older release, or has only just been restarted on this one."""


class _Versioned(msgspec.Struct):
    format: int = 0


def format_of(document: bytes) -> int:
    """The field `format` of a JSON object, whatever else it holds."""
    return msgspec.json.decode(document, type=_Versioned).format


def require_format(what: str, found: int, known: int, oldest: int | None = None) -> None:
    if not (oldest or known) <= found <= known:
        formats = f"formats {oldest} to {known}" if oldest else f"format {known}"
        raise UnknownFormat(
            f"{what} has format {found}, and this release of Graphtide knows only {formats}"
        )


def with_log_format(record: bytes, log_format: int | None = None) -> bytes:
    """A MessagePack array or map for the log to keep, behind one byte that gives its format.

    The description is read only when a process starts. This stops one that was already running.
    """
    return bytes([log_format or LOG_FORMAT]) + record


def without_log_format(what: str, record: bytes) -> bytes:
    """The inverse of `with_log_format`. Raises `UnknownFormat`."""
    if record[0] >= _FIRST_MSGPACK_CONTAINER:  # formats 1 and 2 had no such byte
        return record
    require_format(what, record[0], LOG_FORMAT, OLDEST_LOG_FORMAT)
    return record[1:]
