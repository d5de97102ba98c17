"""Giving the replicas of a rollout the rows of their model's embedding tables.

The rows never enter the log, which the old replicas read too. The graph is captured at one
position, the tables' columns are replaced, and the result is saved as the first snapshots of a new
layout. So the old replicas only ever hold the old rows and the new ones the new, whatever fails,
and the usual handover changes the model and its tables at once.

A row that is written meanwhile is of the old tables, and would be lost with them. So the log is
followed from the command's start, and the rollout fails if there is such a write, unless the old
model stays beside the new. Its last look comes after a fence, behind which the sequencer takes
over: see `graphtide.log.sequencer.tables`.
See journal/rolling-out-tables.md.

Replicas whose removals find other edges than the old ones' begin from such a copy too.
"""

import asyncio
import logging
import secrets
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NoReturn

import numpy as np
import xxhash
from msgspec.structs import replace

from graphtide.cluster.capture import OVERTAKEN, Capture, Captured, capturing
from graphtide.cluster.chosen_rows import ChosenRows
from graphtide.cluster.loading.spill import Spill
from graphtide.cluster.table_files import require_own_rows, tables_by_type, trained_columns
from graphtide.cluster.unstored_categories import UnstoredCategories
from graphtide.dataflow.exchange.routing import Routed
from graphtide.graph.columns import last_places, places_in
from graphtide.graph.index import Index
from graphtide.graph.kept_features import with_category_rows
from graphtide.graph.naming import Naming
from graphtide.graph.records import featured_ids
from graphtide.graph.snapshot.contents import SnapshotEdges, SnapshotFeatures, pieces_of
from graphtide.graph.snapshot.pieces import Summary
from graphtide.graph.snapshot.snapshot import has_all_for
from graphtide.graph.vertex_cut import Outdated
from graphtide.graph.widths import Widths
from graphtide.log.connection import Log
from graphtide.log.feed import LogFeed
from graphtide.log.messages import FenceTables
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import ask_until_answered, newest_position
from graphtide.metadata.description import Description
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.topology import Layout, Replica
from graphtide.model.program import Categories, CategoryTable
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.compatibility import OLD_COLUMNS
from graphtide.protocol.conventions import (
    Conventions,
    X,
    lookups_of,
    may_hide_x,
    of_tables,
    parts_of,
    table_widths,
)
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.table_names import tables_name
from graphtide.protocol.text_ids import own_ids
from graphtide.protocol.updates import Batch, Op
from graphtide.protocol.x_alone import written
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.system.files import draft_folder
from graphtide.tables import backups
from graphtide.tables.graph_files import FilePiece
from graphtide.tables.inventory import discrepancy, take_inventory
from graphtide.tables.listed_files import ListedFiles

_PATIENCE_S = 300.0  # in which the log or a store gives nothing
_POLL_S = 0.02
_COPYING_FRACTION = 0.2
_NUMBERS_AT_ONCE = 1 << 18
_NO_IDS = np.empty(0, np.int64)
_IDENTITY = (
    "If the integer that chooses the row is a vertex's identity, export the new model with "
    'identity=, such as identity="node_id"'
)
_UNCHECKED = "Or add --unchecked, to take each row as the folder has it"
_SAME = "Otherwise export and save with the categories that were last written, under their numbers"
_LIST = (
    "Otherwise export the model that serves again, and roll it out first, since its file does "
    "not list all categories for these columns"
)

logger = logging.getLogger(__name__)


