"""A kernel that is compiled in the middle of a window makes every row stale for seconds."""

import subprocess
import sys
from pathlib import Path

import pytest

from graphtide.dataflow.warmup import compile_for
from graphtide.model.files import load_model, save_program
from tests.programs import FAMILIES

PROGRAM = """
from dataclasses import replace
from datetime import timedelta
from numba.core import event
from graphtide import Keep
from graphtide.dataflow.warmup import compile_for, compile_kernels
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.programs import FAMILIES

compile_kernels()
compiled = 0
programs = {26: FAMILIES["gat with attributes"](), 27: FAMILIES["weighted graphconv"]()}
trials = [(seed, programs.get(seed)) for seed in range(31)]
trials[:0] = enumerate([FAMILIES["gcn"]()] * 5)  # the first to warm up float64 rows
for seed, program in trials:
    setup = replace(Setup.draw(seed), any_model=20 <= seed < 28, unsplits=seed % 2 == 1)
    keep = Keep(latest=3) if seed > 28 else None
    keep = Keep(timedelta(milliseconds=12)) if seed == 28 else keep
    trial = Trial(seed, replace(setup, program=program, keep=keep))
    compile_for(trial.replica._model)
    with event.install_recorder("numba:compiler_lock") as recorder:  # taken to load, too
        trial.run()
    compiled += len(recorder.buffer)
print(compiled)
"""
PATCHING = """
from numba.core import event
from graphtide.dataflow.warmup import compile_for, compile_kernels
from tests.dataflow.test_patches import SPLIT, SUMMED, arcs_saved, model_of, stream

compile_kernels()
compiled = 0
for programs in SPLIT, SUMMED:
    compile_for(model := model_of(next(iter(programs.values()))))
    with event.install_recorder("numba:compiler_lock") as recorder:
        arcs_saved(model, stream(model, 8))
    compiled += len(recorder.buffer)
print(compiled)
"""


@pytest.mark.parametrize("program", [PROGRAM, PATCHING], ids=["trials", "patching"])
def test_no_kernel_is_compiled_or_loaded_after_warming_up(program):
    command, root = [sys.executable, "-c", program], Path(__file__).parents[2]
    assert subprocess.check_output(command, text=True, cwd=root).strip() == "0"


def test_a_model_with_several_types_warms_up():
    model = load_model(save_program(FAMILIES["typed weighted"]()))
    assert model.encoder and len(model.schema.vertex_types) > 1
    compile_for(model)
