"""A consumer of the feed in a trial, with pages so small that a sweep outlasts many windows."""

import random
from collections import Counter
from collections.abc import Sequence

import numpy as np

from graphtide.client.feed.sent_rows import FeedQuery, FeedSource, SentRows
from graphtide.dataflow.worker import Worker
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.pages import FeedPage, PageCursor, PageRequest
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.text_ids import NO_WORDS, NamedIds, from_rows, own_ids
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.runners.simulator.spelling import Spelling


class FeedConsumer:
    """It follows one type, and takes any change. `problem` says what it has found wrong."""

    def __init__(
        self,
        seed: int,
        model: Model,
        workers: int,
        partitioner: Partitioner,
        spelling: Spelling,
        ids: Int64s,
        references: Sequence[Reference],
    ) -> None:
        self._chance, self._schema, self._references = random.Random(seed), model.schema, references
        widths = self._schema.type_widths if self._schema.is_typed else (model.output_width,)
        self._type = self._chance.choice(np.flatnonzero(widths).tolist())
        self._source = FeedSource("model", None, widths[self._type], workers, partitioner)
        self._sent = SentRows(FeedQuery(self._type, 0.0, NamedIds(NO_WORDS), 0.0), self._schema)
        own = own_ids(from_rows(spelling.rows(ids), self._schema), self._schema).tolist()
        self._places = {own[at]: at for at in np.flatnonzero(self._are_followed(ids)).tolist()}
        self._cursors = [PageCursor()] * workers
        self._live: list[tuple[int, set[object]]] = [(-1, set())] * workers  # at their last pages
        self._rows: dict[object, Float32s] = {}
        self.through, self.problem, self.events = -1, "", Counter[str]()

    def visit(self, worker: Worker) -> None:
        """Between two of its windows."""
        worker.pager.is_listened_to = self._chance.random() < 0.9
        if self._chance.random() < 0.2:
            worker.pager.age()
        for _ in range(self._chance.choice((0, 0, 1, 3))):
            self.take_page(worker, self._chance.choice((1, 2000, 1 << 20)))

    def take_page(self, worker: Worker, most_bytes: int) -> None:
        request = PageRequest(self._cursors[worker.index], self._type, most_bytes)
        if worker.position < self._live[worker.index][0]:  # a real one has `at_least`
            return
        if not (made := worker.page(request, self._chance.choice((100, 1 << 20, 1 << 20)))):
            return
        page, graph = FeedPage.decode(made[0].encode()), worker.graph
        ids = graph.ids[graph.owned(graph.are_live)]
        ids = ids[self._are_followed(ids)]
        named = graph.names.named(ids) if self._schema.text_types else NamedIds(ids)
        self._live[worker.index] = page.position, set(own_ids(named, self._schema).tolist())
        self._cursors[worker.index] = page.cursor
        if not (change := self._sent.take(self._source, {worker.index: page})):
            return
        sent = dict(zip(change.ids.tolist(), change.embeddings, strict=True))
        self._judge(page.position, sent)
        if change.through < self.through or not self._rows.keys() >= set(change.removed.tolist()):
            self.problem = "the feed went back, or removed a vertex that it had not sent"
        self._rows.update(sent)
        for each in change.removed.tolist():
            self._rows.pop(each, None)
        self.through = change.through
        self.events.update({"feed rows": len(sent), "feed removals": len(change.removed)})
        if all(position == self.through for position, _ in self._live):
            self._judge(self.through, self._rows)
            self.events["feeds that caught up"] += 1
            if self._rows.keys() != set().union(*(live for _, live in self._live)):
                self.problem = f"the feed has other vertices than are live at {self.through}"

    def _judge(self, position: int, rows: dict[object, Float32s]) -> None:
        answers = self._references[position].embeddings.copy()
        for each in rows.keys() & self._places.keys():
            answers[self._places[each], : self._source.width] = rows[each]
        if self._references[position].wrong(answers).any():
            self.problem = f"the feed has a wrong row at position {position}"

    def _are_followed(self, ids: Int64s) -> Bools:
        return np.equal((ids >> TYPE_SHIFT) * self._schema.is_typed, self._type)
