"""Real stores, read back as a user's program would, and publishers as real processes."""

import json
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import redis
from confluent_kafka import Producer

from graphtide.connectors.kafka.earlier_records import NO_END, reread
from tests.cluster.waiting import eventually
from tests.conda_programs import conda_program
from tests.connectors.brokers import open_broker
from tests.connectors.databases import open_server
from tests.connectors.following import reserve_port
from tests.e2e.rig import PATIENCE_S

PASSWORD = "tide"

Rows = dict[str, tuple[np.ndarray, int, str]]  # by id: the embedding, its position and its model


class Valkey:
    """It saves only when it is told to, so a crash loses writes."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._port = folder, reserve_port(folder)
        self.client = redis.Redis("127.0.0.1", self._port, password=PASSWORD)

    def url(self, name: str) -> str:
        return f"valkey://:{PASSWORD}@127.0.0.1:{self._port}?prefix={name}:"

    def start(self) -> None:
        command = [conda_program("valkey-server"), "--bind", "127.0.0.1", "--port", str(self._port)]
        command += ["--dir", self._folder, "--save", "", "--requirepass", PASSWORD]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        eventually(self._answers)

    def crash(self) -> None:
        self.process.kill()
        self.process.wait()

    def rows(self, name: str) -> Rows:
        keys = self.client.keys(f"{name}:*")
        found = {key: self.client.hmget(key, "embedding", "position", "model") for key in keys}
        return {
            key.decode()[len(name) + 1 :]: (np.frombuffer(row, "<f4"), int(at), model.decode())
            for key, (row, at, model) in found.items()
            if row
        }

    def through(self, name: str) -> int:
        return json.loads(self.client.get(f"graphtide-feed:{name}:"))["through"]

    def occupy(self, name: str, id: object) -> None:
        self.client.set(f"{name}:{id}", "the user's")

    def _answers(self) -> bool:
        with suppress(redis.ConnectionError):
            return self.client.ping()


class Postgres:
    def __init__(self, server) -> None:
        self.server, self.start, self.crash = server, server.start, server.crash

    def url(self, name: str) -> str:
        return f"{self.server.url}&table={name}"

    def rows(self, name: str) -> Rows:
        if not self.server.run(f"SELECT 1 FROM pg_tables WHERE tablename = '{name}'"):
            return {}
        found = self.server.run(f"SELECT id::text, embedding::real[], position, model FROM {name}")
        return {id: (np.array(row or [], np.float32), *rest) for id, row, *rest in found}

    def through(self, name: str) -> int:
        query = (
            f"SELECT marker->'through' FROM graphtide_feeds WHERE embeddings = '{name}'::regclass"
        )
        return self.server.run(query)[0][0]

    def occupy(self, name: str, id: object) -> None:
        self.server.run(f"CREATE TABLE {name} AS SELECT '{id}' AS id")


class Kafka:
    def __init__(self, broker) -> None:
        self.broker = broker

    def url(self, name: str) -> str:
        return f"kafka://{self.broker.address}/{name}?sasl.password={PASSWORD}"

    def rows(self, name: str) -> Rows:
        reading = {"group.id": "test", "enable.partition.eof": "true", **self.broker.settings}
        topic, rows = self.broker.admin.list_topics(timeout=10).topics.get(name), {}
        for partition in topic.partitions if topic else ():
            for record in reread(reading, (name, partition), 0, NO_END):
                headers, id = dict(record.headers()), record.key().decode()
                if record.value() is None:
                    del rows[id]
                else:
                    about = int(headers["position"]), headers["model"].decode()
                    rows[id] = np.frombuffer(record.value(), "<f4"), *about
        return rows

    def occupy(self, name: str, id: object) -> None:
        producer = Producer(self.broker.settings)
        producer.produce(self.broker.new_topic(name=name), b"the user's", str(id))
        producer.flush()


@contextmanager
def open_store(kind: str, folder: Path) -> Iterator[Valkey | Postgres | Kafka]:
    if kind == "valkey":
        (store := Valkey(folder)).start()
        try:
            yield store
        finally:
            store.crash()
    elif kind == "postgres":
        with open_server(is_newest=True) as server:
            yield Postgres(server)
    else:
        with open_broker(folder) as broker:
            yield Kafka(broker)


class Publishing:
    """`graphtide publish`, for use in `with`."""

    def __init__(self, cluster: Path, url: str, *words: object) -> None:
        command = [sys.executable, "-m", "graphtide", "publish", "--dir", cluster, "--to", url]
        self._log = cluster.parent / f"publish-{len([*cluster.parent.glob('publish-*')])}.log"
        with self._log.open("wb") as output:
            self.process = subprocess.Popen([*command, *map(str, words)], stderr=output)

    def __enter__(self) -> "Publishing":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        assert not re.search(f"Traceback|[:=]{PASSWORD}", self.output()), self.output()

    def output(self) -> str:
        return self._log.read_text()

    def until(self, condition):
        def look():
            assert self.process.poll() is None, self.output()
            return condition()

        return eventually(look, PATIENCE_S)

    def last_words(self) -> str:
        assert self.process.wait(PATIENCE_S) == 1
        return self.output().rpartition("error: ")[2]


def holds(store, name: str, expected: dict, moved_by: float = 0.0) -> bool:
    rows = store.rows(name)
    return rows.keys() == set(map(str, expected)) and all(
        len(held := rows[str(id)][0]) == len(row)
        and np.linalg.norm(held - row) <= moved_by * np.linalg.norm(held)
        for id, row in expected.items()
    )
