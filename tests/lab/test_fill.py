"""A short run of the sweep that fills a cluster until it refuses."""

import pytest

from graphtide_lab.runners.fill import Case, run


@pytest.mark.parametrize(
    "case",
    [Case("one giant", (16, 256, 16), 1, 1), Case("pairs", (128, 128, 128), 2, 1)],
    ids=lambda case: case.shape,
)
def test_what_was_admitted_stays_within_the_limit(tmp_path, case):
    found = run(tmp_path, case, seed=0, limit_bytes=640 << 20)
    assert found["accepted"] > 20_000
    assert max(found["peaks"].values()) <= 1, found
