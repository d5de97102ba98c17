"""Log nodes find each other by name, and a name may move, as a pod's does when it restarts."""

import asyncio
import socket

from msgspec.structs import replace

from graphtide.log.config import ServerConfig
from graphtide.log.nats.server import presence
from graphtide.log.nats.server.disk import LogDisk
from graphtide.log.nats.server.gate import Gatekeeper
from graphtide.log.nats.server.presence import OtherLogNodes
from graphtide.log.nats.server.quorum import HeartbeatMark, Presence, StoredGroup
from graphtide.protocol.datagrams import SignedDatagrams
from tests.client.fakes import on_loop
from tests.log.rig import free_ports


@on_loop
async def test_a_silent_peer_is_looked_up_again(monkeypatch) -> None:
    [port], hosts = free_ports(1), {}

    async def resolve(_, host: str, port: int) -> tuple[str, int]:
        if host not in hosts:
            raise socket.gaierror("there is no such name yet")
        return hosts[host], port

    monkeypatch.setattr(SignedDatagrams, "resolve", resolve)
    monkeypatch.setattr(presence, "RESOLVING_INTERVAL_S", 0.01)
    config = ServerConfig(
        node="log-0", token="t", folder="", port=0, route_port=port, peers=(("log-1", port),)
    )
    neighbours = await OtherLogNodes.listen(config)
    resolving = asyncio.create_task(neighbours.keep_resolving())
    await asyncio.sleep(0)
    for address in "127.0.80.1", "127.0.80.2":
        with socket.socket(type=socket.SOCK_DGRAM) as peer:
            peer.bind((address, port))
            peer.setblocking(False)
            hosts["log-1"] = address
            heard = asyncio.ensure_future(asyncio.get_running_loop().sock_recv(peer, 1000))
            async with asyncio.timeout(30):
                while not heard.done():
                    neighbours.tell(Presence("log-0", 0, False, False, {}, {}, frozenset()))
                    await asyncio.sleep(0.01)
    resolving.cancel()


@on_loop
async def test_a_node_that_has_been_replaced_is_not_taken_for_its_successor() -> None:
    own, successor, replaced = free_ports(3)
    nodes, heartbeats = {}, {own: 1 << 40, successor: 2 << 40, replaced: 3 << 40}
    for port, peer in (own, successor), (successor, own), (replaced, own):
        name, peers = "log-0" if port == own else "log-1", (("127.0.0.1", peer),)
        config = ServerConfig(node=name, token="t", folder="", port=0, route_port=port, peers=peers)
        nodes[port] = name, await OtherLogNodes.listen(config)
    resolving = [asyncio.create_task(each.keep_resolving()) for _, each in nodes.values()]
    heard = []
    async with asyncio.timeout(30):
        while len(heard) < 20:
            for port, (name, each) in nodes.items():
                said = Presence(name, 0, False, False, {}, {}, frozenset())
                each.tell(replace(said, heartbeat=heartbeats[port]))
            await asyncio.sleep(0.01)
            heard += nodes[own][1].heartbeats()
    assert set(heard) == {heartbeats[successor]}
    for task in resolving:
        task.cancel()


class Member:
    """A log node's process, whose peers are at those ports. It speaks only when asked to."""

    @classmethod
    async def start(cls, name: str, port: int, *peer_ports: int) -> "Member":
        own, peers = cls(), tuple(("127.0.0.1", each) for each in peer_ports)
        config = ServerConfig(node=name, token="t", folder="", port=0, route_port=port, peers=peers)
        own.neighbours = await OtherLogNodes.listen(config)
        own.resolving = asyncio.create_task(own.neighbours.keep_resolving())
        own.presence = Presence(name, 0, False, False, {}, {}, frozenset(), heartbeat=port << 40)
        return own


async def talk_until(condition, *members: Member) -> None:
    async with asyncio.timeout(30):
        while not condition():
            for each in members:
                each.neighbours.tell(each.presence)
            await asyncio.sleep(0.01)


@on_loop
async def test_a_node_is_left_out_once_another_has_its_name_but_not_by_its_own_past() -> None:
    """All have one login, as when a name is moved to a new machine while the log goes on."""
    ports = free_ports(4)
    peer = await Member.start("log-0", ports[0], ports[1])
    earlier = await Member.start("log-1", ports[2], ports[0])
    named = await Member.start("log-1", ports[1], ports[0])
    await talk_until(lambda: earlier.neighbours.is_left_out, peer, earlier, named)
    assert not named.neighbours.is_left_out

    later = await Member.start("log-1", ports[3], ports[0])  # the peer has sent no ping since
    await talk_until(later.neighbours.longest_round_trip_s, later)
    assert not later.neighbours.is_left_out
    for each in peer, earlier, named, later:
        each.resolving.cancel()


@on_loop
async def test_a_newcomer_that_takes_a_running_nodes_name_by_mistake_stops_only_itself() -> None:
    """As one does that lists the log's hosts in another order."""
    ports = free_ports(3)
    rightful, other, mistaken = members = [
        await Member.start(name, port, *(each for each in ports if each != port))
        for name, port in zip(("log-0", "log-1", "log-0"), ports, strict=True)
    ]
    rightful.presence = replace(rightful.presence, is_started=True)
    await talk_until(lambda: mistaken.neighbours.is_left_out, *members)
    for turn in range(20):
        said = rightful.presence = replace(rightful.presence, progress=turn + 1)
        await talk_until(lambda said=said: said in other.neighbours.present(), *members)
        assert [each.neighbours.is_left_out for each in members] == [False, False, True]
    for each in members:
        each.resolving.cancel()


@on_loop
async def test_a_misnamed_node_that_is_mended_does_not_answer_a_gate_twice(tmp_path) -> None:
    """The disk that waits may be an old copy, of which only the absent node would know."""
    ports, question = free_ports(3), HeartbeatMark(0)
    waiting = await Member.start("log-1", ports[1], ports[0], ports[2])
    keeper = Gatekeeper(LogDisk(tmp_path), waiting.neighbours, 2, question, 300)
    keeping = asyncio.create_task(keeper.run(lambda: waiting.presence))
    first, last = [await Member.start("log-0", ports[each], ports[1]) for each in (0, 2)]

    async def answer(member: Member, name: str, index: int) -> None:
        """As a new process, whose log ends at that index."""
        member.presence = replace(
            member.presence,
            node=name,
            heartbeat=index << 40,
            stored={"order": StoredGroup(index, (1, index))},
            stored_after=frozenset([question.heartbeat]),
        )
        await talk_until(lambda: keeper.gate.terms == {"order": index}, waiting, member)

    await answer(last, "log-0", 5)
    await answer(last, "log-2", 6)
    assert not keeper.gate.may_start
    await answer(first, "log-0", 9)
    assert keeper.gate.floor("order") == (1, 9)
    for task in keeping, waiting.resolving, first.resolving, last.resolving:
        task.cancel()
