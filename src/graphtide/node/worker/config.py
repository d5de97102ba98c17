"""What a worker process is told when it starts. All else it learns from the log's registry."""

import msgspec

from graphtide.metadata.membership import Assignment


class WorkerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The JSON file given to `python -m graphtide.node.worker`."""

    node: str  # unique in the cluster, and the same across restarts
    log_urls: list[str]
    token: str
    # where it serves unless a spare has taken over; None for any that is free
    assignment: Assignment | None = msgspec.field(name="seat")
    cores: int = 1  # that its dataflow may use
    # it leaves free assignments for a while to the nodes that they are meant for
    is_spare: bool = False
    replica: int | None = None  # the only one in which it may take an assignment, if given
    # it is deleted with the replicas that were added with `assignment`'s, so serves in no other
    goes_with_its_replicas: bool = False
    lost_nodes: tuple[str, ...] = ()  # that whoever started it has given up on, for their silence
    host: str = "127.0.0.1"  # bound, and advertised to peers and clients
    read_port: int = 0  # 0: any free port, which is then advertised in the registry
    exchange_port: int = 0
    snapshot_interval_s: float | None = None  # None: by where it runs, and what a save costs
    store_folder: str | None = None  # of its node's store, if that runs one
    cache_folder: str | None = None  # where it may keep its partition's snapshot
    memory_limit_bytes: int | None = None  # None: what its machine and its cgroups leave it
