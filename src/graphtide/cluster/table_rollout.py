"""Giving the replicas of a rollout the rows of their model's embedding tables.

The rows never enter the log, which the old replicas read too. The graph is captured at one
position, the tables' columns are replaced, and the result is saved as the first snapshots of a new
layout. So the old replicas only ever hold the old rows and the new ones the new, whatever fails,
and the usual handover changes the model and its tables at once.

A row that is written to the log after that position reaches both models, and can be right for only
one. One that is written before it would be overwritten. So the log is followed from the command's
start, and the rollout fails if there is such a write. Its last look comes after a fence, behind
which the sequencer takes over: see `graphtide.log.sequencer.tables`.
See journal/rolling-out-tables.md.

Replicas whose removals find other edges than the old ones' begin from such a copy too.
"""

import asyncio
import secrets
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import partial
from itertools import accumulate, chain, pairwise
from pathlib import Path
from typing import NoReturn

import numpy as np
import xxhash
from msgspec.structs import replace

from graphtide.cluster import backup
from graphtide.cluster.capture import OVERTAKEN, Capture, Captured, capturing
from graphtide.cluster.chosen_rows import ChosenRows, may_be_chosen
from graphtide.cluster.graph_files import FilePiece, find_pieces, read_piece
from graphtide.cluster.inventory import discrepancy, take_inventory
from graphtide.cluster.loading.spill import Spill
from graphtide.cluster.shared_rows import SharedRows
from graphtide.cluster.table_files import require_own_rows, tables_by_type, trained_columns
from graphtide.cluster.unstored_categories import UnstoredCategories
from graphtide.dataflow.exchange.routing import Routed
from graphtide.graph.columns import last_places, places_in
from graphtide.graph.contents import Edges, Features, pieces_of
from graphtide.graph.image import has_all_for
from graphtide.graph.pieces import Summary
from graphtide.graph.records import featured_ids
from graphtide.graph.vertex_cut import Outdated
from graphtide.graph.widths import Widths
from graphtide.log.connection import Log
from graphtide.log.feed import LogFeed
from graphtide.log.messages import FenceTables
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import ask_until_answered, newest_position
from graphtide.metadata.description import Description
from graphtide.metadata.split_list import read_split_list
from graphtide.metadata.topology import Layout
from graphtide.model.program import Categories
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.compatibility import OLD_COLUMNS
from graphtide.protocol.conventions import (
    LOOKUPS,
    Conventions,
    X,
    lookups_of,
    may_hide_x,
    of_tables,
    parts_of,
    table_widths,
    topic,
)
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.files import draft_folder
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.updates import Batch, Op
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import Snapshots, open_storage

_PATIENCE_S = 300.0  # in which the log or a store gives nothing
_POLL_S = 0.02
_COPYING_FRACTION = 0.2
_NUMBERS_AT_ONCE = 1 << 18
_SAME = "Export and save with the categories that were last written, under the same numbers"
_LIST = (
    "One of the two models' files does not list these categories, as none from 0.8.0 or earlier "
    "does. Export that model again, and if it is the one that serves, roll it out first"
)


