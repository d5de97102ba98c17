"""Kafka and PostgreSQL under load, each followed by two connectors that are killed and paused.

Their vertices are ballast to the oracle. At the end, each notes a digest of what it holds.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

import graphtide
from graphtide_lab.faults import sandbox
from graphtide_lab.runners.chaos.stage import Stage
from graphtide_lab.workloads.checked.unrecorded import FIRST_ID, Edges, Features, digest

PARTITIONS, FOLLOWS, USERS = 4, 30_000, 300
_LAST = 1 << 19  # from the first id to the vertices whose features say that all has been applied
BROKER: dict[str, Any] = {"bootstrap.servers": "127.0.0.1:9092"}
KAFKA = """
[kafka]
bootstrap.servers = "127.0.0.1:9092"
group.id = "check"
beside = ["files", "graph", "postgres/check_slot"]
group.instance.id = "check-{number}"
[[updates]]
topic = "updates"
"""
URL = "postgresql://postgres@127.0.0.1:5432/postgres"
POSTGRES = f"""
[postgres]
url = "{URL}"
slot = "check_slot"
beside = ["files", "graph", "kafka/updates"]
[[edges]]
table = "public.follows"
src = "src"
dst = "dst"
[[vertices]]
table = "public.users"
id = "id"
features = ["features"]
"""
_ANYONE = f"({FIRST_ID['postgres']} + (random() * {USERS})::int)"
_FEATURES = "array_fill(random()::real + 1::real, array[16])"
TABLES = f"""
CREATE TABLE follows (id serial PRIMARY KEY, src bigint, dst bigint);
CREATE TABLE users (id bigint PRIMARY KEY, features real[]);
ALTER TABLE follows REPLICA IDENTITY FULL;
ALTER TABLE users REPLICA IDENTITY FULL;
INSERT INTO follows (src, dst) SELECT {_ANYONE}, {_ANYONE} FROM generate_series(1, {FOLLOWS});
"""
_TRANSACTION = f"""
INSERT INTO follows (src, dst) SELECT {_ANYONE}, {_ANYONE} FROM generate_series(1, 20);
UPDATE follows SET dst = {_ANYONE} WHERE id IN (SELECT id FROM follows ORDER BY id DESC LIMIT 30);
INSERT INTO users VALUES ({_ANYONE}, {_FEATURES})
    ON CONFLICT (id) DO UPDATE SET features = excluded.features;
