"""Keeping a worker within its memory: caches shrink, and at worst the readers' view is given up.

Readers keep their view until a window is published, so every row that it changes is held twice.
`graphtide.dataflow.reserve` works out how much may be needed, and the node sets a `Budget` by that.
"""

import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from graphtide.dataflow.exchange.intake import ANY_AMOUNT, Intake
from graphtide.dataflow.operators.layer import Layer, share_memory
from graphtide.dataflow.serving.view_publisher import ViewPublisher
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows

_BYTES_FOR_A_CHANGE = 24  # besides a row's old value: its number, in three lists


class Budget(NamedTuple):
    """What a worker has memory for in one window.

    Vertices that come and go within a window all have numbers at once. So a replay, in which no
    writer was held back, could take many more than the graph ever had.
    """

    size_bytes: int = ANY_AMOUNT  # as in `Intake`
    numbers: int = ANY_AMOUNT  # of vertices, with those that it has
    least_additions: int = 0
    old_bytes: int = ANY_AMOUNT  # for readers' old rows and, on a lone worker, lists
    cache_fraction: float = 1.0  # of their full size, that the layers' caches may take
    vertex_bytes: int = 0  # that each new one takes of `old_bytes`

    def intake(self, graph: Partition) -> Intake:
        """What the next window may bring: `size_bytes`, and additions for half of the free numbers.

        Only half, because peers hear this limit one window ahead, and the window in between may
        use up the other half.
        """
        additions = max(self.least_additions, (self.numbers - len(graph.ids)) // 2)
        return Intake(self.size_bytes, additions)


class WindowMemory:
    """Holds each window to a `Budget`."""

    def __init__(self, graph: Partition, layers: list[Layer], publisher: ViewPublisher) -> None:
        self._graph, self._layers, self._publisher = graph, layers, publisher
        self.before_withdrawing: Callable[[], object] = bool  # the readers' view. It may block
        self.withdrawing = threading.Lock()  # held by a helper thread that may give up the view
        self._most_bytes = ANY_AMOUNT  # that lists and old rows may come to in this window
        self._vertex_bytes = 0  # as in that window's budget
        for layer in layers:  # by a proxy, or only the collector could free the layers
            asking = partial(WindowMemory._keeps_old_mirrors, weakref.proxy(self), layer.rows)
            layer.multicast.may_keep_old = asking

    def fit_caches(self, budget: Budget, *, may_shrink: bool) -> None:
        """One that is too large shrinks by a step, so that no window waits long."""
        fraction = share_memory(self._layers, budget.cache_fraction)
        for layer in self._layers:
            layer.cache.allow(fraction)
            if layer.cache.is_too_large and self._publisher.view and may_shrink:
                layer.shrink_cache()
                if layer is self._layers[-1]:
                    self._publisher.show_new_cache()
                layer.cache.give_back()

    def begin_window(self, budget: Budget) -> None:
        """It may take `old_bytes` more than the graph has now."""
        self._vertex_bytes = budget.vertex_bytes
        self._most_bytes = self._graph_bytes + budget.old_bytes

    def must_withdraw(self, rows: VertexRows | None, changing: int) -> bool:
        """Whether a lone worker has to give up its view before so many of these rows change."""
        is_at_stake = self._publisher.view is not None and self._graph.workers == 1
        return is_at_stake and not self._has_room(rows, changing)

    def _keeps_old_mirrors(self, rows: VertexRows, changing: int) -> bool:
        """Among peers, on any thread, it gives up the view itself. They notice only a wait."""
        with self.withdrawing:
            if self._publisher.view and not self._has_room(rows, changing):
                self.before_withdrawing()
                self._publisher.withdraw()
            return self._publisher.view is not None

    @property
    def _graph_bytes(self) -> int:
        """As far as they count against the budget. Among peers all old lists are reserved for."""
        of_vertices = len(self._graph.ids) * self._vertex_bytes
        return (self._graph.list_bytes + of_vertices) * (self._graph.workers == 1)

    def _has_room(self, rows: VertexRows | None, changing: int) -> bool:
        needed_bytes = self._graph_bytes
        for each in (layer.rows for layer in self._layers):
            count = len(each.changed) + changing * (each is rows)
            needed_bytes += count * (each.array.strides[0] + _BYTES_FOR_A_CHANGE)
        return needed_bytes <= self._most_bytes
