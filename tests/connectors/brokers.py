"""Brokers that speak Kafka's protocol, and proxies that make up for what they lack.

With `GRAPHTIDE_TEST_KAFKA=HOST:PORT`, that broker is used, and none is started. Topics and groups
have new names in every run.
"""

import contextlib
import hashlib
import os
import re
import secrets
import signal
import socket
import socketserver
import ssl
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

from graphtide.system.polling import readable
from tests.cluster.waiting import eventually
from tests.connectors.following import reserve_port

OTHER_BROKER = os.environ.get("GRAPHTIDE_TEST_KAFKA")

_BEFORE_LOGIN = (17, 18)  # the requests SaslHandshake and ApiVersions
_FETCH_VERSIONS = struct.pack(">hhb", 1, 0, 0)  # in ApiVersions, but for the highest's last byte
_METADATA = 3  # the request whose answer has the topics' ids
_WITHOUT_ID = re.compile(rb"([\w.-]+)\0{16}")  # a topic in that answer
_LEAVE_GROUP = struct.pack(">hhi", 13, 0, 0)  # the request, its version, and a correlation id
_LOGIN_FAILED = struct.pack(">hh14siq", 58, 14, b"wrong password", 0, 0)  # to SaslAuthenticate


class Broker:
    """Connectors use `address`, where topics have ids. `settings` may lead past that proxy."""

    def __init__(self, address: str, direct: str = "", ids: dict[str, bytes] | None = None) -> None:
        self.address = address
        self.settings = {"bootstrap.servers": direct or address}
        self.admin = AdminClient(self.settings)
        self.ids = {} if ids is None else ids  # by topic. A test may change them.

    def new_topic(self, partitions: int = 1, name: str = "", **config: str) -> str:
        name = name or f"graphtide-test-{secrets.token_hex(4)}"
        self.ids[name] = secrets.token_bytes(16)
        self.admin.create_topics([NewTopic(name, partitions, config=config)])[name].result()
        eventually(lambda: self.admin.list_topics(name, 10).topics[name].partitions)
        return name

    def expire(self, group: str, client: str) -> None:
        """Take a silent client out of its group, as Kafka does when its session times out.

        The test broker never does. Every later rebalance waits for it in vain, for so long that
        the member who began it is thrown out, joins again, and so begins the next.
        """
        if OTHER_BROKER:
            return
        members = self.admin.describe_consumer_groups([group])[group].result().members
        host, _, port = self.address.partition(":")
        with socket.create_connection((host, int(port))) as connection:
            for member in (each.member_id for each in members if each.client_id == client):
                request = _LEAVE_GROUP + b"".join(map(_string, [client, group, member]))
                connection.sendall(len(request).to_bytes(4) + request)
                _frame(connection)


