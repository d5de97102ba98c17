"""Seeded histories of a table, Debezium, Kafka and connectors, against a model of the table.

The graph must end equal to the table, or the connector must stop for a reason that the history gave
it. Repeats, backfills, crashes, zombies and rebalances give it none. The decoder, the partition,
the state's file, the stream and its bookmark are the real ones.
"""

import random
import shutil
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import ClassVar

import pytest

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka import keyed_state
from graphtide.connectors.kafka.changes import DebeziumChanges
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.streams import SourceError
from graphtide.protocol.schema import Schema
from tests.connectors.fakes import KEPT_S, Crash, Member, Scene

SEEDS = range(300)
STEPS, PARTITIONS, KEYS = 120, 2, 10
COMMON = {"format": "debezium", "key": ["pk"], "key_is_deferrable": False}
EDGES = [EdgeMapping(src="a", dst="b", **COMMON), EdgeMapping(src="b", dst="pk", kind=1, **COMMON)]
VERTICES = [VertexMapping(id="pk", features=["x"], **COMMON)]

# The words of each stop, and the faults that a history needs for it. Any one set of them will do.
STOPS = {
    "second snapshot": [{"lost slot"}],
    "records to rebuild it": [{"lost disk", "compaction"}, {"lost disk", "retention"}],
    "compaction has removed": [{"compaction", "days"}],
}
FAULTS = {  # the share of histories that may have each
    "repeats": 0.6,
    "lost disk": 0.5,
    "compaction": 0.4,
    "retention": 0.3,
    "days": 0.3,
    "lost slot": 0.15,
}
ACTIONS = {  # how often each is taken
    "change": 35,
    "publish": 20,
    "follow": 35,
    "backfill": 3,
    "copy disk": 2,
    "repeats": 3,
    "compaction": 3,
    "retention": 2,
    "lost disk": 2,
    "days": 1,
    "lost slot": 1,
}


