"""Connectors among kills and at the size of a batch. Their servers have fixed ports."""

import contextlib
import json
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from graphtide import Client
from graphtide_lab.runners.chaos.clients import sources
from tests.black_box.clusters import (
    Cluster,
    from_backup,
    running,
    sandboxed,
)
from tests.cluster.waiting import eventually


def follow(tmp_path: Path, mapping: str, *options: object) -> tuple[Any, ...]:
    (tmp_path / "mapping.toml").write_text(mapping)
    return "ingest", "--follow", tmp_path / "mapping.toml", *options


def letters(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


@pytest.mark.alone
@sandboxed
def test_no_kill_loses_a_dead_letter_of_kafka(tmp_path: Path) -> None:
    """Record n adds the edge to n, but every tenth from the sixth is bad in one of four ways."""
    bad = [b"{", b"\xff\x00", b'{"src": 21, "dst": -1}', b'{"op": 2, "src": 21, "features": [1]}']
    settings, dead = sources.BROKER, tmp_path / "kafka.jsonl"
    mapping, choices = sources.KAFKA.format(number=0), random.Random(0)
    with sources.own_broker(tmp_path), running(tmp_path / "cluster", "--workers", 2) as cluster:
        admin, producer = AdminClient(settings), Producer(settings)
        admin.create_topics([NewTopic("updates", 1)])["updates"].result()
        for n in range(3000):
            good = json.dumps({"src": 21, "dst": n})
            producer.produce("updates", choices.choice(bad) if n % 10 == 5 else good)
        producer.flush()
        done = cluster.run(*follow(tmp_path, mapping))
        assert done.returncode and "offset 5" in done.stderr, done.stderr
        assert cluster.targets(21) == list(range(5))
        for _ in range(40):
            options = "--dead-letter", dead, "--rate", 500, "--batch-rows", 20
            with cluster.killed_afterwards(*follow(tmp_path, mapping, *options)):
                time.sleep(choices.uniform(2, 4))
            applied, noted = (
                cluster.targets(21),
                {int(x["offset"].split()[1]) for x in letters(dead)},
            )
            assert applied == [n for n in range(applied[-1] + 1) if n % 10 != 5]
            assert set(range(5, applied[-1], 10)) <= noted <= set(range(5, 3000, 10))
            if applied[-1] == 2999:
                return
        raise AssertionError("it did not get to the end")


def is_seen_in_part(c: Client, db: Any, ends: list[int], rows: int) -> bool:
    """Whether a transaction's first row is ever there without its last, at one position."""
    blank, is_new, is_parted = c.read(ends).embeddings, np.zeros(2, bool), False
    first, last = (f"INSERT INTO follows (src, dst) VALUES ({end}, 56)" for end in ends)
    many = f"INSERT INTO follows (src, dst) SELECT 57, generate_series(1, {rows}) % 9000 + 10^7"
    db.execute(f"BEGIN; {first}; {many}; {last}; COMMIT")
    while not is_new.all():
        found = c.read(ends)
        is_new = (found.embeddings != blank).any(axis=1)
        is_parted |= is_new.sum() == 1 and len(set(found.positions)) == 1
    return is_parted


@sandboxed
def test_postgres_keeps_a_transaction_whole_and_stops_rather_than_err(tmp_path: Path) -> None:
    """The transaction has 7.2 MB, and a reader looks for half of it."""

    def stops(which: Cluster, words: str, mapping: str = sources.POSTGRES) -> None:
        done = which.run(*follow(tmp_path, mapping))
        said = done.stderr.splitlines()[-1]
        assert done.returncode == 1 and said.startswith("error:") and words in said, done.stderr

    @contextlib.contextmanager
    def following() -> Iterator[None]:
        with cluster.killed_afterwards(*follow(tmp_path, sources.POSTGRES)) as connector:
            yield
            assert connector.poll() is None
        time.sleep(1)

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(running(tmp_path / "cluster", "--workers", 2))
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        top.chmod(0o711)  # PostgreSQL runs as a user of its own, who cannot enter `tmp_path`
        stack.enter_context(sources.own_database(top / "postgres"))
        db = stack.enter_context(psycopg.connect(sources.URL, autocommit=True))
        db.execute(sources.TABLES.partition("INSERT")[0])
        with_attributes = 'dst = "dst"\nattributes = ["id"]'
        stops(cluster, "", sources.POSTGRES.replace('dst = "dst"', with_attributes))
        assert not db.execute("SELECT * FROM pg_replication_slots").fetchall()

        db.execute("INSERT INTO follows (src, dst) VALUES (54, 1)")
        with following():
            eventually(lambda: cluster.targets(54) == [1])
            cluster.client.set_features([56], np.ones((1, 16)))
            assert not is_seen_in_part(cluster.client, db, [54, 55], 400_000)
            assert is_seen_in_part(cluster.client, db, [59, 60], 900_000), "this shows nothing"

        cluster.succeed("backup", backup := tmp_path / "followed")
        db.execute("INSERT INTO follows (src, dst) VALUES (61, 1)")
        with following():  # so the slot no longer has what the backup lacks
            eventually(lambda: cluster.targets(61) == [1])
            time.sleep(2)
        with running(tmp_path / "stranger") as stranger:
            stops(stranger, "was not made for this cluster")
        with running(tmp_path / "restored", *from_backup(backup)) as restored:
            stops(restored, "no longer has the changes after")

        db.execute("ALTER TABLE follows RENAME TO former")
        db.execute("CREATE TABLE follows (LIKE former INCLUDING ALL)")
        db.execute("ALTER TABLE follows REPLICA IDENTITY FULL")
        stops(cluster, "")
        db.execute("DROP TABLE follows; ALTER TABLE former RENAME TO follows")
        db.execute("SELECT pg_drop_replication_slot('check_slot')")
        db.execute("INSERT INTO follows (src, dst) VALUES (54, 2)")
        stops(cluster, "no longer has the changes after")
        assert cluster.targets(54) == [1, 56]
