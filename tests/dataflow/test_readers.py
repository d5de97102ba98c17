"""Every model on every layout, at tiny sizes, with readers between the kernels of each window.

`python -m tests.dataflow.test_readers FIRST_SEED COUNT` runs as many more trials, on all cores.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import msgspec
import pytest

from graphtide.dataflow.operators.cache import Cache
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.overlays.publication import Publication
from graphtide.protocol.schema import KeepRule
from graphtide.system.cores import allowed_cores
from graphtide_lab.runners.simulator.readers import run_with_readers, setup_for_readers
from graphtide_lab.runners.simulator.times import WITHIN_MS
from graphtide_lab.runners.simulator.trial import Violation
from tests.dataflow.test_latest import MIXED
from tests.programs import FAMILIES

MODELS = list(product(FAMILIES, ("all", "within", "latest")))


def program_for(family, keeps, seed=0):
    program = FAMILIES[family]()
    types = len(program.edge_types)
    rules = {
        "all": (),
        "within": (KeepRule(WITHIN_MS, 0),) * max(1, types),
        "latest": MIXED if types else (MIXED[seed % 2 * 2],),
    }
    return msgspec.structs.replace(program, keep=rules[keeps])


@pytest.mark.slow
@pytest.mark.parametrize("is_whole", [True, False], ids=["whole", "shards"])
@pytest.mark.parametrize(("family", "keeps"), MODELS)
def test_every_reader_is_exact_between_any_two_kernels(family, keeps, is_whole):
    seed = MODELS.index((family, keeps)) + len(MODELS) * is_whole
    setup = setup_for_readers(
        seed, program_for(family, keeps, seed), 1 if is_whole else 2 + seed % 2
    )
    events = run_with_readers(seed, setup)
    assert events["reads between kernels"] > 5 * events["windows"] > 0
    assert events["inspections"] > 0


def tell_readers_of_a_reused_slot_if_its_column_has_moved(admit, cache, inputs):
    before = cache.outputs and cache.outputs.unpublished.versions
    slots = admit(cache, inputs)
    if cache.outputs and before.base is not cache.outputs.unpublished.versions.base:
        reused = slots[slots < len(before)]
        before[reused, 1] = cache.members.vertices[reused]
    return slots


def stream_the_queries_of_cached_vertices(_, layer, may_stream):
    return layer._upstream.take_deferred(may_stream) if layer._upstream else layer._flooded[:0]


def stay_quiet_during_a_window(end_quiet, publication):
    pass


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "method", "bug", "family", "workers"),
    [
        (Cache, "admit", tell_readers_of_a_reused_slot_if_its_column_has_moved, "sage", 1),
        (Cache, "admit", tell_readers_of_a_reused_slot_if_its_column_has_moved, "sage", 2),
        (Layer, "_rows_to_stream", stream_the_queries_of_cached_vertices, "gat", 2),
        (Publication, "end_quiet", stay_quiet_during_a_window, "sage", 1),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, owner, method, bug, family, workers):
    right = getattr(owner, method)
    monkeypatch.setattr(owner, method, lambda *given, **named: bug(right, *given, **named))
    with pytest.raises(Violation):
        for seed in range(40):
            run_with_readers(seed, setup_for_readers(seed, FAMILIES[family](), workers))


def run_any(seed):
    model = MODELS[seed % len(MODELS)]
    try:
        return run_with_readers(seed, setup_for_readers(seed, program_for(*model, seed)))
    except Exception as error:  # noqa: BLE001 - the run goes on, and fails at its end
        print(f"seed {seed}, {model}: {error!r}", flush=True)
        return Counter(failures=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(allowed_cores()) as pool:
        total = sum(pool.map(run_any, range(first, first + count)), Counter())
    print(dict(total))
    sys.exit(total["failures"] > 0)