class History:
    stops = STOPS

    def __init__(self, seed: int, patch: pytest.MonkeyPatch, folder: Path) -> None:
        self.choices = choices = random.Random(seed)
        self.entries: list[MappingEntry] = choices.choice([EDGES, EDGES + VERTICES, VERTICES])
        self.scene = Scene(patch, folder, Schema(width=1), self.entries, PARTITIONS)
        self.faults = {name for name, chance in FAULTS.items() if choices.random() < chance}
        if "lost slot" in self.faults:
            self.faults -= {"compaction"}  # which could remove the second snapshot unread
        self.scene.copy.id = 0
        self.table = {pk: self.new_row(pk) for pk in range(choices.randrange(8))}
        self.log: list[tuple] = []  # the database's, of which Debezium has published `sent`
        self.sent = 0
        self.members: dict[int, list[Member]] = {number: [] for number in range(PARTITIONS)}
        self.applied = Counter[int]()

    def run(self) -> str:
        """The outcome is "right", "wrong", or the words of a stop that had its reason."""
        self.scene.cluster.may_crash = self.may_crash
        try:
            self.scene.has_snapshot = self.choices.random() < 0.6
            if self.scene.has_snapshot:
                self.take_snapshot(0)
            for step in range(1, STEPS):
                self.take_step(step)
            self.publish(len(self.log))
            for pk in self.table:  # or rows that never changed might not be in the topic
                if self.choices.random() < 0.2 or all(each[0] != pk for each in self.log):
                    self.backfill(pk)
            self.scene.cluster.may_crash = lambda: None
            self.scene.follow()
        except SourceError as error:
            [words] = (each for each in self.stops if each in str(error))
            assert any(needed <= self.faults for needed in self.stops[words]), (error, self.faults)
            return words
        finally:
            self.kill_all()
        cluster = self.scene.cluster
        return "right" if (cluster.edges, cluster.features) == self.expected() else "wrong"

    def expected(self) -> tuple[Counter, dict]:
        rows, edges, features = self.table.values(), Counter(), {}
        if EDGES[0] in self.entries:
            edges.update((row["a"], row["b"], 0) for row in rows if row["a"] is not None)
            edges.update((row["b"], row["pk"], 1) for row in rows)
        if VERTICES[0] in self.entries:
            features = {row["pk"]: [row["x"]] for row in rows}
        return edges, features

    def take_step(self, step: int) -> None:
        choices, topic, faults = self.choices, self.scene.topic, self.faults
        pk, number = choices.randrange(KEYS), choices.randrange(PARTITIONS)
        [action] = choices.choices(list(ACTIONS), list(ACTIONS.values()))
        match action if action in faults or action not in FAULTS else "follow":
            case "change":
                self.change(pk)
            case "publish":
                self.publish(self.sent + choices.randint(1, 3))
            case "follow":
                self.follow(number)
            case "backfill" if pk in self.table:
                self.backfill(pk)
            case "repeats":
                self.sent = choices.randint(0, self.sent)
            case "compaction":
                topic.compact(number)
            case "days":
                topic.now_s += KEPT_S
            case "retention":
                topic.trim(number, self.applied[number])
            case "lost slot":
                self.log, self.sent = [], 0
                self.take_snapshot(step)
            case "copy disk":
                self.copy_disk("disk", "copy")
            case "lost disk":
                self.copy_disk(choices.choice(["copy", "nothing"]), "disk")

    def new_row(self, pk: int) -> dict:
        """There are few edges, so that many rows have the same one."""
        some = self.choices
        return {
            "pk": pk,
            "a": some.choice([0, 1, None]),
            "b": some.randrange(3),
            "x": some.randint(1, 9),
        }

    def change(self, pk: int) -> None:
        chance, free = self.choices.random(), self.choices.randrange(KEYS)
        if pk not in self.table or chance < 0.5:
            op, self.table[pk] = "u" if pk in self.table else "c", self.new_row(pk)
            self.log.append((pk, op, self.table[pk]))
            return
        row = self.table.pop(pk)
        self.log += (pk, "d", None), (pk, None, None)
        if chance < 0.7 and free not in self.table:
            self.table[free] = row | {"pk": free}
            self.log.append((free, "c", self.table[free]))

    def send(self, pk: int, op: str | None, row: dict | None, **source: object) -> None:
        """The old row is the placeholder that PostgreSQL's default identity gives."""
        before = {"pk": pk, "a": 0, "b": 0, "x": 0} if op == "d" else None
        source["ts_ms"] = self.choices.randrange(1000)
        value = {"op": op, "before": before, "after": row, "source": source}
        self.scene.topic.publish({"pk": pk}, op and value)

    def publish(self, end: int) -> None:
        for lsn, change in list(enumerate(self.log))[self.sent : end]:
            self.send(*change, lsn=lsn, snapshot="false")
            self.sent = lsn + 1

    def take_snapshot(self, lsn: int) -> None:
        for pk in range(KEYS) if lsn else ():  # a second one shows only where it has rows
            if pk not in self.table and self.choices.random() < 0.7:
                self.table[pk] = self.new_row(pk)
        for pk, row in self.table.items():
            self.send(pk, "r", row, lsn=lsn, snapshot="true")

    def backfill(self, pk: int) -> None:
        self.publish(len(self.log))
        self.send(pk, "r", self.table[pk], snapshot="incremental")

    def follow(self, number: int) -> None:
        """By a new process, or by any earlier one, which may be a zombie by now."""
        members, member = self.members[number], None
        try:
            if not members or self.choices.random() < 0.2:
                members.append(self.scene.open(number))
            member = members[-1] if self.choices.random() < 0.8 else self.choices.choice(members)
            member.read(self.choices.randint(1, 6))
            if self.choices.random() < 0.6:
                member.flush()
                self.applied[number] = max(self.applied[number], member.applied())
        except (Crash, Overtaken):
            if member:
                member.close()
                members.remove(member)

    def may_crash(self) -> None:
        if self.choices.random() < 0.05:
            raise Crash

    def copy_disk(self, source: str, target: str) -> None:
        self.kill_all()
        shutil.rmtree(self.scene.folder / target, ignore_errors=True)
        with suppress(FileNotFoundError):
            shutil.copytree(self.scene.folder / source, self.scene.folder / target)

    def kill_all(self) -> None:
        for members in self.members.values():
            while members:
                members.pop().close()


