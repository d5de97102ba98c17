"""Someone on the path records signed datagrams, and plays them again."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from graphtide.protocol import datagrams
from graphtide.protocol.datagrams import TICKET_LIFE_S, SignedDatagrams


class Network:
    """Nodes by name, with every datagram recorded."""

    def __init__(self):
        self.now_s = 1000.0
        self.nodes, self.heard, self.in_flight, self.recorded = {}, [], [], []

    def start(self, name):
        def send(data, address):
            self.in_flight.append((data, name, address))
            self.recorded.append((data, name, address))

        decoder = msgspec.msgpack.Decoder()
        node = SignedDatagrams("key", decoder, lambda each, _: self.heard.append((name, each)))
        node.transport = SimpleNamespace(sendto=send)
        self.nodes[name] = node

    def deliver(self):
        while self.in_flight:
            data, sender, address = self.in_flight.pop(0)
            self.nodes[address].datagram_received(data, sender)

    def say(self, message):
        self.nodes["a"].send(message, "b")
        self.deliver()


@pytest.fixture
def network(monkeypatch):
    network = Network()
    monkeypatch.setattr(datagrams, "time", SimpleNamespace(monotonic=lambda: network.now_s))
    for name in "abc":
        network.start(name)
    return network


@pytest.mark.parametrize("later_s", [0, TICKET_LIFE_S / 2, 3 * TICKET_LIFE_S])
@pytest.mark.parametrize("restarted", ["", "a", "b", "ab"])
def test_a_recording_is_heard_by_nobody(network, later_s, restarted):
    for number in range(3):
        network.say(number)
    recording = list(network.recorded)
    network.now_s += later_s
    for name in restarted:
        network.start(name)
    network.say(3)
    for _ in range(2):
        network.in_flight = [(data, sender, to) for data, sender, _ in recording for to in "abc"]
        network.deliver()
    network.say(4)
    assert network.heard == [("b", number) for number in range(5)]


def test_a_node_cannot_be_made_to_hear_itself(network):
    network.nodes["a"].send(0, "b")
    while network.in_flight:
        network.nodes["a"].datagram_received(network.in_flight.pop()[0], "b")
    assert not network.heard


def test_none_is_lost_to_reordering_or_to_the_end_of_a_ticket(network):
    network.say(0)
    for first in range(1, 300, 10):
        network.now_s += TICKET_LIFE_S / 10
        for number in range(first, first + 10):
            network.nodes["a"].send(number, "b")
        random.Random(first).shuffle(network.in_flight)
        network.deliver()
    assert sorted(network.heard) == [("b", number) for number in range(301)]
