"""Tells the cluster's processes apart from outside, by their command lines."""

from pathlib import Path

import psutil

WORKER = "worker"

_ROLES = {
    "graphtide.node.worker": WORKER,
    "graphtide.node.relay": "relay",
    "graphtide.node.sequencer": "sequencer",
    "graphtide.node.store": "store",
    "graphtide.node.logserver": "log",
    "graphtide.node.proxy": "log",
    "nats-server": "log",
}


def role_of(process: psutil.Process) -> str | None:
    """None unless the process is one of the cluster's servers."""
    words = (Path(word).name for word in process.cmdline())
    return next((_ROLES[word] for word in words if word in _ROLES), None)
