"""All that a model does to one vertex's features before any row travels.

It runs once, on the vertex's owner, when they are set. It is an `UpdateProgram` with nothing
aggregated.
"""

from collections.abc import Sequence
from weakref import WeakKeyDictionary

import numpy as np

from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import PerThread, Pool, Work, claims
from graphtide.model.update import GROUP, Group, UpdateProgram, empty_group, run_update
from graphtide.protocol.arrays import Float32s, Floats

_PARAMETERS_FOR_A_THREAD = 1 << 19  # rows of them, for all its vertices: about half a millisecond


class Encoder:
    """From the features of each type, of these widths, to the first layer's input rows."""

    def __init__(
        self, update: UpdateProgram, widths: Sequence[int], row_type: type[np.floating]
    ) -> None:
        self.update, self._widths, self._row_type = update, widths, row_type
        self._blanks: Floats | None = None
        self._groups: WeakKeyDictionary[Pool, PerThread] = WeakKeyDictionary()

    @property
    def blanks(self) -> Floats:
        """For each type, the row of a vertex whose features are zeros. It may compile a kernel."""
        if self._blanks is None:
            pool, zeros = Pool(), [np.zeros((1, width), np.float32) for width in self._widths]
            self._blanks = np.vstack([self.encode(*each, pool) for each in enumerate(zeros)])
        return self._blanks

    def encode(self, vertex_type: int, features: Float32s, pool: Pool) -> Floats:
        """The rows of vertices of one type."""
        assert features.shape[1] == self._widths[vertex_type]
        rows = np.empty((len(features), self.update.output_width), self._row_type)
        features = np.require(features, np.float32, ["C", "W", "A"])
        if pool not in self._groups:
            self._groups[pool] = PerThread(empty_group(self.update) for _ in range(pool.cores))
        arguments = (self.update, self._groups[pool], vertex_type, features, rows)
        per_thread = max(GROUP, _PARAMETERS_FOR_A_THREAD // len(self.update.parameters))
        pool.share(len(features), GROUP, _encode, *arguments, per_thread=min(per_thread, 1 << 12))
        return rows


@kernel
def _encode(
    work: Work,
    update: UpdateProgram,
    group: Group,
    vertex_type: int,
    features: Float32s,
    rows: Floats,
) -> None:
    group.types[:] = vertex_type
    for some in claims(work):
        for i in some:
            for column in range(features.shape[1]):
                group.staged[i - some.start, column] = features[i, column]
        run_update(update, group, len(some), rows[some.start :])