@contextlib.contextmanager
def open_broker(folder: Path) -> Iterator[Broker]:
    if OTHER_BROKER:
        yield Broker(OTHER_BROKER)
        return
    port = reserve_port(folder)
    command = [Path(sys.executable).with_name("noida-db"), "start", "--only", "kafka"]
    command += ["--kafka-port", str(port), "--data-dir", folder / "data"]
    with (folder / "log").open("wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    try:
        eventually(lambda: _is_listening(port))
        with open_proxy(direct := f"127.0.0.1:{port}") as proxy:
            broker = Broker(proxy.address, direct, proxy.give_ids())
            with broker.admin:  # or it goes on trying to connect
                yield broker
    finally:
        os.killpg(process.pid, signal.SIGKILL)  # the command only starts the broker
        process.wait()


def _is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def tls_proxy(broker: Broker, identity: Path, login: bytes) -> Iterator[str]:
    """The test broker has no TLS and accepts any password. This has, and refuses a wrong one.

    It puts its own port in the broker's answers, so that a client keeps to it.
    """
    host, _, port = broker.address.partition(":")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity)

    def advertised(number: int) -> bytes:
        return host.encode() + struct.pack(">i", number)

    def relay(client: ssl.SSLSocket, server: socket.socket) -> None:
        is_logged_in = False
        while True:
            if client.pending() or client in readable([client, server]):
                request = _frame(client)
                is_logged_in |= login in request
                if not is_logged_in and int.from_bytes(request[4:6]) not in _BEFORE_LOGIN:
                    answer = request[8:12] + _LOGIN_FAILED
                    client.sendall(len(answer).to_bytes(4) + answer)
                    return
                server.sendall(request)
            else:
                client.sendall(_frame(server).replace(advertised(int(port)), advertised(own_port)))

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                contextlib.suppress(OSError, EOFError),
                context.wrap_socket(self.request, server_side=True) as client,
                socket.create_connection((host, int(port))) as server,
            ):
                relay(client, server)

    with socketserver.ThreadingTCPServer((host, 0), Handler) as proxy:
        proxy.daemon_threads, own_port = True, proxy.server_address[1]
        threading.Thread(target=proxy.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"{host}:{own_port}"
        finally:
            proxy.shutdown()


class Proxy(socketserver.ThreadingTCPServer):
    """It alters the broker's answers, beginning with its port, and can drop connections."""

    daemon_threads = True
    allow_reuse_address = True
    request_queue_size = 128

    def __init__(self, broker_address: str, own_port: int = 0) -> None:
        host, _, port = broker_address.partition(":")
        super().__init__((host, own_port), _Relay)
        self.broker = host, int(port)
        self.address = f"{host}:{self.server_address[1]}"
        old, new = (
            host.encode() + each.to_bytes(4) for each in (int(port), self.server_address[1])
        )
        self.replacements = {old: new}
        self.drops_at: int | None = None  # a request's number. A change cuts all connections.
        self.dropped = 0
        self.ids: dict[str, bytes] | None = None
        self.withholds: bytes | None = None  # answers that contain it, until that is changed
        self.withheld = 0

    @contextlib.contextmanager
    def without_leader(self, partition: int) -> Iterator[None]:
        """In every topic's metadata, where an error's code comes before it, and an epoch after."""
        led, leaderless = (
            struct.pack(">hiii", error, partition, leader, -1)
            for error, leader in [(0, 1), (5, -1)]
        )
        self.replacements[led] = leaderless
        yield
        del self.replacements[led]

    def give_ids(self) -> dict[str, bytes]:
        """The test broker gives every topic the id 0. So clients must go on fetching by name.

        A topic that is not in the result has an id that is made from its name.
        """
        self.replacements[_FETCH_VERSIONS + b"\x0d"] = _FETCH_VERSIONS + b"\x0c"
        self.ids = {}
        return self.ids

    def with_id(self, found: re.Match[bytes]) -> bytes:
        return found[1] + self.ids.get(found[1].decode(), hashlib.sha256(found[1]).digest()[:16])


class _Relay(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        proxy, client, drops_at = self.server, self.request, self.server.drops_at
        with contextlib.suppress(OSError, EOFError), socket.create_connection(proxy.broker) as to:
            for each in client, to:
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            descriptions = set()  # the correlation ids of requests for metadata
            while proxy.drops_at == drops_at:
                ready = readable([client, to], 0.05)
                if client in ready:
                    if int.from_bytes((request := _frame(client))[4:6]) == drops_at:
                        proxy.dropped += 1
                        return
                    if int.from_bytes(request[4:6]) == _METADATA and proxy.ids is not None:
                        descriptions.add(request[8:12])
                    to.sendall(request)
                elif ready:
                    answer = _frame(to)
                    for old, new in list(proxy.replacements.items()):
                        answer = answer.replace(old, new)
                    if answer[4:8] in descriptions:
                        answer = _WITHOUT_ID.sub(proxy.with_id, answer)
                    if (text := proxy.withholds) and text in answer:
                        proxy.withheld += 1
                        while proxy.withholds == text:
                            time.sleep(0.05)
                    client.sendall(answer)


@contextlib.contextmanager
def open_proxy(broker_address: str, own_port: int = 0) -> Iterator[Proxy]:
    with Proxy(broker_address, own_port) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.withholds = None
            proxy.shutdown()


@contextlib.contextmanager
def open_expiring_broker(topic: str) -> Iterator[Broker]:
    """librdkafka's own, which does time out silent members. The topic has four partitions."""
    owner = Producer({"test.mock.num.brokers": 1})
    found = owner.list_topics(topic, 60)
    [broker], cluster = found.brokers.values(), found.cluster_id.encode()
    with open_proxy(f"{broker.host}:{broker.port}") as proxy:
        proxy.replacements[cluster + bytes(4)] = cluster + broker.id.to_bytes(4)  # a controller
        yield Broker(proxy.address)


def _string(text: str) -> bytes:
    return len(text).to_bytes(2) + text.encode()


def _frame(connection: socket.socket) -> bytes:
    data = bytearray()
    while missing := (4 + int.from_bytes(data[:4]) if len(data) >= 4 else 4) - len(data):
        if not (more := connection.recv(min(missing, 2**20))):
            raise EOFError
        data += more
    return bytes(data)
