"""How many updates a second one `graphtide ingest --follow` takes from Kafka and from PostgreSQL.

python -m graphtide_lab.micro.connectors [CASE ...]    # from the repository's root

The source is filled first, with the benchmark's mix: 44% adds, 44% removals and 12% features.
The connector is timed from when it has connected until its last batch is saved, against a cluster
of one worker, with fsync and no TLS. Each case adds a row to results/connectors.csv.
"""

import csv
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow as pa
from confluent_kafka import Producer, murmur2

from graphtide.connectors.debezium_settings import section
from graphtide.gateway import arrow_streams
from tests.cluster.waiting import eventually
from tests.connectors.brokers import Broker, open_broker
from tests.connectors.databases import Server, open_server
from tests.connectors.following import Connector, Connectors
from tests.e2e.rig import WIDTH, Rig, open_rig

RESULTS = Path("benchmarks/results/connectors.csv")
UPDATES, VERTICES, PARTITIONS, ARROW_ROWS = 1_000_000, 200_000, 4, 1000
EDGES, FEATURES = UPDATES * 44 // 100, UPDATES * 12 // 100
SOURCE: dict[str, object] = {"version": "3.0.0.Final", "connector": "postgresql", "name": "shop"}
SOURCE |= {"db": "shop", "ts_ms": 1_800_000_000_000, "schema": "public", "txId": 1234}
SOURCE |= {"lsn": 123456789}
INSERT_EDGES = f"INSERT INTO edges SELECT n, id(n), id(n * 7 + n / {VERTICES})"
TABLES = f"""
    CREATE FUNCTION id(n bigint) RETURNS bigint RETURN abs(hashint8extended(n % {VERTICES}, 0));
    CREATE FUNCTION features(n bigint) RETURNS real[]
        RETURN ARRAY(SELECT random() + 0 * n FROM generate_series(1, {WIDTH}));
    CREATE TABLE edges (n bigint PRIMARY KEY, src bigint, dst bigint);
    CREATE TABLE vertices (n bigint PRIMARY KEY, id bigint, features real[]);
    ALTER TABLE edges REPLICA IDENTITY FULL;
    ALTER TABLE vertices REPLICA IDENTITY FULL;
    INSERT INTO vertices SELECT n, id(n), features(n) FROM generate_series(1, {FEATURES}) n;
"""
Record = tuple[str, bytes, bytes | None]  # a topic, a value and a key


def updates() -> Iterator[dict[str, Any]]:
    """An edge is removed 1,000 adds after it was added."""
    random = np.random.default_rng(0)
    ids = random.integers(2**63 - 1, size=VERTICES)
    ends = random.choice(ids, (EDGES, 2)).tolist()
    for number, (src, dst) in enumerate(ends):
        yield {"op": 0, "src": src, "dst": dst}
        yield dict(zip(("src", "dst"), ends[number - 1000], strict=True), op=1)
        if number % 11 < 3:
            yield {"op": 2, "src": src, "features": random.normal(size=WIDTH).round(6).tolist()}


def json_records(topics: list[str]) -> Iterator[Record]:
    return ((topics[0], json.dumps(update).encode(), None) for update in updates())


def arrow_records(topics: list[str]) -> Iterator[Record]:
    columns = {"op": pa.uint8(), "src": pa.int64(), "dst": pa.int64()}
    schema = pa.schema(columns | {"features": pa.list_(pa.float32())})
    for rows in zip(*[updates()] * ARROW_ROWS, strict=True):
        yield topics[0], arrow_streams.encode(pa.Table.from_pylist(list(rows), schema)), None


def debezium_records(topics: list[str]) -> Iterator[Record]:
    """A delete of no row would give no update, so each of the first 1,000 inserts one instead."""
    added = set()
    for row in updates():
        if (op := row.pop("op")) == 0:
            added.add((row["src"], row["dst"]))
        elif op == 1 and (row["src"], row["dst"]) not in added:
            op, row = 0, {"src": row["dst"], "dst": row["src"]}
        before, after = (row, None) if op == 1 else (None, row)
        envelope = {"before": before, "after": after, "source": SOURCE, "op": "cdu"[op]}
        key = {name: row[name] for name in ("src", "dst") if name in row}
        yield topics[op == 2], json.dumps(envelope).encode(), json.dumps(key).encode()


