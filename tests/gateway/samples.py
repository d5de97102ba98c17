"""Samples of clusters that are too large to start."""

import random

from graphtide.client.read.lookup import LookupCounters
from graphtide.gateway.monitor import Sample
from graphtide.log.messages import SequencerUsage
from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.sequencer_client import SequencerStatus
from graphtide.log.stream_replicas import StreamHealth
from graphtide.metadata.membership import Assignment
from graphtide.metadata.topology import Design, Topology
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.node.relay.status import RelayStatus


def healthy_sample(workers: int, replicas: int, taken_s: float) -> Sample:
    """Every worker has taken 1,500 updates and served 40,000 ids in each second since 0."""
    design = Design(replicas, workers, "0123456789ab", 16)
    topology = Topology().with_load_begun().with_first_replicas(design, 0)
    is_current = dict.fromkeys(["log-0", "log-1", "log-2"], True)
    streams = {
        s.name: StreamHealth(s.name, "log-0", 3, 1, 9, 1 << 28, is_current, 7) for s in STREAMS
    }
    statuses = [_worker(Assignment(*assignment), taken_s) for assignment in topology.assignments()]
    relay = RelayStatus(name="app/0", host="app", pause_ms=12, counters=LookupCounters())
    sequencer = SequencerStatus("log-1", 2**60, 0, True, SequencerUsage(names=12))
    return Sample(taken_s, topology, sequencer, streams, statuses, [relay])


def _worker(assignment: Assignment, taken_s: float) -> WorkerStatus:
    name = f"worker-{assignment.replica}-{assignment.partition}"
    own = random.Random(name)
    status = WorkerStatus(
        node=name, pid=1, incarnation=name, assignment=assignment, serving=True, stale=False
    )
    status.lag_s, status.cpu_s = 0.5, own.betavariate(6, 6) * taken_s
    status.counters.updates, status.reads.ids = int(1500 * taken_s), int(40_000 * taken_s)
    status.counters.vertices, status.counters.hubs, status.resident_bytes = 300_000, 1, 3 << 30
    status.largest_hubs = {2**63 - 1 - assignment.partition: 1000 + assignment.partition}
    return status
