"""The names that an operator chooses among. Apart, so that the command line imports little."""

from enum import StrEnum


class Workload(StrEnum):
    STEADY = "steady"
    CELEBRITY = "celebrity"
    FLASH_SALE = "flash-sale"
    PURGE = "purge"
    OVERLOAD = "overload"


class NamedModel(StrEnum):
    """The sizes that users train, as PyG builds them. `model_families` exports them."""

    SAGE = "sage-128"
    SAGE_LATEST = "sage-128-latest"
    GAT_LATEST = "gat-128-latest"
    GCN = "gcn-64"
    GAT = "gat-64"


class RigSize(StrEnum):
    STANDARD = "standard"
    LARGE = "large"


class Victim(StrEnum):
    """Whose node fails."""

    WORKER = "worker"
    SEQUENCER = "sequencer"
    SHARD_LEADER = "shard-leader"
    ORDER_LEADER = "order-leader"


class Blow(StrEnum):
    """How it fails."""

    KILL = "kill"
    WIPE = "wipe"  # killed, and back with an empty disk
    REWIND = "rewind"  # its disk is copied; later it is killed, and is back at once with the copy
    PAUSE = "pause"


class Handicap(StrEnum):
    """How it goes on badly, in place of failing."""

    STALL = "stall"  # for 3 s in every 6
    SLOW = "slow"  # it runs for 10 ms in every 100
    DELAY = "delay"  # of 300 ms each way, to the log
    CUT = "cut"  # off from everyone, silently
    CUT_FROM_LOG = "cut-from-log"  # while its clients still reach it

    @property
    def needs_network(self) -> bool:
        return self not in (Handicap.STALL, Handicap.SLOW)
