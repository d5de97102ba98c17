"""The placer's record of its workers, which `status` reads without asking Ray."""

import msgspec

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.ray.placement import WorkerPool
from graphtide.system.files import write_private


def load_pool(folder: ClusterFolder) -> WorkerPool:
    try:
        return msgspec.json.decode(folder.pool_file.read_bytes(), type=WorkerPool)
    except FileNotFoundError:
        return WorkerPool()


def save_pool(folder: ClusterFolder, pool: WorkerPool) -> None:
    write_private(folder.pool_file, msgspec.json.encode(pool))
