"""The benchmark's graph and oracle for models with types or attributes."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from graphtide import InvalidInput, Op
from graphtide.model.checking import schema_of
from graphtide.protocol.schema import KeepRule
from graphtide.protocol.updates import check
from graphtide.tables.graph_files import find_pieces, read_piece
from graphtide_lab.checkers import sampling_oracle
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.checkers.sampling_oracle import SamplingOracle
from graphtide_lab.workloads.changes import edge_changes, vertex_changes
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace, fitted_to
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream
from tests.programs import FAMILIES, marketplace_sage
from tests.protocol.schemas import TYPED

MARKET = Marketplace(shares=1, seed=3, scale=0.002)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("build", "limits"),
    [
        (marketplace_sage, ()),
        (FAMILIES["weighted gcn"], ()),
        (FAMILIES["gat with attributes"], ()),
        (marketplace_sage, (2, 0, 5)),
        (FAMILIES["gat with attributes"], (3,)),
    ],
)
def test_a_few_rows_computed_in_pieces_are_those_of_the_whole_graph_as_it_was_written(
    build, limits, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sampling_oracle, "AT_ONCE", 2_000)
    program = replace(build(), keep=tuple(KeepRule(latest=each) for each in limits))
    schema = schema_of(program, 1e4)
    market = fitted_to(MARKET, schema)
    scenario = Scenario(Workload.PURGE, market, 1, 3_000, 0, 1, warm_up_seconds=0)
    plain, sampling = ProgramOracle(program), SamplingOracle(program, market, scenario.numbers)
    market.write_parquet(tmp_path)
    for piece in find_pieces(tmp_path, schema):
        for batch in read_piece(piece, schema):
            plain.apply(batch)
    loaded = np.arange(market.vertices, dtype=np.int32)
    sampling.apply(vertex_changes(Op.SET_FEATURES, loaded, market.features(0)), 0 * loaded)
    sampling.apply(edge_changes(Op.ADD_EDGE, edges := market.edges(0)), market.times(edges))
    for tick, changes in enumerate(map(open_stream(scenario, 0).batch, range(scenario.ticks))):
        plain.apply(check(changes.as_updates(market, tick), schema))
        sampling.apply(changes, np.full(len(changes.op), tick, np.int32))
    for numbers in ([7], [594, 594], [6, 0, 1, scenario.numbers - 1, 300]):
        found = sampling.reference(np.int32(numbers))
        expected = plain.reference(market.ids(np.int32(numbers)))
        np.testing.assert_allclose(found.embeddings, expected.embeddings, rtol=0, atol=1e-12)
        np.testing.assert_allclose(found.tolerances, expected.tolerances)


def test_a_model_of_other_types_is_refused() -> None:
    with pytest.raises(InvalidInput, match="must have the marketplace's"):
        fitted_to(MARKET, TYPED)
