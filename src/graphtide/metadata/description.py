"""A cluster's description, as the registry holds it, and the log's format that it names.

Each attempt to load a graph writes the description, so it is a draft until one has succeeded.
The identity and the partitioner are final from the first. Whoever reads or writes a description
has its connection bound to that cluster, and can never act on another.
"""

import asyncio
import logging
import secrets
from typing import NoReturn, cast

import msgspec

from graphtide.log.connection import RETRY_PAUSE_S, Log
from graphtide.log.cuts import last_position
from graphtide.log.registry import Entry, Registry, binding_by, change_record, growing_pauses_s
from graphtide.metadata.storage import StorageConfig
from graphtide.metadata.topology import TOPOLOGY_KEY, as_topology, current_topology, read_model
from graphtide.protocol.conventions import (
    IN_EITHER_ORDER,
    merged,
    migrated_conventions,
    of_tables,
    was_saved_as_undirected,
    with_tables_of,
)
from graphtide.protocol.errors import AnotherCluster
from graphtide.protocol.formats import (
    LOG_FORMAT,
    OLDEST_LOG_FORMAT,
    NotUpgraded,
    format_of,
    require_format,
)
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.removals import (
    RemovalOrder,
    RemovalOrderUnknown,
    leaves_removals_open,
    record_of,
)
from graphtide.protocol.schema import ClockMode, Schema, undirected_kinds
from graphtide.protocol.table_names import NO_TABLES, tables_name

DESCRIPTION_KEY = "description"
REMOVALS_KEY = "removals"  # the operator's word for an upgrade, apart from what old nodes read

_READS_OF_AN_OLDER_FORMAT = 12
_WITH_TABLES_IN_LAYOUTS = 8  # the first format
_WITH_REMOVALS_IN_LAYOUTS = 11  # likewise

logger = logging.getLogger(__name__)


class Loaded(msgspec.Struct, frozen=True):
    """What the loaders found in a graph's files."""

    vertex_rows: int
    edge_rows: int
    mirrored: tuple[str, ...] = ()  # tables that list every edge both ways, and were folded
    other_data: tuple[str, ...] = ()  # a few names from beside the tables, which were not loaded
    too_old: int | None = None  # edges that had expired, and were dropped. None without times


class Founding(msgspec.Struct, frozen=True):
    """What a cluster began with, as far as the rest of its description does not say."""

    workers: int
    replicas: int
    loaders: int | None = None
    graph: int | None = None  # the fingerprint of a folder's files
    is_restored: bool = False  # whether it was a backup
    used_tokens: tuple[str, ...] = ()  # if so, as `BackupManifest.tokens`
    loaded: Loaded | None = None  # None if it had no graph, or an earlier release loaded it
    first_tables: str = ""  # as `BackupManifest.first_tables`, if it is restored


class Description(msgspec.Struct, frozen=True, kw_only=True):
    """What only an upgrade changes about a cluster, once its graph has been loaded.

    Its replicas are in `graphtide.metadata.topology`. Before format 5 there were no fields after
    `format`, and a cluster from then keeps their defaults.
    """

    schema: Schema
    storage: StorageConfig
    partitioner: Partitioner = UNKEYED
    format: int = LOG_FORMAT
    identity: str = ""  # tells the cluster from any other, even one with its address and token
    load: int | None = None  # the number of the layout into which its writer loads the graph
    founding: Founding | None = None
    former_identities: tuple[str, ...] = ()  # if its folder is a copy, those of its originals
    clock: ClockMode = "real"  # if the schema has times
    start_clock: int = 0  # at position 0, in milliseconds since 1970

    @property
    def first_tables(self) -> str:
        """Those that a writer knows if it names none. It may be older than a restored cluster."""
        loaded, earlier = tables_name(self.schema), self.founding and self.founding.first_tables
        return earlier if earlier and loaded != NO_TABLES else loaded

    @property
    def is_loaded(self) -> bool:
        """Whether it began with a graph, or may have: the oldest clusters did not record that."""
        founding = self.founding
        return founding is None or (founding.graph, founding.loaders) != (None, None)


class Identities(msgspec.Struct, frozen=True):
    """That part of a description, whatever its format."""

    identity: str = ""
    former_identities: tuple[str, ...] = ()


def new_identity() -> str:
    return secrets.token_hex(8)


def identities_in(record: bytes) -> Identities:
    return msgspec.json.decode(record, type=Identities)


