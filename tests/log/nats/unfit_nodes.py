"""What `test_leadership` runs in a sandbox: one fault after another, under one cluster."""

import random
import subprocess
import sys
from pathlib import Path

import graphtide
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.status import ClusterStatus
from graphtide.log.nats.client.streams import STREAMS
from graphtide_lab.faults.network import Way
from graphtide_lab.faults.of_links import DELAY_S, LOSS
from tests.sandboxed_rig import Rig

EVERYTHING = {"sequencer", *(stream.name for stream in STREAMS)}
LIMIT_S = 30


def leading(status: ClusterStatus, nodes: set[str]) -> set[str]:
    return {what for node in status.nodes if node.name in nodes for what in node.leads}


def leader_of(rig: Rig, what: str) -> str:
    while not (found := [node.name for node in rig.status().nodes if what in node.leads]):
        pass
    return found[0]


def expect(rig: Rig, unfit: set[str], amiss: str | None) -> None:
    """The others lead everything, `status` names the fault, and a write is read back."""
    fit = set(rig.config.shape.log_names()) - unfit
    assert rig.wait_until(
        lambda status: status.amiss == amiss and leading(status, fit) == EVERYTHING, LIMIT_S
    ), rig.status()
    with graphtide.connect(rig.access.urls, token=rig.access.token) as client:
        client.read([1], at_least=client.add_edges([1], [2], timeout=LIMIT_S), timeout=LIMIT_S)


def slow_down_a_disk(rig: Rig, node: str) -> None:
    delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=300ms"]
    writers = [each for each in rig.processes(node) if "graphtide.node.logserver" in each.cmdline()]
    pids = [f"-p{each.pid}" for each in [*writers, *writers[0].children()]]
    with subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *delay, *pids]) as tracer:
        try:
            expect(rig, {node}, f"the disk of {node} to be as fast as the others")
        finally:
            tracer.terminate()


def cut_a_link(rig: Rig, protocol: str = "") -> None:
    """Between the leaders of the order stream and the sequencer, if they are two."""
    leaders = [leader_of(rig, "order"), leader_of(rig, "sequencer"), *rig.config.shape.log_names()]
    one, other = sorted(list(dict.fromkeys(leaders))[:2])
    rig.network.cut([one], [other], protocol)
    rig.network.cut([other], [one], protocol)
    expect(rig, {one, other}, f"the link between {one} and {other}")
    rig.network.heal()


def delay_what_a_node_sends(rig: Rig, node: str) -> None:
    with rig.network.degraded(node, DELAY_S, lambda: False, Way.SENT):
        expect(rig, {node}, f"the network of {node} to be as fast as the others")


def lose_what_a_node_receives(rig: Rig, node: str) -> None:
    rng = random.Random(0)
    with rig.network.degraded(node, 0.0, lambda: rng.random() < LOSS, Way.RECEIVED):
        expect(rig, {node}, f"the network of {node} to stop losing packets")


if __name__ == "__main__":
    rig = Rig(Path(sys.argv[1]) / "cluster", ClusterOptions(workers=1), sandboxed=True)
    with rig.running():
        cut_a_link(rig)
        expect(rig, set(), amiss=None)
        cut_a_link(rig, "tcp")
        expect(rig, set(), amiss=None)
        slow_down_a_disk(rig, leader_of(rig, "sequencer"))  # by now it leads everything
        expect(rig, set(), amiss=None)
        delay_what_a_node_sends(rig, leader_of(rig, "order"))
        expect(rig, set(), amiss=None)
        lose_what_a_node_receives(rig, leader_of(rig, "sequencer"))
