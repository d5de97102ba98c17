"""A marketplace's ids as the text of UUIDs. The oracle keeps the integers."""

import numpy as np
import pyarrow as pa

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.id_columns import uuid_texts

_ODD = np.int64(0x2545F4914F6CDD1D)


def as_uuids(ids: Int64s) -> pa.Array:
    """A different one for each id."""
    text = uuid_texts(np.column_stack([ids * _ODD, ids]).view(np.uint8).ravel())
    offsets = np.arange(0, 36 * (len(ids) + 1), 36, dtype=np.int32)
    return pa.StringArray.from_buffers(len(ids), pa.py_buffer(offsets), pa.py_buffer(text))