class TableRows:
    """The rows that a folder has for a model's tables. Raises `InvalidInput` if they are not its.

    `held` says which tables the graph has now. `categories` are the serving model's and the new's.
    """

    def __init__(
        self,
        folder: Path,
        model: Schema,
        held: Conventions,
        categories: tuple[Sequence[Categories], Sequence[Categories]] = ((), ()),
        *,
        is_checked: bool = True,
    ) -> None:
        self._folder, self._schema, self._widths = folder, model, Widths.of(model)
        names = dict(enumerate(model.type_names))
        self._unsure = {type for type, name in names.items() if may_hide_x(held, name)}
        if not (types := tables_by_type(model)) and not self._unsure:
            raise InvalidInput("--graph gives the rows of embedding tables, and the model has none")
        self._are_retrained = set(of_tables(model.conventions)) != set(of_tables(held))
        pieces = find_pieces(folder, model)
        require_own_rows(model, pieces, backup.conventions_of(folder))
        self._pieces = [each for each in pieces if each.table == "vertices" and each.type in types]
        if len({each.type for each in self._pieces}) < len(types):
            raise InvalidInput(f"{folder} lacks the vertices of a type that has a table")
        if is_checked:
            _require_all_vertices(folder, pieces)
        self._columns = {type: trained_columns(model, type, pieces) for type in names}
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
            ]
            for type in with_x
        }
        self._undeclared = {type for type in types if is_checked and self._may_hide_lookups(type)}
        places = {each.place for each in chain(*categories)}
        listed = {each.type for each in categories[1] if len(each.digests)}
        unlisted = types.keys() - with_x - listed
        places |= {each for type in unlisted for each in self._unlisted(type)}
        self._unstored = {
            type: [UnstoredCategories(each, *categories) for each in places if each[0] == type]
            for type in types
            if is_checked
        }
        self._shared = {
            type: [SharedRows(each) for each in self._undescribed(type, places)]
            for type in types
            if is_checked and not backup.is_backup(folder)  # whose rows may have been written alike
        }

    def batches(self) -> Iterator[Batch]:
        for piece in self._pieces:
            yield from read_piece(piece, self._schema)

    def digest(self) -> str:
        """Of the rows, wherever the folder is and whatever else it has. Each backup has its own."""
        is_backup = backup.is_backup(self._folder)
        found = xxhash.xxh3_64((self._folder / backup.MANIFEST).read_bytes() if is_backup else b"")
        for piece in self._pieces:
            columns = self._columns[piece.type]
            for batch in read_piece(piece, self._schema):
                found.update(batch.src.tobytes())
                found.update(batch.features.reshape(-1, len(columns))[:, columns].tobytes())
        return found.hexdigest()

    def replacing(
        self, contents: Iterable[Features | Edges], given: Routed, removed: Collection[int] = ()
    ) -> Iterator[Features | Edges]:
        """The same graph, in which vertices have these rows of tables, and their other features.

        Those that were `removed`, and have had no features since, get none.
        Raises `InvalidInput` if any vertex would be left with a row of another training.
        """
        widths, ids = self._widths, featured_ids(given.records)
        in_order = last_places(ids)
        new = Features(ids[in_order], widths.take(ids, given.features, in_order))
        starts, is_held = widths.starts(new.ids), np.zeros(len(new.ids), np.bool_)

        def with_new_rows(part: Features) -> Features:
            places, are_given = places_in(new.ids, part.ids)
            self._require_whole_x(part)
            others = part.select(~are_given, widths)
            if self._are_retrained and len(left := self._with_rows(*others)):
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
                    self._choose(type, part.ids[due], stored[own_starts[due]], rows)
                    stored[np.ix_(own_starts[due], table)] = rows[:, table] + np.float32(0)
            is_held[places[are_given]] = True
            return Features(part.ids, features)

        for part in contents:
            yield with_new_rows(part) if isinstance(part, Features) else part
        missing = new.ids[~is_held & ~np.isin(new.ids, np.fromiter(removed, np.int64))]
        size = 1 + _NUMBERS_AT_ONCE // widths.widest
        for first in range(0, len(missing), size):
            some = missing[first : first + size]
            yield with_new_rows(Features(some, widths.zeros(widths.rows_for(some))))
        for shared in chain.from_iterable(self._shared.values()):
            if pair := shared.disagreement():
                raise InvalidInput(
                    f"{' and '.join(map(self._name, pair))} share a row of a table in only one of "
                    f"the cluster and {self._folder}, so the two may differ on a category. "
                    f"{_SAME}. Or add --unchecked, to take the folder's categories"
                )

    def written_by(self, batch: Batch) -> str | None:
        """A vertex whose row of a table the batch sets to anything but zeros."""
        features = batch.features.reshape(-1, self._widths.unit)
        written = self._with_rows(batch.src[batch.op == Op.SET_FEATURES], features)
        return self._name(written[0]) if len(written) else None

    def _choose(self, type: int, ids: Int64s, stored: Float32s, given: Float32s) -> None:
        if type in self._undeclared:
            has_new_x = (stored != given)[:, ~self._columns[type]].any(axis=1) & stored.any(axis=1)
            if has_new_x.any():
                raise InvalidInput(
                    f"the x of {self._name(ids[has_new_x][0])} has changed, and the model's file, "
                    "from 0.6.0 or earlier, does not say whether x chooses a row of a table. "
                    "Export it again, or add --unchecked to take each row as the folder has it"
                )
        for unstored in self._unstored.get(type, ()):
            if len(others := ids[unstored.may_differ(stored, given)]):
                raise InvalidInput(
                    f"the row of {self._name(others[0])} is not known to be of the category that "
                    f"{self._folder} has for it. {_SAME if unstored.are_listed else _LIST}. Or add "
                    "--unchecked, to take the folder's categories"
                )
        for shared in self._shared.get(type, ()):
            shared.note(ids, stored, given)
        for rows in self._chosen.get(type, ()):
            if len(lacking := np.flatnonzero(rows.choose(stored, given))):
                category = ", ".join(f"{each:g}" for each in stored[lacking[0], rows.by])
                raise InvalidInput(
                    f"the category {category} in the x of {self._name(ids[lacking[0]])} chooses a "
                    f"row of a table, and {self._folder} has no one row for it. Export with an "
                    "example in which that vertex has it, or set that row to zeros"
                )

    def _unlisted(self, type: int) -> list[tuple[int, int, int]]:
        """Where an x that is not stored chooses rows, if the new model's file lists no categories.

        One from 0.7.0 or earlier does not even say that. Rows that its vertices share tell it,
        unless the folder is a backup, in which they may have been written so.
        """
        record, name = self._schema.conventions, self._schema.type_names[type]
        if type not in self._undeclared or backup.is_backup(self._folder):
            return [(type, each.start, each.stop) for each in lookups_of(record, name)]
        tables = self._tables(type)
        hides_x = not all(self._columns[type][each].all() for each in tables)
        return [] if hides_x else [(type, each.start, each.stop) for each in tables]

    def _undescribed(self, type: int, places: Iterable[tuple[int, int, int]]) -> list[slice]:
        """The tables that are at none of the places, and that x is not known to choose from."""
        lookups = lookups_of(self._schema.conventions, self._schema.type_names[type])
        is_left = self._columns[type].copy()
        for start, stop in [x[1:] for x in places if x[0] == type] + [x[:2] for x in lookups]:
            is_left[start:stop] = False
        return [each for each in self._tables(type) if is_left[each].all()]

    def _tables(self, type: int) -> list[slice]:
        """The columns of each part that the new model's file calls a table."""
        widths = table_widths(self._schema.conventions, self._schema.type_names[type])
        first = len(self._columns[type]) - sum(widths)
        return [slice(*each) for each in pairwise(accumulate(widths, initial=first))]

    def _may_hide_lookups(self, type: int) -> bool:
        record, name = self._schema.conventions, self._schema.type_names[type]
        columns = self._columns[type]
        starts = len(columns) - np.cumsum(table_widths(record, name)[::-1])
        return topic(LOOKUPS, name) not in dict(record) and any(
            may_be_chosen(features, columns, starts) for features in self._features_of(type)
        )

    def _features_of(self, type: int) -> Iterator[Float32s]:
        for piece in self._pieces:
            for batch in read_piece(piece, self._schema) if piece.type == type else ():
                yield batch.features.reshape(-1, len(self._columns[type]))

    def _with_rows(self, ids: Int64s, features: Float32s) -> Int64s:
        """Those whose columns of a table are not all zeros."""
        has_row, starts = np.zeros(len(ids), np.bool_), self._widths.starts(ids)
        for type, some in self._widths.group(ids):
            rows = self._widths.by_start(features, type)
            has_row[some] = rows[np.ix_(starts[some], self._columns[type])].any(axis=1)
        return ids[has_row]

    def _require_whole_x(self, part: Features) -> None:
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
        if not self._schema.is_typed:
            return f"vertex {id}"
        return f"{self._schema.vertex_types[id >> TYPE_SHIFT].name} {id & MAX_TYPED_ID}"


