"""Following tables through a replication slot, starting from a consistent copy of them.

The slot is told only of what the cluster has saved, so the server keeps everything from the
bookmark on. A slot that is missing, or is ahead of the bookmark, has lost changes, and stops it.
So do tables whose rows have changed in a way that no slot sends.
"""

import logging
import re
import time
from contextlib import closing
from functools import partial

import msgspec
import psycopg

from graphtide.connectors.mapping import Mapping
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue
from graphtide.connectors.postgres.comparison import (
    compare_sums,
    require_same_history,
    require_same_rows,
)
from graphtide.connectors.postgres.connection import Database, connect, is_passing, read_url
from graphtide.connectors.postgres.filters import require_testable_columns
from graphtide.connectors.postgres.first_copy import FirstCopy
from graphtide.connectors.postgres.follower import PartitionUnknown, SlotFollower
from graphtide.connectors.postgres.held_rows import may_hold_rows
from graphtide.connectors.postgres.held_table import HeldTable
from graphtide.connectors.postgres.memo import ALL_HELD, memo_of, remember, split_transactions
from graphtide.connectors.postgres.pgoutput import lsn_number
from graphtide.connectors.postgres.publication import SlotPublication
from graphtide.connectors.postgres.slot import DATA, DATA_HEADER_BYTES, KEEPALIVE, Slot
from graphtide.connectors.postgres.soft_deletes import check_published, require_sent_markers
from graphtide.connectors.postgres.survey import SurveyNeeded, take_survey
from graphtide.connectors.postgres.tables import (
    MappedTable,
    find_tables,
    require_ids_of_their_types,
)
from graphtide.connectors.progress import ProgressReporter, SourceEnds
from graphtide.connectors.streams import Destination, OtherSource, SourceError, Stream
from graphtide.log.messages import checksum
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.protocol.errors import InvalidInput

POLL_S = 0.05
CONFIRM_S = 0.5
_FILTER_BITS = 32  # the lowest of a mapping's checksum, which the filters alone change

logger = logging.getLogger(__name__)


