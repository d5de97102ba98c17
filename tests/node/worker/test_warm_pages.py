"""The memory that a spare touches beforehand."""

import asyncio
from types import SimpleNamespace

import pytest

from graphtide.node.worker import warm_pages
from graphtide.node.worker.warm_pages import WarmPages
from graphtide.system.memory import MemoryGauge, resident_bytes


@pytest.mark.parametrize(("workers", "size_bytes"), [(16, 0), (17, 96 << 20)])
def test_only_a_large_replicas_spare_touches_memory_and_it_gives_all_back(
    workers, size_bytes, monkeypatch
):
    async def read_topology(_):
        return SimpleNamespace(serving=[SimpleNamespace(workers=next(sizes))])

    sizes, pages = iter([workers]), WarmPages()
    monkeypatch.setattr(warm_pages, "read_topology", read_topology)
    monkeypatch.setattr(warm_pages, "WAIT_S", 0)
    gathering = pages.gather(None, MemoryGauge(resident_bytes() + (140 << 20)))
    if size_bytes:
        asyncio.run(gathering)
    else:
        with pytest.raises(RuntimeError, match="StopIteration"):  # it has looked a second time
            asyncio.run(gathering)
    assert pages.size_bytes == size_bytes
    before = resident_bytes()
    pages.release()
    assert before - resident_bytes() == pytest.approx(size_bytes, abs=8 << 20)