def fill(broker: Broker, records: Iterator[Record]) -> None:
    producer = Producer(broker.settings)
    for number, (topic, value, key) in enumerate(records):
        partition = murmur2(key, PARTITIONS) if key else number % PARTITIONS
        producer.produce(topic, value, key, partition=partition)
        if number % 10_000 == 0:
            producer.flush()
    producer.flush()


@contextmanager
def kafka(form: str, folder: Path, start: Callable[[str], Connector]) -> Iterator[Connector]:
    with open_broker(folder) as broker:
        topics = [broker.new_topic(PARTITIONS) for _ in range(2)]
        records = {"json": json_records, "arrow": arrow_records, "debezium": debezium_records}
        fill(broker, records[form](topics))
        first, second = (f'topic = "{topic}", format = "{form}"' for topic in topics)
        entries = f"updates = [{{{first}}}]"
        if form == "debezium":
            entries = f"""edges = [{{{first}, key = ["src", "dst"], src = "src", dst = "dst"}}]
                vertices = [{{{second}, id = "src", features = ["features"]}}]"""
        yield start(f"""{entries}
            {section()}
            [kafka]
            bootstrap.servers = "{broker.address}"
            group.id = "{topics[0]}"
            receive.message.max.bytes = 1000000000  # the test broker ignores a fetch's limits""")


def change_tables(server: Server, rows_per_transaction: int) -> None:
    """Inserts, deletes and updates, in the same mix, with a commit after every so many rows."""
    rounds = [
        (EDGES, f"{INSERT_EDGES} FROM generate_series(low, high) n"),
        (EDGES, "DELETE FROM edges WHERE n BETWEEN low AND high"),
        (FEATURES, "UPDATE vertices SET features = features(n) WHERE n BETWEEN low AND high"),
    ]
    for count, statement in rounds:
        server.run(f"""DO $$ DECLARE high bigint; BEGIN
            FOR low IN 1..{count} BY {rows_per_transaction} LOOP
                high := low + {rows_per_transaction - 1}; {statement}; COMMIT;
            END LOOP; END $$""")


@contextmanager
def postgres(
    rows_per_transaction: int, folder: Path, start: Callable[[str], Connector]
) -> Iterator[Connector]:
    with open_server() as server:
        server.run(TABLES)
        text = f"""edges = [{{table = "edges", src = "src", dst = "dst"}}]
            vertices = [{{table = "vertices", id = "id", features = ["features"]}}]
            [postgres]
            url = "{server.url}"
            slot = "slot_{folder.name}"
        """
        copier = start(text)
        eventually(lambda: "streaming changes" in copier.output())
        copier.kill()
        change_tables(server, rows_per_transaction)
        yield start(text)


CASES = {f"kafka-{form}": partial(kafka, form) for form in ("json", "arrow", "debezium")}
CASES |= {f"postgres-{rows}-a-commit": partial(postgres, rows) for rows in (100, 1)}


def measure(connector: Connector) -> dict[str, object]:
    process = psutil.Process(connector.process.pid)
    connector.updates()  # waits until it has connected
    began_s, cpu_s = time.monotonic(), sum(process.cpu_times()[:2])
    while connector.updates() < UPDATES:
        time.sleep(0.1)
    span_s, cpu_s = time.monotonic() - began_s, sum(process.cpu_times()[:2]) - cpu_s
    return {
        "updates_per_s": round(UPDATES / span_s),
        "connector_cpu_us_per_update": round(cpu_s / UPDATES * 1e6, 1),
        "load_average": round(os.getloadavg()[0]),
    }


def run(rig: Rig, name: str, folder: Path) -> dict[str, object]:
    folder.mkdir()
    with CASES[name](folder, Connectors(rig, folder).start) as connector:
        try:
            figures = measure(connector)
        finally:
            connector.kill()
    cpu = next(
        line for line in Path("/proc/cpuinfo").read_text().split("\n") if "model name" in line
    )
    machine = {"cpu": cpu.partition(": ")[2], "cores_in_all": len(os.sched_getaffinity(0))}
    return {"case": name, "updates": UPDATES, **figures, "tls": False, **machine}


def main() -> None:
    with tempfile.TemporaryDirectory() as root, open_rig(Path(root), workers=1) as rig:
        for number, name in enumerate(sys.argv[1:] or CASES):
            print(row := run(rig, name, Path(root) / str(number)), flush=True)
            with RESULTS.open("a") as file:
                writer = csv.DictWriter(file, row, lineterminator="\n")
                if not file.tell():
                    writer.writeheader()
                writer.writerow(row)


if __name__ == "__main__":
    main()
