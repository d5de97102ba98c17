"""What loaders and their coordinator say to each other, through the log's servers.

A loader keeps sending its bulletin, and each is answered with the orders. Both may be lost or
repeated, so they say how things stand, and not what has happened.
"""

import msgspec

from graphtide.metadata.description import Description
from graphtide.metadata.topology import Layout
from graphtide.protocol.access import Address
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.formats import LOG_FORMAT
from graphtide.protocol.removals import RemovalOrder
from graphtide.tables.inventory import FileList, FoundFile
from graphtide.tables.undirected import Balances

LOAD_SUBJECT = f"loading.v{LOG_FORMAT}"
SILENCE_S = 90.0  # after which the other side is taken for dead
SAMPLES_OF_A_GIANT = 32  # ends of edges are sampled so that the smallest giant gets this many

_BULLETINS_PER_S = 400  # of all loaders together
_LEAST_INTERVAL_S = 0.05


class LoadFailure(msgspec.Struct, frozen=True):
    reason: str
    is_invalid_input: bool = False

    def as_error(self) -> Exception:
        return (InvalidInput if self.is_invalid_input else ClusterError)(self.reason)


class Bulletin(msgspec.Struct, kw_only=True):
    """How far one loader is."""

    part: int
    address: Address  # where its rows can be fetched
    layout: int | None = None  # that it is loading, once it has had orders
    claims: dict[int, str] = {}  # its own files of edges, by fingerprint; until it is answered
    listing: int | None = None  # of the whole graph's files, if it takes a share of those
    is_backup: bool = False  # whether its folder is
    backup_clock: int | None = None  # if so, and if that has times
    is_backup_clock_real: bool = False
    used_tokens: tuple[str, ...] = ()  # if its folder is a backup, as `BackupManifest.tokens`
    first_tables: str = ""  # likewise
    conventions: Conventions = ()  # that its files record, or its backup's model
    foreign_rows: str | None = None  # why its files do not show that their tables are the model's
    done: float = 0.0  # from 0 to 1
    rows: int = 0  # of its files, once it has seen them
    edge_rows: int = 0  # of those
    latest_time: int = 0  # of those, unless it is before 1970; right with the sample
    far_time: str | None = None  # why a real clock refuses one of those, unless they are a backup's
    too_old: int = 0  # edges that it has dropped from the partitions that it built
    size_bytes: list[int] = []  # as in `CheckedRows`; whole with the sample
    balances: Balances = {}  # of the edges in files that are not literal; whole with the sample
    literal_relations: set[int] = set()  # that have edges in its other files
    other_data: list[str] = []  # a few names from beside the tables
    sample: bytes | None = None  # int64 ids; from when its rows are routed until it is answered
    files: list[FoundFile] = []  # whose first rows it has read; sent with the sample
    file_list: FileList | None = None  # if its folder has one; sent with the sample
    awaits_sources: bool = False
    has_saved: bool = False
    failure: LoadFailure | None = None


class Sources(msgspec.Struct, frozen=True):
    """What building needs, which is known once every loader has routed its rows."""

    addresses: list[Address]  # by part
    split_ids: bytes  # int64
    size_bytes: list[list[int]]  # by part
    mirrored: list[int] = []  # the relations that are to be folded
    clock: int = 0  # at position 0


class Orders(msgspec.Struct, frozen=True):
    layout: Layout
    loaders: int
    description: Description
    sources: Sources | None = None  # only for a loader that awaits them
    failure: LoadFailure | None = None  # which ends the load
    is_model_chosen: bool = True  # and not the stand-in for lack of one
    is_checked: bool = True  # whether a backup or a saved graph has to be whole
    is_clock_chosen: bool = True  # and not real by default
    is_on_one_machine: bool = False  # whether the log is, if its clock is real
    removals: RemovalOrder | None = None


def bulletin_interval_s(loaders: int) -> float:
    return max(_LEAST_INTERVAL_S, loaders / _BULLETINS_PER_S)
