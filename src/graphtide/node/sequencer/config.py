"""The configuration of a sequencer process."""

import msgspec

from graphtide.dataflow.ports import ROUTINE_STRIPES

AUDIT_INTERVAL_S = 2.0
# Across machines all wait for the slowest one's audit, and for its rows to cross the network.
SPARSE_AUDIT_INTERVAL_S, SPARSE_AUDIT_STRIPES = 5.0, 4 * ROUTINE_STRIPES


class SequencerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What `python -m graphtide.node.sequencer CONFIG.json` reads."""

    node: str
    log_urls: tuple[str, ...]
    token: str
    trim_interval_s: float = 5.0
    audit_interval_s: float = AUDIT_INTERVAL_S
    audit_stripes: int = ROUTINE_STRIPES
    # Of batches that no snapshot covers. Without this, only the log nodes' disks limit them.
    max_log_bytes: int | None = None
