"""However things are renamed, no row gets a second edge unless `beside` names its first slot.

`GRAPHTIDE_TEST_HISTORIES=30` runs so many histories.
"""

import os
import random
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

import graphtide
from graphtide.cli.writers import forget
from graphtide.cluster.local import commands as local
from tests.connectors.databases import open_server
from tests.connectors.following import (
    Connectors,
    open_connectors,
    restored_from,
    sources_in,
    writers_in,
)
from tests.connectors.postgres.shop import Shop
from tests.e2e.rig import Rig

HISTORIES = int(os.environ.get("GRAPHTIDE_TEST_HISTORIES", "1"))

REFUSALS = (
    "is a new source of edges",
    "is not what the cluster has followed",
    "no longer has the changes",
    "was not made for this cluster",
)


class History:
    """Rows are only added, and all differ. So the graph must have each at most once."""

    def __init__(self, stack: ExitStack, root: Path) -> None:
        self._stack, self._root, self._names = stack, root, 0
        options = local.ClusterOptions(workers=1, cores=1, watchdog=False)
        stack.enter_context(local.running(root / "cluster", options))
        rig = Rig(root / "cluster", stack.enter_context(graphtide.connect(root / "cluster")), [])
        self.shop = Shop(rig, stack.enter_context(open_server()), self._connectors(rig))
        self.table, self.column = "views", "a"
        self.can_go_on = True  # under the first slot and the first names

    def mapping(self) -> str:
        entries = f'edges = [{{table = "{self.table}", src = "{self.column}", dst = "b"}}]\n'
        return self.shop.mapping(entries) + 'beside = ["graph"]'  # or a restore would hide all else

    def rename_table(self) -> None:
        old, self.table = self.table, self._new_name()
        self.shop.run(f"ALTER TABLE {old} RENAME TO {self.table}")

    def rename_column(self) -> None:
        old, self.column = self.column, self._new_name()
        self.shop.run(f"ALTER TABLE {self.table} RENAME {old} TO {self.column}")
        self.can_go_on = False

    def new_slot(self) -> None:
        self.shop.slot, self.can_go_on = self._new_name(), False

    def erase_writer(self) -> None:
        """Of the first slot, which is dropped too. Without a record, it would leave no trace."""
        [source] = sources_in(self.shop.rig)
        if self._has(f"source/{source}") and self._has(source):
            forget([source], self.shop.rig.folder, erase=True)
            self.shop.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
            self.can_go_on = False

    def upgrade(self) -> None:
        """Leave the cluster as an earlier release does: with the slot's writer, and no record."""
        [source] = sources_in(self.shop.rig)
        if self._has(f"source/{source}") and self._has(source):
            forget([f"source/{source}"], self.shop.rig.folder, erase=True)

    def restore(self) -> None:
        root = self._root / self._new_name()
        self.shop.rig = self._stack.enter_context(restored_from(self.shop.rig, root))
        self.shop.connectors = self._connectors(self.shop.rig)

    def follow(self) -> None:
        """Add a row, and run a connector with the names of the moment."""
        shop, new_row = self.shop, f"SELECT 1, v(3), v(count(*)::int) FROM {self.table}"
        shop.run(f"INSERT INTO {self.table} (month, {self.column}, b) {new_row}")
        connector = shop.connectors.start(self.mapping())
        if not (has_caught_up := shop.catches_up(connector)):
            assert not self.can_go_on, connector.output()
            assert any(each in connector.last_words() for each in REFUSALS), connector.output()
        shop.kill(connector)
        rows, edges = (
            Counter(shop.run(f"SELECT {self.column}, b, 0 FROM {self.table}")),
            shop.graph().edges,
        )
        assert edges == rows if has_caught_up else edges < rows

    def _has(self, writer: str) -> bool:
        return writer in writers_in(self.shop.rig)

    def _connectors(self, rig: Rig) -> Connectors:
        return self._stack.enter_context(open_connectors(rig, rig.folder.parent))

    def _new_name(self) -> str:
        self._names += 1
        return f"name_{self._names}"


# The column is renamed before the old slot has run on this release, so nothing knows its old name.
STEPS = ["rename_table", "restore", "follow", "upgrade", "rename_column", "new_slot"]


@pytest.mark.parametrize("seed", range(HISTORIES))
def test_no_row_has_two_edges(tmp_path: Path, seed: int) -> None:
    """The first history has the steps in that order."""
    steps = (
        random.Random(seed).sample([*STEPS, "follow", "follow", "upgrade", "erase_writer"], 10)
        if seed
        else STEPS
    )
    with ExitStack() as stack:
        history = History(stack, tmp_path)
        for step in ["follow", *steps, "follow"]:
            getattr(history, step)()
