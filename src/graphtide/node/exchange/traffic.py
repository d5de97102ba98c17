"""The exchange's counters. They are apart so that commands can read a status without Numba."""

from dataclasses import dataclass


@dataclass
class Traffic:
    """What a worker has exchanged with its peers, over all epochs."""

    rounds: int = 0
    sent_bytes: int = 0
    received_bytes: int = 0
    waited_s: float = 0.0  # spent with no thread at work, until a peer sent or took something
    is_waiting: bool = False
