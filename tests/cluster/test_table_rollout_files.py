"""A rollout reads its folder several times, and takes only the files that it has checked."""

import numpy as np
import pytest

from graphtide import InvalidInput
from graphtide.cluster.table_rollout import TableRows
from graphtide.model.files import load_model
from tests.cluster.test_table_rollout import OWN_ROWS, train

READS = {
    "digest": TableRows.digest,
    "rows": lambda rows: next(rows.batches()),
    "categories": lambda rows: next(rows._features_of(0)),
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_a_rollout_takes_no_row_of_a_file_that_was_replaced(tmp_path, read):
    new, later = train(tmp_path, 2), train(tmp_path, 3)
    rows = TableRows(new.graph, load_model(new.model.read_bytes()).schema, (), ((), OWN_ROWS))
    (later.graph / "edges/1.parquet").replace(new.graph / "edges/1.parquet")  # which it never reads
    assert np.array_equal(next(rows.batches()).features[:, -6:], new.rows)
    (later.graph / "vertices/0.parquet").replace(new.graph / "vertices/0.parquet")
    with pytest.raises(InvalidInput, match=r"changed while .*vertices/0.parquet"):
        read(rows)
