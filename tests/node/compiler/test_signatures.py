import msgspec
import numba
import numpy as np
from numba import types

from graphtide import Keep
from graphtide.kernels.lanes import LanesType
from graphtide.kernels.threads import Work
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.node.compiler.signatures import WORKER, Signatures, traits_of
from tests.programs import FAMILIES


def test_types_come_back_from_their_text():
    record = np.dtype([("flag", np.uint8), ("ends", np.int64, 2)], align=True)
    arrays = np.zeros(1, record), np.zeros((4, 4))[::2], np.frombuffer(b"1234", np.float32)
    values = *arrays, None, True, (1, 2), Work(np.zeros(1, np.int64), 0, 1, (None, arrays))
    kinds = [*map(numba.typeof, values), types.range_state64_type, LanesType(types.float32)]
    kinds += [*map(types.CPointer, kinds)]
    words = list(map((listed := Signatures()).word_for, kinds))
    read = msgspec.json.decode(msgspec.json.encode(listed), type=Signatures)
    assert list(map(read.type_of, words)) == kinds


def test_a_model_is_given_only_the_kernels_that_it_needs():
    def needed(model_file, *traits):
        wanted = Signatures.read().needed_by([traits_of(load_model(model_file), *traits)])
        return [each.function.removeprefix("graphtide.") for each in wanted]

    plain, gat = needed(stand_in()), needed(save_program(FAMILIES["gat"]()), WORKER)
    timed = needed(stand_in(keep=Keep(latest=3)))
    for prefix, expected in {
        "node.": [False, True, False],
        "graph.loading:_find_arcs": [False, True, False],
        "graph.loading:_count_ends": [False, True, False],
        "graph.retention.recency": [False, False, True],
    }.items():
        assert [
            any(name.startswith(prefix) for name in each) for each in (plain, gat, timed)
        ] == expected
