"""Bringing a snapshot up to date with a long stretch of the log."""

import dataclasses
import tempfile
from collections import Counter
from functools import partial

import numpy as np
import pytest

from graphtide.cluster import capture
from graphtide.cluster.loading.spill import Spill
from graphtide.graph.naming import Naming
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.contents import SnapshotEdges
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.vertex_cut import SplitList
from graphtide.protocol.batches import Batches
from graphtide.protocol.schema import KeepRule, Schema
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.schemas import fit_to_schema, typed_ids
from graphtide_lab.runners.simulator.trial import churn
from tests.graph.test_attributes import TYPED
from tests.keys import PARTITIONER

TIMED = Schema(3, keep=(KeepRule(9),))


def as_counts(contents, widths):
    """Each edge by the arc at its source, and all features other than zeros."""
    counts = Counter()
    for part in contents:
        if isinstance(part, SnapshotEdges):
            for at, (one, other, tag, copies) in enumerate(zip(*part[:4], strict=True)):
                ends = (one, other) if tag & 1 else (other, one)
                counts[*ends, tag >> 1, part.attributes[at : at + 1].tobytes()] += copies
        else:
            rows = {each: part.select(part.ids == each, widths).features for each in part.ids}
            counts.update((each, row.tobytes()) for each, row in rows.items() if row.any())
    return counts


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("schema", [Schema(3), TYPED, TIMED], ids=["plain", "typed", "timed"])
def test_rounds_hold_little_of_the_log_and_give_the_same_graph(
    tmp_path, monkeypatch, schema, workers
):
    def outcome(round_bytes):
        held.clear()
        monkeypatch.setattr(capture, "_LEAST_ROUND_BYTES", round_bytes)
        counts = as_counts(captured.contents((done := []).append), widths)
        assert done == sorted(done) and all(0 <= each <= 1 for each in done)
        return counts, max(held)

    def read_and_count(*arguments):
        held.append(len((routed := Spill.read_in_order(spill, *arguments)).records))
        return routed

    random, held = np.random.default_rng(5), []
    ids = random.integers(2**63, size=40)
    drawn = [updates for updates in churn(random, ids, schema.width, 60) if len(updates.op)]
    untimed = Schema(3) if schema.has_times else schema
    empty = partial(Partition, schema, workers, 0, PARTITIONER)
    widths, split = empty().widths, typed_ids(ids, schema)[: 6 * (workers > 1)]
    listed = SplitList().with_vertices(split).with_leaving(split[:3])
    monkeypatch.setattr(capture, "_ROUND_SHARE", 0)
    with tempfile.TemporaryFile() as file:
        spill = Spill(file, workers, widths, PARTITIONER)
        for position, updates in enumerate(fit_to_schema(random, drawn, untimed), 1):
            batch, clocks = check(updates, untimed), np.full(int(schema.has_times), position)
            if schema.has_times:
                batch = batch._replace(time=position - random.integers(3, size=len(batch.op)))
            run = dataclasses.replace(Batches.of([(position, batch)]), clocks=clocks)
            spill.write_from_log([run])
        spill.read_in_order, image = read_and_count, take_image(empty(), 0).under(listed)
        captured = capture.Captured(image, spill, 0, empty, position, tmp_path, Naming(schema))
        (at_once, all_records), (in_rounds, most_records) = outcome(1 << 30), outcome(2000)
    assert in_rounds == at_once != Counter()
    assert most_records < all_records / 3 and sum(held) == all_records
    assert not list(tmp_path.iterdir())