def _require_all_vertices(folder: Path, pieces: list[FilePiece]) -> None:
    """Of a backup or a saved graph. Or a new vertex in a file that is missing would get no row."""
    paths = dict.fromkeys(each.path for each in pieces if each.table == "vertices")
    found, lists = take_inventory(folder, paths, with_digests=backup.is_backup(folder)), []
    if (listed := backup.files_listed_in(folder)) and listed.files:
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
        summary: Summary,
        progress: Callable[[float], None],
    ) -> None:
        self.began = self.position = summary.position
        self.expected_bytes = captured.image.content.size_bytes
        contents = captured.contents(progress)
        self._pieces = pieces_of(
            rows.replacing(contents, given, removed) if rows else contents, summary
        )

    def __iter__(self) -> Iterator[memoryview]:
        return self._pieces


class NewTables:
    """Call `read`, `save` and `fence`, and at last `close`.

    Without `read`, the graph is copied as it is.
    """

    def __init__(self, log: Log, token: str, description: Description) -> None:
        self._log, self._token, self._description = log, token, description
        self.source = "no folder"  # as in `Topology`
        self._rows: TableRows | None = None
        self._removed: set[int] | None = set()  # vertices, until the graph has been captured
        self._position = 0  # up to which the log has been looked through
        self._first_write: str | None = None
        self._following: asyncio.Task[NoReturn] | None = None

    async def read(self, read_rows: Callable[[], TableRows]) -> None:
        """Check the folder, which can take minutes. The log is followed from before that."""
        self._position = await newest_position(self._log)
        hold = Hold(self._position, reader=f"rollout {secrets.token_hex(8)}")
        with holding_log(self._log, lambda: hold):
            self._rows = await asyncio.to_thread(read_rows)
            self.source = await asyncio.to_thread(self._rows.digest)
        self._following = asyncio.create_task(self._follow(self._rows, hold.reader))

    async def save(self, old: Layout, new: Layout, tell: Callable[[str, float], None]) -> None:
        """Make the snapshots of a layout that has joined, and so keeps the log.

        `tell` is given what it is doing, and how much of all is done.
        """
        description, scratch = self._description, Path(tempfile.gettempdir()) / "graphtide-tables"
        try:
            with (
                draft_folder(scratch) as folder,
                tempfile.TemporaryFile(dir=folder) as file,
                capturing(self._log, description, old, folder, _PATIENCE_S) as capture,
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
        if self._first_write:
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
            rewriting = (self._rows, captured, given, removed, summary, partial(note, partition))
            await snapshots.save_first(partition, partial(_Rewritten, *rewriting))
            if (await snapshots.newest_position(partition) or position) < position:
                raise ClusterError("another operator is rolling out the same model")

    async def _follow(self, rows: TableRows, reader: str) -> NoReturn:
        feed = LogFeed(self._log, self._description.schema, index=0, log_readers=1)
        feed.seek(self._position)
        with holding_log(self._log, lambda: Hold(self._position, reader=reader)):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(feed.run())
                while True:
                    await asyncio.sleep(_POLL_S)
                    offered = feed.offer().position
                    for _, batch in chain.from_iterable(feed.take(offered)):
                        self._first_write = self._first_write or rows.written_by(batch)
                        if self._removed is not None:
                            self._removed.update(batch.src[batch.op == Op.REMOVE_VERTEX].tolist())
                    self._position = offered
