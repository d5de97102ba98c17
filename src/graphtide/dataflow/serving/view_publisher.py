"""The published view of one worker, and everybody who reads it: clients, audits, dumps and pages.

A view is replaced, or withdrawn, only while no read runs and nobody visits. What the old one was
made of may be reused only after that.
"""

from graphtide.dataflow.exchange.intake import ANY_AMOUNT
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.operators.scan import LayerInputs
from graphtide.dataflow.overlays.publication import Publication
from graphtide.dataflow.serving.dump import Dump, Sink
from graphtide.dataflow.serving.pages import Pager
from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.serving.view import View
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.kernels.threads import Pool
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s

_RELEASED_AT_ONCE = 1 << 16  # vertices, since reads wait meanwhile


class ViewPublisher:
    """Any thread may use `reader`, and visit `publication`. The rest is for the dataflow's."""

    def __init__(
        self,
        model: Model,
        graph: Partition,
        layers: list[Layer],
        blank_embeddings: Float32s,
        hub_order: int,
        memo_bytes: int,
    ) -> None:
        self._graph, self._layers, self._blank_embeddings = graph, layers, blank_embeddings
        self.reader = Reader(model, hub_order, Pool(), memo_bytes)
        self.reader.names = graph.names
        # Audits and dumps take no lock that a client's read waits for.
        self._audit_reader = Reader(model, hub_order, graph.pool, 0)
        self._dump_reader = Reader(model, hub_order, graph.pool, 0)
        self.pager = Pager(graph, self._dump_reader)
        self.publication = Publication(graph, layers)
        self.view: View | None = None
        self.computed: int | None = None  # the position of that view, be it read or not
        self.dump: Dump | None = None

    def publish(self, position: int, clock: int, changes: Changes, *, is_exact: bool) -> None:
        """Move the readers on. They are shown only a graph that is exactly the log's."""
        graph, last, shown_at = self._graph, self._layers[-1], position if is_exact else None
        if self.dump and self.view:
            self.dump.outlast(self.view, changes.touched)
            self.dump = None if self.dump.has_ended else self.dump
        with self.publication.switching(), self.reader.exclusive():
            versions = [layer.rows.publish() for layer in self._layers]
            table, lists, slots, *_ = shown = graph.publish()
            hubs = last.hub_outputs.publish(*graph.reassigned_slots)
            inputs = LayerInputs(last.inputs.weights, lists, versions[-1])
            cached = last.cache.publish()
            view = View(0, table, inputs, slots, hubs, cached, self._blank_embeddings)
            self.reader.publish(shown_at, view, clock)
            self.publication.publish(shown_at, clock, shown, versions)
        self.publication.copy_totals()
        self._audit_reader.publish(shown_at, view._replace(cached=cached.unnoticed()))
        self.view, self.computed = view, position

    def settle(self, changes: Changes) -> None:
        """After `publish`: let what the last view was made of be reused."""
        self._graph.settle(changes)
        for layer in self._layers:
            layer.rows.settle()
            layer.cache.settle()

    def withdraw(self) -> None:
        """Show nothing until the next `publish`."""
        self.view = self.computed = None
        with self.publication.switching():
            self.publication.withdraw()
            self.reader.withdraw()
        self.end_dump()

    def show_new_cache(self) -> None:
        """After the last layer's has shrunk."""
        view, reader = self.view, self.reader
        assert view is not None
        with reader.exclusive():
            self.view = view._replace(cached=(cached := self._layers[-1].cache.publish()))
            reader.publish(reader.position, self.view, reader.clock)
        self._audit_reader.publish(reader.position, view._replace(cached=cached.unnoticed()))

    def release(self, idle: Int64s) -> None:
        """Forget these vertices, in the graph, the layers and the view."""
        for first in range(0, len(idle), _RELEASED_AT_ONCE):
            some = idle[first : first + _RELEASED_AT_ONCE]
            with self.publication.switching():
                if self.view is None:
                    self._graph.release(some)
                else:
                    self._release_beside_reads(some, self.view)
                self.publication.replace_table(self._graph.lookup.table)
            for layer in self._layers:
                layer.release(some)

    def read_for_audit(self, ids: Int64s) -> Float32s:
        """What clients would be told of these owned ids."""
        return self._audit_reader.read(ids)[1]

    def begin_dump(self, position: int, sink: Sink, memory_bytes: int, vertex_type: int) -> Dump:
        """Of the view, which is at `position`. It ends any other."""
        assert self.view is not None
        self.end_dump()
        source = self._graph, self._layers[-1].rows, self._dump_reader, position, self.view
        self.dump = Dump(*source, sink, memory_bytes, vertex_type)
        return self.dump

    def advance_dump(self, most_cells: int = ANY_AMOUNT) -> int:
        """As `Dump.advance`. Call it between windows, and not while the worker is recovering."""
        assert self.dump is not None
        assert self.view is not None
        cells = self.dump.advance(self.view, most_cells)
        self.dump = None if self.dump.has_ended else self.dump
        return cells

    def end_dump(self) -> None:
        """Give up the one that is under way, if any."""
        if self.dump:
            self.dump.end()
            self.dump = None

    def _release_beside_reads(self, idle: Int64s, view: View) -> None:
        with self.reader.exclusive():
            self._graph.release(idle)
            # The index may have moved since, and only its present table has lost these ids.
            self.view = view._replace(table=self._graph.lookup.table)
            # A new edition: the memo goes by numbers, and these may go to another type.
            self.reader.publish(self.reader.position, self.view, self.reader.clock)
