"""Lists, read in plain Python by the layout that `graphtide.graph.adjacency.cells` documents."""

import numpy as np

from graphtide.graph.adjacency.cells import Adjacency


def blocks_of(lists: Adjacency, head: int) -> list[int]:
    if head >= 0:
        return [int(head)]
    start = (int(head) >> 34 & 2**29 - 1) * 8
    return lists.directories[start + 1 :][: lists.directories[start] & 2**32 - 1].tolist()


def is_wide(block: int) -> bool:
    return bool(block >> 14 & 1)


def cells_of(lists: Adjacency, block: int) -> np.ndarray:
    """[cells, words], in place."""
    length, stride = block & 2**14 - 1, 1 + is_wide(block) + lists.payload
    return lists.words[block >> 23 :][: length * stride].reshape(length, stride)


def entries_of(lists: Adjacency, block: int) -> np.ndarray:
    cells = cells_of(lists, block).astype(np.int64)
    if is_wide(block):
        return cells[:, 1] << 32 | cells[:, 0]
    return cells[:, 0] >> 3 << 32 | (cells[:, 0] & 7) << 22 | 1


def attributes_of(lists: Adjacency, block: int) -> np.ndarray:
    return cells_of(lists, block)[:, 1 + is_wide(block) :].view(np.float32)


def leaf_lengths(lists: Adjacency, head: int) -> np.ndarray:
    return np.array(blocks_of(lists, head)) & 2**14 - 1
