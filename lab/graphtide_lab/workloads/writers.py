"""Which stream each writer of a scenario sends."""

from collections.abc import Callable

from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.purges import SearchingPurge, SweepingPurge
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.streams import CelebrityStream, FlashSaleStream, GiantStream, Stream


def open_stream(scenario: Scenario, writer: int) -> Stream | GiantStream:
    """The stream of one writer, at its start. Giants' writers come after `scenario.writers`."""
    if writer >= scenario.writers:
        return GiantStream(scenario, writer)
    streams: dict[Workload, Callable[[Scenario, int], Stream]] = {
        Workload.CELEBRITY: CelebrityStream,
        Workload.FLASH_SALE: FlashSaleStream,
        Workload.PURGE: SweepingPurge if scenario.is_large else SearchingPurge,
    }
    return streams.get(scenario.workload, Stream)(scenario, writer)
