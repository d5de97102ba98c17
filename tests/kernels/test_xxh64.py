import numpy as np
import xxhash

from graphtide.kernels.compiling import kernel
from graphtide.kernels.xxh64 import xxh64


@kernel
def digest(words, start, stop, seed):
    return xxh64(words, start, stop, seed)


def test_it_agrees_with_the_library_at_every_length_and_alignment():
    random = np.random.default_rng(0)
    words = random.integers(0, 2**32, 80, np.uint32)
    for start in range(3):
        for stop in range(start, len(words)):
            seed = random.integers(0, 2**64, dtype=np.uint64)
            expected = xxhash.xxh64_intdigest(words[start:stop].tobytes(), int(seed))
            assert digest(words, start, stop, seed) == expected