class PostgresSource:
    """The tables of a mapping. Of several processes, one follows them and the others stand by."""

    lag_unit = "bytes"

    def __init__(self, mapping: Mapping, destination: Destination) -> None:
        if mapping.settings.keys() - {"accept_difference", "accept_old_slot"} != {"url", "slot"}:
            raise InvalidInput(
                "[postgres] needs a url and a slot. It may have beside, accept_difference and "
                "accept_old_slot too"
            )
        self._settings, self._slot = read_url(mapping.settings["url"]), mapping.settings["slot"]
        if not re.fullmatch(r"[a-z_][a-z0-9_]{0,57}", self._slot):
            raise InvalidInput("a slot's name is up to 58 small letters, digits and underscores")
        self._accepted = mapping.settings.get("accept_difference")
        self._is_old_slot_accepted = mapping.settings.get("accept_old_slot") == self._slot
        self._sources, self._beside = mapping.sources, mapping.beside
        self._destination, self._progress = destination, ProgressReporter(destination)
        self._has_connected = False
        self._has_streamed = False
        self._is_standing_by = False
        self._doubt = ""  # a change of shape that was seen while streaming, until it is cleared
        self._survey_lsn = 0  # of the last commit that needed a survey
        self._asked_lsn = 0  # and of the last that needed a connection of its own
        self._unequal_lanes: dict[int, int] = {}  # as old rows were missing. They stay so.

    def follow(self) -> None:
        """Returns if the connection is lost, another process has the slot, or a shape changes."""
        try:
            with (
                closing(connect(self._settings, replication="database")) as replication,
                closing(connect(self._settings)) as database,
            ):
                self._has_connected = True
                self._follow(database, replication)
        except ShapeChanged as change:
            logger.info("going back to the bookmark: %s", change)
            self._doubt = str(change)
        except SurveyNeeded as need:
            logger.info("going back to the bookmark: %s", need)
            self._survey_lsn = need.commit_lsn
        except PartitionUnknown as need:
            logger.info("going back to the bookmark: %s", need)
            self._asked_lsn = need.commit_lsn
        except psycopg.Error as error:
            if not (self._has_connected and is_passing(error)):
                raise SourceError(f"PostgreSQL: {error}") from error
            logger.warning("connecting to PostgreSQL again: %s", error)

    def lag(self) -> dict[str, int]:
        """The write-ahead log that the slot has not confirmed. It may run in any thread."""
        query = """SELECT slot_name::text, (pg_current_wal_flush_lsn() - confirmed_flush_lsn)::int8
            FROM pg_replication_slots WHERE slot_name = %s AND confirmed_flush_lsn IS NOT NULL"""
        try:
            with connect(self._settings) as database:
                return dict(database.execute(query, [self._slot]).fetchall())
        except psycopg.Error as error:
            raise SourceError(f"PostgreSQL: {error}") from error

    def _follow(self, database: Database, replication: Database) -> None:
        slot = Slot(self._slot, database, replication)
        if not self._take_turn(slot):
            return
        publication = SlotPublication(
            database, self._slot
        )  # first, since anything else may stop it
        publication.cure()
        if not self._has_streamed:
            publication.protect()
        tables = find_tables(database, self._sources)
        require_ids_of_their_types(tables, self._destination.schema)
        require_testable_columns(database, tables)
        for table in tables:
            require_sent_markers(table)
        catalogue = TableCatalogue(database, self._slot, tables, self._destination.schema)
        shape = catalogue.shape()
        publication.require_publishable(list(shape.parts))
        # Later it only warns: a new partition is rarely given its identity in the same breath.
        if not self._has_streamed:
            catalogue.require_old_rows(shape)
        [(system, _, log_end, name)] = replication.execute("IDENTIFY_SYSTEM")
        with closing(self._open_stream(msgspec.json.encode([system, name]), tables)) as stream:
            more = self._beside, self._progress, partial(connect, self._settings)
            FirstCopy(catalogue, slot, stream, self._destination, *more).complete()
            require_same_history(slot, tables, stream, lsn_number(log_end))
            slot.enable_failover()
            splits = split_transactions(stream)  # before a comparison renews the memo's shape
            follower = self._check_shape(catalogue, slot, stream)
            follower.redo_if_keys_differ(splits)
            self._answer(follower, catalogue, slot, stream)
            if self._survey_lsn >= stream.applied[0]:
                sources, first_lsn = follower.vertex_tables.values(), stream.applied[0]
                follower.survey = take_survey(
                    catalogue, sources, follower.doubted_ends, slot, first_lsn, self._survey_lsn
                )
            slot.start(stream.applied[0])
            self._has_streamed = True
            self._receive(slot, publication, follower, stream)

    def _take_turn(self, slot: Slot) -> bool:
        is_free = slot.take_turn()
        if not is_free and not self._is_standing_by:
            logger.info("standing by, since another process has the slot %s", self._slot)
        self._is_standing_by = not is_free
        return is_free

    def _open_stream(self, origin: bytes, tables: list[MappedTable]) -> Stream:
        """Under another mapping, a delete would remove what was never added."""
        writer, source = f"postgres/{self._slot}", f"the slot {self._slot}"
        refusal = SourceError(
            f"{source} is not what the cluster has followed under that name: the mapping has "
            "changed, a table was made again, or this is another database. Put that back, or "
            "follow a new slot into an empty cluster"
        )
        entries = _entries(tables)
        pooled = sorted(term for entry in entries for term in entry)  # as older bookmarks have them
        try:
            stream = Stream(self._destination, writer, source, origin, msgspec.json.encode(pooled))
        except OtherSource as error:
            raise refusal from error
        unfiltered = checksum(msgspec.json.encode(entries))
        mapping = unfiltered ^ _digest_of_filters(tables)
        if stream.bookmarked[0] and (known := memo_of(stream).mapping or unfiltered) != mapping:
            if (known ^ mapping) >> _FILTER_BITS:
                raise refusal
            self._doubt_filters(stream)
        remember(stream, mapping=mapping)
        return stream

    def _doubt_filters(self, stream: Stream) -> None:
        """They may be changed if the sums show that every row keeps its verdict."""
        if stream.applied != stream.bookmarked or stream.applied[1] or not memo_of(stream).shape:
            raise SourceError(
                f"a `where` was changed while {stream.source} had a copy or a batch half applied. "
                "Put it back until the connector has caught up"
            )
        self._doubt = "a `where` was changed"

    def _check_shape(self, catalogue: TableCatalogue, slot: Slot, stream: Stream) -> SlotFollower:
        """Returns one for a shape under which the graph is in step with the tables."""
        shape, known = catalogue.shape(), memo_of(stream).shape
        check_published(catalogue.database, self._slot, catalogue.tables)
        (held := HeldTable(catalogue.database, self._slot)).load(stream)
        self._require_all_held(catalogue.tables, stream)
        causes = known.differences(shape.checksums()) if known else ["the bookmark has no sum"]
        if memo_of(stream).compared and not causes:
            causes = ["there was a migration"]
        if not (cause := self._doubt or "; ".join(causes)):
            return SlotFollower(catalogue, stream, held, shape, None, slot)
        found = require_same_rows(catalogue, slot, stream, cause, self._accepted)
        if found.shape.publication != shape.publication:  # which is the one that was checked
            raise ShapeChanged(shape.difference(found.shape))
        self._doubt, self._unequal_lanes = "", {}
        return SlotFollower(catalogue, stream, held, found.shape, found.snapshot, slot)

    def _require_all_held(self, tables: list[MappedTable], stream: Stream) -> None:
        """Nothing that a slot keeps shows whether it began before such rows were listed."""
        if memo_of(stream).held_state == ALL_HELD:
            return
        is_in_doubt = any(map(may_hold_rows, tables)) and not self._is_old_slot_accepted
        if is_in_doubt and self._had_real_clock():
            raise SourceError(
                f"an earlier release began the slot {self._slot}. If 0.6.0 or earlier followed it, "
                'and wrote dead letters that say "over a day ahead of the clock", deleting one of '
                "those rows could remove another row's edge: follow a new slot into an empty "
                f'cluster. Otherwise put accept_old_slot = "{self._slot}" in [postgres]'
            )
        remember(stream, held_state=ALL_HELD)

    def _had_real_clock(self) -> bool:
        """A manual one refuses no time, but a cluster that is restored may get another clock."""
        reading = read_description(Registry(self._destination.sender.log))
        description = self._destination.submit(reading).result()
        return description.clock == "real" or description.is_loaded

    def _answer(
        self, follower: SlotFollower, catalogue: TableCatalogue, slot: Slot, stream: Stream
    ) -> None:
        """Tell it what the sums say to the last `PartitionUnknown`."""
        if self._asked_lsn >= max(stream.applied[0], follower.summed_lsn):
            cause = "an old row may be only a key"
            found, self._unequal_lanes = compare_sums(catalogue, slot, stream, cause)
            follower.summed_lsn = found.snapshot.lsn
        follower.asked_lsn, follower.unequal_lanes = self._asked_lsn, self._unequal_lanes

    def _receive(
        self, slot: Slot, publication: SlotPublication, follower: SlotFollower, stream: Stream
    ) -> None:
        confirm_due_s = 0.0
        most_messages = 4 * self._destination.sender.batch_rows  # a row may take three
        while True:
            if time.monotonic() >= confirm_due_s:  # first, as a connection may be short-lived
                confirm_due_s = time.monotonic() + CONFIRM_S
                publication.cure()
                follower.check_shape()  # a commit can be sent a moment before it can be seen
                slot.confirm(stream.applied[0])
            for message in slot.receive(most_messages, POLL_S):
                if message[0] == DATA:
                    follower.take(message[DATA_HEADER_BYTES:])
                elif message[0] == KEEPALIVE:
                    follower.note_sent(int.from_bytes(message[1:9]))
            stream.flush()
            if stamp := self._progress.take_stamp():
                end_lsn = slot.end_of_log(stream.applied[0])
                self._progress.expect(stream.writer, SourceEnds(stamp, 1, {0: end_lsn}))
            self._progress.note_applied(stream.writer, {0: stream.applied[0]})


def _entries(tables: list[MappedTable]) -> list[list[str]]:
    return sorted(table.terms(entry) for table in tables for entry in table.mapper.entries)


def _digest_of_filters(tables: list[MappedTable]) -> int:
    filtered = ((table, x) for table in tables for x in table.mapper.entries if x.where)
    meanings = sorted((table.terms(x), x.row_filter.meaning) for table, x in filtered)
    return checksum(msgspec.json.encode(meanings)) % 2**_FILTER_BITS if meanings else 0