class TableRows:
    """The rows that a folder has for a model's tables. Raises `InvalidInput` if they are not its.

    `held` says which tables the graph has now. `categories` are the serving model's and the new's.
    The new one's `category_tables` give every vertex its rows of those, whatever the folder has.
    Unless it `adds_vertices`, only a vertex that has features or an edge gets a row.
    """

    def __init__(
        self,
        folder: Path,
        model: Schema,
        held: Conventions,
        categories: tuple[Sequence[Categories], Sequence[Categories]] = ((), ()),
        category_tables: Sequence[CategoryTable] = (),
        *,
        is_checked: bool = True,
        adds_vertices: bool = False,
    ) -> None:
        self._folder, self._schema, self._widths = folder, model, Widths.of(model)
        self.naming = Naming(model)
        self._adds_vertices, names = adds_vertices, dict(enumerate(model.type_names))
        if any(may_hide_x(model.conventions, name) for name in model.type_names):
            raise InvalidInput(
                "the model's file is from 0.4.0 or earlier, and does not say which columns are "
                "tables and which are an integer x. Export the model again, and save its graph"
            )
        self._unsure = {type for type, name in names.items() if may_hide_x(held, name)}
        if not (types := tables_by_type(model)) and not self._unsure:
            raise InvalidInput("--graph gives the rows of embedding tables, and the model has none")
        self._are_retrained = set(of_tables(model.conventions)) != set(of_tables(held))
        self._files = ListedFiles(folder, model)
        pieces = self._files.pieces
        require_own_rows(model, pieces, backups.conventions_of(folder))
        self._pieces = [each for each in pieces if each.table == "vertices" and each.type in types]
        if len({each.type for each in self._pieces}) < len(types):
            raise InvalidInput(f"{folder} lacks the vertices of a type that has a table")
        if is_checked:
            _require_all_vertices(folder, pieces)
        self._columns = {type: trained_columns(model, type) for type in names}
        self._category_tables = category_tables
        self._of_folder = {type: columns.copy() for type, columns in self._columns.items()}
        for table in category_tables:
            self._of_folder[table.type][table.start : table.stop] = False
        for type, columns in self._columns.items():
            first = len(columns) - sum(table_widths(held, names[type]))
            is_known = parts_of(held, names[type]) and type not in self._unsure
            if is_known and (columns[:first].any() or not columns[first:].all()):
                raise InvalidInput(f"the graph has its tables in other columns. {OLD_COLUMNS}")
        sources = {type: parts_of(model.conventions, names[type]) for type in types}
        with_x = {type for type in types if any(each.source == X for each in sources[type])}
        self._chosen = {
            type: [
                ChosenRows(each, partial(self._features_of, type))
                for each in lookups_of(model.conventions, names[type])
                if self._of_folder[type][each.start]
            ]
            for type in with_x
        }
        self._unstored: dict[int, list[UnstoredCategories]] = {}
        for type in types if is_checked else ():
            own = [each for each in categories[1] if each.type == type]
            self._require_described(type, own)
            self._unstored[type] = [UnstoredCategories(categories[0], each) for each in own]

    def batches(self) -> Iterator[Batch]:
        for piece in self._pieces:
            yield from map(self.naming.resolved, self._files.read(piece))

    def digest(self) -> str:
        """Of the rows, wherever the folder is and whatever else it has. Each backup has its own."""
        is_backup = backups.is_backup(self._folder)
        found = xxhash.xxh3_64((self._folder / backups.MANIFEST).read_bytes() if is_backup else b"")
        for piece in self._pieces:
            columns = self._columns[piece.type]
            for batch in self._files.read(piece):
                found.update(batch.src.tobytes() + batch.names.tobytes())
                found.update(batch.features.reshape(-1, len(columns))[:, columns].tobytes())
        return found.hexdigest()

    def replacing(
        self,
        contents: Iterable[SnapshotFeatures | SnapshotEdges],
        given: Routed,
        removed: Collection[int] = (),
        split: Int64s = _NO_IDS,
    ) -> Iterator[SnapshotFeatures | SnapshotEdges]:
        """The same graph, in which vertices have these rows of tables, and their other features.

        Those that were `removed`, and have not come back, are not added. The `split` ones have
        edges, though perhaps only in other partitions.
        Raises `InvalidInput` if any vertex would be left with a row of another training.
        """
        widths, ids = self._widths, featured_ids(given.records)
        in_order = last_places(ids)
        new = SnapshotFeatures(ids[in_order], widths.take(ids, given.features, in_order))
        starts, is_held = widths.starts(new.ids), np.zeros(len(new.ids), np.bool_)

        def with_new_rows(part: SnapshotFeatures, are_added: bool = False) -> SnapshotFeatures:
            places, are_given = places_in(new.ids, part.ids)
            self._require_whole_x(part)
            others = part.select(~are_given, widths)
            if self._are_retrained and len(left := self._with_rows(*others, self._of_folder)):
                raise InvalidInput(
                    f"{self._name(left[0])} has a row of the old table, and {self._folder} has no "
                    "new one for it. Train with every such vertex, or remove it, or set its row to "
                    "zeros"
                )
            features, own_starts = part.features.copy(), widths.starts(part.ids)
            for type, some in widths.group(part.ids):
                if len(due := some[are_given[some]]):
                    table, stored = self._columns[type], widths.by_start(features, type)
                    rows = widths.by_start(new.features, type)[starts[places[due]]]
                    if not are_added:  # which have no category yet
                        self._choose(type, part.ids[due], stored[own_starts[due]], rows)
                    stored[np.ix_(own_starts[due], table)] = rows[:, table] + np.float32(0)
                if self._category_tables and not are_added:
                    rows = (stored := widths.by_start(features, type))[own_starts[some]]
                    stored[own_starts[some]] = with_category_rows(self._category_tables, type, rows)
            is_held[places[are_given]] = True
            return SnapshotFeatures(part.ids, features)

        index, has_edges = Index(), np.zeros(len(new.ids) + 1, np.bool_)
        numbers = index.add(new.ids)
        has_edges[index.find(split)] = True
        for part in contents:
            if isinstance(part, SnapshotEdges):
                for ends in (part.vertices, part.neighbours):
                    has_edges[index.find(ends)] = True
            yield with_new_rows(part) if isinstance(part, SnapshotFeatures) else part
        bare, lacking = (new.ids[~is_held & (has_edges[numbers] == x)] for x in (True, False))
        added = np.setdiff1d(lacking, np.fromiter(removed, np.int64))
        if not self._adds_vertices and len(lacking):
            added = _NO_IDS
            logger.warning(
                "the folder's vertices that have no features or edges in the cluster get no row: "
                f"{len(lacking):,}, such as {self._name(lacking[0])}. --add-vertices adds them"
            )
        size = 1 + _NUMBERS_AT_ONCE // widths.widest
        for missing, are_added in (bare, False), (added, True):
            for first in range(0, len(missing), size):
                some = missing[first : first + size]
                yield with_new_rows(
                    SnapshotFeatures(some, widths.zeros(widths.rows_for(some))), are_added
                )

    def written_by(self, batch: Batch) -> str | None:
        """A vertex whose row of a table the batch sets to anything but zeros."""
        features = written(batch.features).reshape(-1, self._widths.unit)
        found = self._with_rows(batch.src[batch.op == Op.SET_FEATURES], features, self._columns)
        return self._name(found[0]) if len(found) else None

    def _choose(self, type: int, ids: Int64s, stored: Float32s, given: Float32s) -> None:
        for unstored in self._unstored.get(type, ()):
            if len(others := ids[unstored.may_differ(stored, given)]):
                raise InvalidInput(
                    f"the row of {self._name(others[0])} is not known to be of the category that "
                    f"{self._folder} has for it. {_IDENTITY}. "
                    f"{_SAME if unstored.are_listed else _LIST}. {_UNCHECKED}"
                )
        for rows in self._chosen.get(type, ()):
            if len(lacking := np.flatnonzero(rows.choose(stored, given))):
                category = ", ".join(f"{each:g}" for each in stored[lacking[0], rows.by])
                if not rows.is_by_x_alone:
                    raise InvalidInput(
                        f"{self._name(ids[lacking[0]])} has been given the category {category}, "
                        "and the model's file, from 0.9.0 or earlier, does not say that x alone "
                        "chooses its row. Export it again"
                    )
                raise InvalidInput(
                    f"the category {category} in the x of {self._name(ids[lacking[0]])} chooses a "
                    f"row of a table, and {self._folder} has no one row for it. Export with an "
                    "example in which that vertex has it, or set that row to zeros"
                )

    def _require_described(self, type: int, categories: Iterable[Categories]) -> None:
        """The new model's file must say what chooses each row: x, a category or an identity."""
        is_unknown = self._of_folder[type].copy()
        for each in categories:
            is_unknown[each.start : each.stop] = False
        for rows in self._chosen.get(type, ()):
            is_unknown[rows.table] = False
        if is_unknown.any():
            raise InvalidInput(
                "the model's file is from 0.9.0 or earlier, and does not say whether a category or "
                "a vertex's identity chooses the rows of its tables. Export it again, with "
                f"identity= for any integer that is an identity. {_UNCHECKED}"
            )

    def _features_of(self, type: int) -> Iterator[Float32s]:
        for piece in self._pieces:
            for batch in self._files.read(piece) if piece.type == type else ():
                yield batch.features.reshape(-1, len(self._columns[type]))

    def _with_rows(self, ids: Int64s, features: Float32s, columns: dict[int, Bools]) -> Int64s:
        """Those that have anything but zeros in these columns of their types."""
        has_row, starts = np.zeros(len(ids), np.bool_), self._widths.starts(ids)
        for type, some in self._widths.group(ids):
            rows = self._widths.by_start(features, type)
            has_row[some] = rows[np.ix_(starts[some], columns[type])].any(axis=1)
        return ids[has_row]

    def _require_whole_x(self, part: SnapshotFeatures) -> None:
        """The graph's record does not show that the columns which stay are x, so its rows must."""
        starts = self._widths.starts(part.ids)
        for type, some in self._widths.group(part.ids):
            if type in self._unsure:
                rows = self._widths.by_start(part.features, type)
                kept = rows[np.ix_(starts[some], ~self._columns[type])]
                if len(others := part.ids[some][(kept % 1).any(axis=1)]):
                    raise InvalidInput(
                        f"{self._name(others[0])} has fractions where the model takes its integer "
                        f"x. {OLD_COLUMNS}"
                    )

    def _name(self, id: int) -> str:
        [own] = own_ids(self.naming.table.named(np.array([id])), self._schema).tolist()
        if not self._schema.is_typed:
            return f"vertex {own!r}"
        return f"{self._schema.vertex_types[id >> TYPE_SHIFT].name} {own!r}"