def bind(log: Log, identity: str) -> None:
    """From now on, let the connection use only the servers of this cluster."""
    log.bind(binding_by(DESCRIPTION_KEY, identity, _identity_in))


def _identity_in(record: bytes) -> str:
    return identities_in(record).identity


async def describe(registry: Registry, description: Description) -> Description:
    """Record the description for a load, unless a later load has begun. Returns the record.

    Only the last load to begin can succeed, so the description that stays is that of the graph.
    """

    def change(old: Description | None) -> Description:
        if old is None:
            return description
        if (old.load or 0) > (description.load or 0):
            return old
        return msgspec.structs.replace(
            description, identity=old.identity, partitioner=old.partitioner
        )

    recorded = change(await change_record(registry, DESCRIPTION_KEY, _as_description, change))
    bind(registry.log, recorded.identity)
    return recorded


async def read_description(registry: Registry) -> Description:
    """The cluster's final description. Waits until there is one. Raises `UnknownFormat`."""
    if (draft := await _read_draft(registry)).load is None:
        return draft
    pauses_s = growing_pauses_s()
    while True:
        found = await registry.peek_all([DESCRIPTION_KEY, TOPOLOGY_KEY])  # as of one moment
        if DESCRIPTION_KEY in found and as_topology(found.get(TOPOLOGY_KEY)).replicas:
            return _description(found[DESCRIPTION_KEY].value)
        await asyncio.sleep(next(pauses_s))


async def join_cluster(registry: Registry) -> None:
    """Wait until there is a cluster of this release, and bind the connection to it.

    Nodes may start before `init`, and before any sequencer has upgraded the log.
    """
    while True:
        try:
            await _read_draft(registry)
        except NotUpgraded as error:
            logger.info("waiting for an upgrade: %s", error)
        else:
            return


async def wait_for_description(registry: Registry) -> Description:
    """As `read_description`, but waits for an upgrade."""
    await join_cluster(registry)
    return await read_description(registry)


async def end_with_cluster(log: Log) -> NoReturn:
    """Join the cluster, and raise `AnotherCluster` once another has taken its place."""
    await join_cluster(Registry(log))
    await log.is_replaced.wait()
    raise AnotherCluster


async def is_own_log(registry: Registry) -> bool:
    """False also if the cluster's streams have been deleted under servers that keep running."""
    if not registry.log.is_bound:
        return True
    entry = await registry.peek(DESCRIPTION_KEY)
    return entry is not None and _identity_in(entry.value) == registry.log.identity


async def upgrade_format(registry: Registry) -> None:
    """Shut older releases out, before writing what they would misread.

    Raises `UnknownFormat`, or `RemovalOrderUnknown` until `prepare_upgrade` has been told.
    """
    old = _as_description(await registry.get(DESCRIPTION_KEY))
    if old is None or old.format == LOG_FORMAT:
        return
    schema = await _upgraded_schema(registry, old)

    def upgraded(found: Description | None) -> Description | None:
        if found is None or found.format == LOG_FORMAT:  # another sequencer came first
            return found
        return msgspec.structs.replace(found, format=LOG_FORMAT, schema=schema)

    await change_record(registry, DESCRIPTION_KEY, _as_description, upgraded)


async def prepare_upgrade(registry: Registry, removals: RemovalOrder | None) -> None:
    """Leave the operator's word for the sequencers. Raises `RemovalOrderUnknown` without it."""
    old = _as_description(await registry.get(DESCRIPTION_KEY))
    if old is None or old.format == LOG_FORMAT or not leaves_removals_open(old.schema):
        return
    if removals:
        await registry.put(REMOVALS_KEY, msgspec.json.encode(removals))
    else:
        await _upgraded_schema(registry, old)