DELETE FROM users WHERE id = (SELECT {_ANYONE});
DELETE FROM follows WHERE id IN (SELECT id FROM follows ORDER BY id LIMIT 20);
"""


class Connectors:
    def __init__(self, stage: Stage, mapping: str) -> None:
        self._stage, self._name, self._mapping = stage, stage.name, mapping
        self.recorder, self._due = stage.recorder, time.monotonic() + 2
        self._processes = [self._start(number) for number in range(2)]

    def turns(self) -> Iterator[None]:
        """Until the run stops. Every few seconds, one is killed, or paused until the next time."""
        while not self._stage.says("stop"):
            time.sleep(0.05)
            yield
            if time.monotonic() > self._due:
                self._mend()
                harm = random.choice([signal.SIGKILL, signal.SIGSTOP])
                random.choice(self._processes).send_signal(harm)
                self.recorder.note("connector harmed", harm.name)
                self._due = time.monotonic() + random.uniform(2, 7)

    def finish(self, last: np.ndarray, edges: Edges, features: Features) -> None:
        """Wait until these vertices differ from one that was never written."""
        self.recorder.note("source holds", f"{self._name} {digest(edges, features)}")
        deadline = time.monotonic() + 50
        with graphtide.connect(self._stage.dir, token=self._stage.token, timeout=300) as client:
            while time.monotonic() < deadline:
                self._mend()
                blank, *rows = client.read([last[0] - 1, *last]).embeddings
                if all((row != blank).any() for row in rows):
                    return
                time.sleep(0.5)
        self.recorder.note("problem", f"{self._name} was not followed to its end")

    def close(self) -> None:
        for process in self._processes:
            process.kill()

    def _mend(self) -> None:
        for number, process in enumerate(self._processes):
            process.send_signal(signal.SIGCONT)
            if process.poll() is None:
                continue
            said = self._path(number, "log").read_text()[-400:]
            # One that cannot connect at first may stop.
            if process.returncode >= 0 and not any(
                words in said for words in ("no log node answers", "connection failed")
            ):
                self.recorder.note("connector stopped", f"{self._name}: {said}")
            self._processes[number] = self._start(number)

    def _start(self, number: int) -> subprocess.Popen[bytes]:
        self._path(number, "toml").write_text(self._mapping.format(number=number))
        words = [
            sys.executable,
            "-m",
            "graphtide",
            "ingest",
            "--follow",
            str(self._path(number, "toml")),
        ]
        with self._path(number, "log").open("ab") as output:
            variables = self._stage.environment
            return subprocess.Popen(words, env=variables, stdout=output, stderr=output)

    def _path(self, number: int, ending: str) -> Path:
        return self._stage.folder / f"{self._name}-{number}.{ending}"


def kafka(stage: Stage) -> None:
    """Few edges, often added and removed, so that order shows. One transaction in five aborts."""
    folder, name = stage.folder, stage.name
    settings, edges, features = BROKER, Edges(), Features()
    first = FIRST_ID[name]

    def some(partition: int) -> dict[str, Any]:
        src, op = first + random.randrange(30) * PARTITIONS + partition, random.choice([0, 0, 1, 2])
        if op == 2:
            return {"op": op, "src": src, "features": [random.randrange(1, 800) / 128] * 16}
        return {"op": op, "src": src, "dst": first + 1000 + random.randrange(100)}

    def transact(updates: list[dict[str, Any]], is_committed: bool) -> None:
        # After an abort, this broker hides that producer's later records from every consumer.
        producer = producers[is_committed]
        producer.begin_transaction()
        for update in updates:
            producer.produce("updates", json.dumps(update), partition=update["src"] % PARTITIONS)
        producer.flush()
        (producer.commit_transaction if is_committed else producer.abort_transaction)()
        for update in updates if is_committed else []:
            if update["op"] == 2:
                features[update["src"]] = update["features"]
            else:
                edge = update["src"], update["dst"]
                edges[edge] = max(0, edges[edge] + (-1 if update["op"] else 1))

    with own_broker(folder):
        admin = AdminClient(settings)
        admin.create_topics([NewTopic("updates", PARTITIONS)])["updates"].result()
        producers = [Producer(settings | {"transactional.id": each}) for each in "ab"]
        for producer in producers:
            producer.init_transactions()
        with contextlib.closing(Connectors(stage, KAFKA)) as connectors:
            for _ in connectors.turns():
                transact([some(at % PARTITIONS) for at in range(40)], random.random() < 0.8)
            last = first + _LAST + np.arange(PARTITIONS)
            transact([{"op": 2, "src": src, "features": [1.0] * 16} for src in last.tolist()], True)
            connectors.finish(last, edges, features)


def postgres(stage: Stage) -> None:
    """No transaction changes the number of edges. The server crashes when told to."""
    folder, name = stage.folder, stage.name
    with own_database(folder / "postgres") as restart:
        database = psycopg.connect(URL, autocommit=True)
        database.execute(TABLES)
        with contextlib.closing(Connectors(stage, POSTGRES)) as connectors:
            connectors.recorder.note("postgres begins", str(FOLLOWS))
            for _ in connectors.turns():
                database.execute(
                    f"BEGIN; {_TRANSACTION} {random.choice(['COMMIT'] * 4 + ['ABORT'])}"
                )
                if (folder / "crash").exists():
                    (folder / "crash").unlink()
                    restart()
                    database = psycopg.connect(URL, autocommit=True)
            last = FIRST_ID[name] + _LAST
            database.execute(f"INSERT INTO users VALUES ({last}, {_FEATURES})")
            edges = Counter(database.execute("SELECT src, dst FROM follows").fetchall())
            features: Features = dict(database.execute("SELECT id, features FROM users").fetchall())
            connectors.finish(np.array([last]), edges, features)


@contextlib.contextmanager
def own_broker(folder: Path) -> Iterator[None]:
    from tests.connectors.brokers import open_proxy

    sandbox.enter()
    words = [str(Path(sys.executable).with_name("noida-db")), "start", "--only", "kafka"]
    words += ["--kafka-port", "9093", "--data-dir", f"{folder}/kafka"]
    process = subprocess.Popen(words, stdout=subprocess.DEVNULL, start_new_session=True)
    try:
        time.sleep(2)
        with open_proxy("127.0.0.1:9093", 9092) as proxy:
            proxy.give_ids()
            yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)


@contextlib.contextmanager
def own_database(folder: Path) -> Iterator[Callable[[], None]]:
    def call(program: str, *words: str) -> None:
        path = max(Path("/usr/lib/postgresql").glob(f"*/bin/{program}"))
        line = [str(path), "-D", f"{folder}/data", *words]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL, user="postgres", cwd=folder)

    sandbox.enter()
    folder.mkdir()
    shutil.chown(folder, "postgres")
    call("initdb", "--no-sync", "--username=postgres", "--auth=trust")
    options = ["-l", "log", "-o", f"-F -k {folder} -c wal_level=logical"]
    call("pg_ctl", "start", *options)
    try:
        yield lambda: call("pg_ctl", "restart", "--mode=immediate", *options)
    finally:
        call("pg_ctl", "stop", "--mode=immediate")
