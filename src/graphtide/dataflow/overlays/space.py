"""Working space that is sized for the dearest read, and that most reads hardly touch."""

import math
import mmap
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray


def sparse_zeros(shape: int | tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """They take memory only where used, and give it back. A worker's heap would do neither."""
    count = math.prod(shape) if isinstance(shape, tuple) else shape
    memory = mmap.mmap(-1, max(1, count * np.dtype(dtype).itemsize), mmap.MAP_PRIVATE)
    return np.frombuffer(memory, dtype, count).reshape(shape)