async def _upgraded_schema(registry: Registry, old: Description) -> Schema:
    schema = old.schema._replace(conventions=migrated_conventions(old.schema.conventions))
    model = await _rolled_out(registry) if old.format < _WITH_REMOVALS_IN_LAYOUTS else None
    kinds = undirected_kinds(schema.edge_types, ())
    # Earlier releases ignored that a model which was rolled out is undirected. Those that recorded
    # nothing of what they `loaded` also called a model so if no example had shown it.
    if model and old.founding and old.founding.loaded:
        kinds = model.undirected_kinds
    is_saved = old.founding and old.founding.loaded and was_saved_as_undirected(schema.conventions)
    is_open = not kinds and leaves_removals_open(schema)
    if (is_saved or is_open) and not await _is_undirected_by_a_rollout(registry):
        if not is_saved:
            record = record_of(await _removals_of(registry, old.founding))
            schema = schema._replace(conventions=merged(schema.conventions, record))
        if is_saved or IN_EITHER_ORDER in schema.conventions:
            kinds = undirected_kinds(schema.edge_types, schema.conventions)
    if kinds and not schema.undirected_kinds:
        position = await last_position(registry.log)
        schema = schema._replace(undirected_kinds=kinds, undirected_after=position)
    # They also rolled out other tables, and went on naming those that were loaded.
    if model and old.format < _WITH_TABLES_IN_LAYOUTS and of_tables(schema.conventions):
        schema = schema._replace(conventions=with_tables_of(schema.conventions, model.conventions))
    return schema


async def _removals_of(registry: Registry, founding: Founding | None) -> RemovalOrder | None:
    """Only 0.4.0's `save_graph` is in doubt, and only if it saved some edges."""
    if not (founding and founding.loaded and (founding.loaded.edge_rows or founding.is_restored)):
        return "as-written"
    entry = await registry.get(REMOVALS_KEY)
    return cast(RemovalOrder, msgspec.json.decode(entry.value)) if entry else None


async def _is_undirected_by_a_rollout(registry: Registry) -> bool:
    """Its replicas then apply that to batches from before the upgrade too, and must go on so."""
    layouts = (await current_topology(registry)).layouts
    return any(IN_EITHER_ORDER in each.conventions for each in layouts)


async def _rolled_out(registry: Registry) -> Schema | None:
    """That of the model which serves, unless its replicas are the cluster's first."""
    serving = (await current_topology(registry)).serving
    if not serving or serving[0].number == 0:
        return None
    from graphtide.model.files import stored_schema  # which no later start needs

    return await asyncio.to_thread(stored_schema, await read_model(registry, serving[0].model))


async def change_identity(registry: Registry, identity: str) -> Description:
    """For a copy of a cluster, before any of its workers has started."""

    def changed(old: Description | None) -> Description | None:
        if old is None or old.identity == identity:
            return old
        former = (*old.former_identities, old.identity)
        return msgspec.structs.replace(old, identity=identity, former_identities=former)

    description = await change_record(registry, DESCRIPTION_KEY, _as_description, changed)
    assert description, "only a cluster that has been loaded is copied"
    return description


async def check_format(registry: Registry) -> None:
    """For those who start before there is a description. Raises `UnknownFormat`."""
    _as_description(await registry.get(DESCRIPTION_KEY))


async def _read_draft(registry: Registry) -> Description:
    description = _description(await registry.constant(DESCRIPTION_KEY))
    for _ in range(_READS_OF_AN_OLDER_FORMAT):  # one copy may lag behind an upgrade
        if description.format == LOG_FORMAT:
            is_new = not registry.log.is_bound
            bind(registry.log, description.identity)
            if is_new:
                await registry.log.require_one_cluster()
            return description
        await asyncio.sleep(RETRY_PAUSE_S)
        description = _description(await registry.constant(DESCRIPTION_KEY))
    raise _not_upgraded(description)


async def require_upgraded(registry: Registry) -> None:
    """For admins, who may ask the leader, and so need only one answer. Raises `UnknownFormat`."""
    description = _as_description(await registry.get(DESCRIPTION_KEY))
    if description and description.format != LOG_FORMAT:
        try:
            await prepare_upgrade(registry, None)
        except RemovalOrderUnknown as error:
            remedy = f"The upgrade needs `graphtide up` or `init`, since {error}"
            raise NotUpgraded(f"{_not_upgraded(description)}. {remedy}") from None
        raise _not_upgraded(description)


def _not_upgraded(description: Description) -> NotUpgraded:
    return NotUpgraded(
        f"this cluster's log has format {description.format}, and this release of Graphtide uses "
        f"format {LOG_FORMAT}: use the cluster's release, or restart the cluster on this one"
    )


def _as_description(entry: Entry | None) -> Description | None:
    return _description(entry.value) if entry else None


def _description(value: bytes) -> Description:
    require_format("this cluster's log", format_of(value), LOG_FORMAT, OLDEST_LOG_FORMAT)
    return msgspec.json.decode(value, type=Description)