def _require_all_vertices(folder: Path, pieces: list[FilePiece]) -> None:
    """Of a backup or a saved graph. Or a new vertex in a file that is missing would get no row."""
    paths = dict.fromkeys(each.path for each in pieces if each.table == "vertices")
    found, lists = take_inventory(folder, paths, with_digests=backups.is_backup(folder)), []
    if (listed := backups.files_listed_in(folder)) and listed.files:
        files = {name: each for name, each in listed.files.items() if name.startswith("vertices/")}
        lists.append(replace(listed, files=files))
    if reason := discrepancy(lists, found):
        raise InvalidInput(reason)


class _Rewritten:
    """The `Source` of a partition's snapshot with the new tables."""

    def __init__(
        self,
        rows: TableRows | None,
        captured: Captured,
        given: Routed,
        removed: Collection[int],
        split: Int64s,
        summary: Summary,
        progress: Callable[[float], None],
    ) -> None:
        self.began = self.position = summary.position
        self.expected_bytes = captured.image.content.size_bytes
        contents = captured.contents(progress)
        self._pieces = pieces_of(
            rows.replacing(contents, given, removed, split) if rows else contents,
            summary,
            captured.naming,
        )

    def __iter__(self) -> Iterator[memoryview]:
        return self._pieces


class NewTables:
    """Call `read`, `save` and `fence`, and at last `close`.

    Without `read`, the graph is copied as it is.
    """

    def __init__(
        self, log: Log, token: str, description: Description, old_tables: Sequence[CategoryTable]
    ) -> None:
        self._old_tables = old_tables  # by which the replicas that serve apply writes of x alone
        self._log, self._token, self._description = log, token, description
        self.source = "no folder"  # as in `Topology`
        self._rows: TableRows | None = None
        self._removed: set[int] | None = set()  # vertices, until the graph has been captured
        self._position = 0  # up to which the log has been looked through
        self._first_write: str | None = None
        self._is_apart = False
        self._following: asyncio.Task[NoReturn] | None = None

    async def read(self, read_rows: Callable[[], TableRows], watched: Schema) -> None:
        """Check the folder, which can take minutes. The log is followed from before that.

        Only rows that are written for the tables of `watched` are in the way.
        """
        self._position = await newest_position(self._log)
        hold = Hold(self._position, reader=f"rollout {secrets.token_hex(8)}")
        with holding_log(self._log, lambda: hold):
            self._rows = await asyncio.to_thread(read_rows)
            self.source = await asyncio.to_thread(self._rows.digest)
        self._following = asyncio.create_task(self._follow(self._rows, watched, hold.reader))

    def keep_apart(self, new: Layout, others: Iterable[Replica]) -> bool:
        """For a candidate: let others' rows be written, unless any has its tables. Says which."""
        layouts = new, *(each.layout for each in others)
        own, *theirs = (tables_name(x.schema_of(self._description.schema)) for x in layouts)
        self._is_apart = own not in theirs
        return self._is_apart

    async def save(self, old: Layout, new: Layout, tell: Callable[[str, float], None]) -> None:
        """Make the snapshots of a layout that has joined, and so keeps the log.

        `tell` is given what it is doing, and how much of all is done.
        """
        description, scratch = self._description, Path(tempfile.gettempdir()) / "graphtide-tables"
        naming = self._rows.naming if self._rows else None
        try:
            with (
                draft_folder(scratch) as folder,
                tempfile.TemporaryFile(dir=folder) as file,
                capturing(
                    self._log, description, old, self._old_tables, folder, _PATIENCE_S, naming
                ) as capture,
            ):
                tell("reading the new tables", 0)
                widths = Widths.of(description.schema)
                spill = Spill(file, new.workers, widths, description.partitioner)
                await asyncio.to_thread(spill.write, self._rows.batches() if self._rows else ())
                await self._save(capture, spill, new, tell)
        except OVERTAKEN as error:
            raise ClusterError(f"{error}, so the old model goes on serving: try again") from error
        except TimeoutError:
            raise ClusterError(f"the log or a store was silent for {_PATIENCE_S:g} s") from None
        except OSError as error:
            raise ClusterError(f"cannot copy the graph to {scratch.parent}: {error}") from error

    async def fence(self, new: Layout) -> None:
        """Let no more rows be written while it is joining. Raises `ClusterError` if any was."""
        if self._rows:
            answer = await ask_until_answered(self._log, FenceTables(new.number))
            await self._require_no_rows_up_to(answer.outcomes[0].position)

    def close(self) -> None:
        if self._following:
            self._following.cancel()

    async def _require_no_rows_up_to(self, position: int) -> None:
        while self._following and self._position < position:
            if (await asyncio.wait([self._following], timeout=_POLL_S))[0]:
                raise ClusterError(f"cannot follow the log: {self._following.exception()}")
        if self._first_write and not self._is_apart:
            raise ClusterError(
                f"the features of {self._first_write} were set during the rollout, with a row of a "
                "table that can belong to only one of the models. The old model goes on serving. "
                "Stop whatever writes such rows, and try again"
            )

    async def _save(
        self, capture: Capture, spill: Spill, new: Layout, tell: Callable[[str, float], None]
    ) -> None:
        registry, description = Registry(self._log), self._description
        storage = open_storage(registry, description.storage, self._token)
        snapshots = Snapshots(registry, new, storage, description.partitioner)
        tell("copying the graph", 0)
        position, clock, listed = await capture.copy(
            self._token, lambda done: tell("copying the graph", _COPYING_FRACTION * done)
        )
        await self._require_no_rows_up_to(position)
        removed, self._removed = self._removed or set(), None  # later ones are in the log anyway

        def note(partition: int, done: float) -> None:
            step = f"giving partition {partition} of {new.workers} the new tables"
            tell(
                step, _COPYING_FRACTION + (1 - _COPYING_FRACTION) * (partition + done) / new.workers
            )

        split = _NO_IDS
        if self._rows:
            split = await asyncio.to_thread(capture.split_with_edges, clock, listed)
        for partition in range(new.workers):
            note(partition, 0)
            captured = await asyncio.to_thread(capture.open, partition, clock, listed)
            is_owned = description.partitioner.owners(listed.ids, new.workers) == partition
            summary = captured.image.summary._replace(
                position=position,
                clock=clock,
                list_version=listed.version,
                partial=captured.image.listed.partial(is_owned),
            )
            if not has_all_for(summary, await read_split_list(registry)):
                raise Outdated("a large vertex is being moved between workers")
            given = await asyncio.to_thread(spill.read_in_order, partition, after=-1)
            progress = partial(note, partition)
            rewriting = (self._rows, captured, given, removed, split, summary, progress)
            await snapshots.save_first(partition, partial(_Rewritten, *rewriting))
            if (await snapshots.newest_position(partition) or position) < position:
                raise ClusterError("another operator is rolling out the same model")

    async def _follow(self, rows: TableRows, watched: Schema, reader: str) -> NoReturn:
        feed = LogFeed(self._log, watched, index=0, log_readers=1)
        feed.seek(self._position)
        with holding_log(self._log, lambda: Hold(self._position, reader=reader)):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(feed.run())
                while True:
                    await asyncio.sleep(_POLL_S)
                    offered = feed.offer().position
                    logged = (each for _, each in chain.from_iterable(feed.take(offered)))
                    for batch in map(rows.naming.resolved, logged):
                        self._first_write = self._first_write or rows.written_by(batch)
                        if self._removed is not None:
                            self._removed.update(batch.src[batch.op == Op.REMOVE_VERTEX].tolist())
                    self._position = offered