class WiderHistory(History):
    """Its state has a copy in Kafka. Tombstones are purged, and keys are not what they seem."""

    stops: ClassVar = {
        "second snapshot": STOPS["second snapshot"],
        "compaction has removed": [*STOPS["compaction has removed"], {"compaction", "purge"}],
        "has had no row": [{"widened key"}],
        "whose key has a 0": [{"index identity"}],
    }

    def __init__(self, seed: int, patch: pytest.MonkeyPatch, folder: Path) -> None:
        super().__init__(seed, patch, folder)
        self.scene.copy.id, self.key_unit = 1, 1
        self.faults.add(self.choices.choice(["purge", "purge", "widened key", "index identity"]))
        if VERTICES[0] in self.entries or "compaction" in self.faults:
            self.faults.discard("widened key")  # no id has a unit, and gaps explain unknown keys

    def take_step(self, step: int) -> None:
        super().take_step(step)
        if self.choices.random() < 0.02:
            if "widened key" in self.faults and self.scene.has_snapshot:
                self.key_unit = 1000
            if {"purge", "compaction"} <= self.faults:
                self.scene.topic.purge(self.choices.randrange(PARTITIONS))

    def backfill(self, pk: int) -> None:
        """Without a schema, nothing would show that its key is an old row's."""
        super().backfill(pk) if self.key_unit == 1 else self.send(pk, "u", self.table[pk])

    def send(self, pk: int, op: str | None, row: dict | None, **source: object) -> None:
        if "index identity" in self.faults and row is None:
            before, source = {"pk": 0, "login": f"user {pk}"}, {"connector": "postgresql"}
            self.scene.topic.publish(
                {"pk": 0}, op and {"op": op, "before": before, "source": source}
            )
        else:
            key = (pk + 1) * self.key_unit if "widened key" in self.faults else pk
            super().send(key, op, row, **source)


def outcome(seed: int, folder: Path, kind: type[History] = History) -> str:
    with pytest.MonkeyPatch.context() as patch:
        try:
            return kind(seed, patch, folder / str(seed)).run()
        finally:
            shutil.rmtree(folder / str(seed), ignore_errors=True)


@pytest.mark.slow
def test_the_graph_equals_the_table_or_the_connector_stops_for_a_reason(tmp_path: Path) -> None:
    outcomes = {seed: outcome(seed, tmp_path) for seed in SEEDS}
    assert [seed for seed, each in outcomes.items() if each == "wrong"] == []
    counts = Counter(outcomes.values())
    assert counts.keys() == {"right", *STOPS} - {"compaction has removed"}  # which no seed needs
    assert counts["right"] > len(SEEDS) * 0.6


@pytest.mark.slow
def test_so_it_does_with_purges_and_misleading_keys_and_no_lost_disk_stops_it(
    tmp_path: Path,
) -> None:
    outcomes = {seed: outcome(seed, tmp_path, WiderHistory) for seed in SEEDS}
    assert [seed for seed, each in outcomes.items() if each == "wrong"] == []
    counts = Counter(outcomes.values())
    assert counts.keys() == {"right", *WiderHistory.stops}
    assert counts["right"] > len(SEEDS) * 0.4


def test_it_finds_a_state_that_is_trusted_without_its_sum(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(keyed_state, "_term", lambda key, edges: 0)
    assert any(outcome(seed, tmp_path) == "wrong" for seed in SEEDS)


def test_it_finds_a_second_snapshot_that_is_let_through(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(DebeziumChanges, "_snapshot_after", lambda self, change, before: before)
    assert any(outcome(seed, tmp_path) == "wrong" for seed in SEEDS)
