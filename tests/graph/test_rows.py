"""The memory of the rows' undo log."""

import numpy as np

from graphtide.graph.rows import Rows
from graphtide.kernels.threads import Pool


def test_a_claimed_undo_log_counts_as_resident_only_until_the_rows_move():
    rows = Rows(np.zeros(16, np.float32), Pool(1))
    rows.extend_to(100)
    rows.claim_memory(0.5)
    assert rows.claimed_bytes == 50 * (64 + 8)
    rows.extend_to(len(rows.versions.rows) + 1)
    assert rows.claimed_bytes == 0
