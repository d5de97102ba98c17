"""Writers that hold rows of the old embedding tables, through every way in, around a rollout."""

import asyncio
import http.client
import json
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphtide
from graphtide import InvalidInput, Updates
from graphtide.cli.options import access, connected
from graphtide.cluster import replacement
from graphtide.cluster.local import commands as local
from graphtide.cluster.table_rollout import NewTables
from graphtide.connectors.follow import FollowOptions, open_destination
from graphtide.log.registry import Registry
from graphtide.metadata.topology import current_topology
from graphtide.model.files import load_model
from graphtide.protocol.table_names import tables_name
from graphtide.protocol.tokens import Role
from graphtide.protocol.updates import Op, check, encode
from graphtide.protocol.x_alone import are_kept
from tests.cluster.test_commands import FEATURES, IDS, refusal, start, succeed
from tests.cluster.test_table_rollout import Training, X, rewrite, train
from tests.log.helpers import running_feed

REMOVED_BEFORE, REMOVED_MEANWHILE, REMOVED_AFTER = IDS[1:2], IDS[2:3], IDS[3:4]


def row_of(training: Training) -> Updates:
    return Updates(
        Op.SET_FEATURES, IDS[:1], features=np.hstack([FEATURES[:1, :X], training.rows[:1]])
    )


def tables_of(training: Training) -> str:
    return tables_name(load_model(training.model.read_bytes()).schema)


class Scene:
    def __init__(self, root: Path, *, is_interrupted: bool) -> None:
        self.is_interrupted = is_interrupted
        self.root, self.folder = root, root / "cluster"
        self.old, self.new = train(root, 1), train(root, 2)
        self.errors: dict[str, graphtide.Error] = {}

    def roll_out(self, veteran: graphtide.Client, patch: pytest.MonkeyPatch) -> None:
        self.veteran = veteran
        self.first_position = veteran.write(row_of(self.old), writer="veteran", sequence=1)
        succeed(start("backup", "--dir", self.folder, self.root / "backup"))
        veteran.remove_vertices(REMOVED_BEFORE)
        save, fence, retire = NewTables.save, NewTables.fence, replacement._Replacement._retire

        async def remove_and_save(*arguments):
            await asyncio.to_thread(veteran.remove_vertices, REMOVED_MEANWHILE)
            await save(*arguments)

        async def fence_and_write(*arguments):
            await fence(*arguments)
            await asyncio.to_thread(self._attempt, "old row, fenced", veteran, self.old, 2)

        async def write_and_retire(*arguments):
            await asyncio.to_thread(self._write_after_the_handover)
            if self.is_interrupted:
                raise InterruptedError
            await asyncio.to_thread(veteran.remove_vertices, REMOVED_AFTER)
            return await retire(*arguments)

        patch.setattr(NewTables, "save", remove_and_save)
        patch.setattr(NewTables, "fence", fence_and_write)
        patch.setattr(replacement._Replacement, "_retire", write_and_retire)
        wish = replacement.Wish(model=self.new.model.read_bytes(), graph=self.new.graph)
        if self.is_interrupted:
            self._interrupt(wish, patch)
        local.replace(self.folder, wish)

    def _interrupt(self, wish: replacement.Wish, patch: pytest.MonkeyPatch) -> None:
        with pytest.raises(InterruptedError):
            local.replace(self.folder, wish)
        patch.undo()
        self.veteran.remove_vertices(REMOVED_AFTER)
        patch.setattr(replacement, "sweep_dropped_layouts", Mock(side_effect=InterruptedError))
        with pytest.raises(InterruptedError):  # in its last step
            local.replace(self.folder, wish)
        patch.undo()
        local.replace(self.folder, replacement.Wish())  # as `up` does after `down`

    def rows(self, ids: np.ndarray) -> np.ndarray:
        position = self.veteran.clear_edges([10**9], [10**9])
        return self.veteran.features(ids, at_least=position, timeout=60).features[:, X:]

    def _write_after_the_handover(self) -> None:
        self._attempt("old row, handed over", self.veteran, self.old, 60)
        with graphtide.connect(self.folder, tables=tables_of(self.new)) as client:
            self._attempt("new row, handed over", client, self.new, 2)

    def _attempt(self, name: str, client: graphtide.Client, rows: Training, timeout: float) -> None:
        try:
            client.write(row_of(rows), timeout=timeout)
        except graphtide.Error as error:
            self.errors[name] = error


class TestOneRollout:
    @pytest.fixture(scope="class", params=["uninterrupted", "interrupted"])
    @staticmethod
    def scene(tmp_path_factory, request) -> Iterator[Scene]:
        root = tmp_path_factory.mktemp("writers")
        scene = Scene(root, is_interrupted=request.param == "interrupted")
        try:
            succeed(start("up", "--dir", scene.folder, "--cores=1", *scene.old.options))
            with graphtide.connect(scene.folder) as veteran:
                with pytest.MonkeyPatch.context() as patch:
                    scene.roll_out(veteran, patch)
                yield scene
        finally:
            local.down(scene.folder)

    @pytest.fixture(autouse=True)
    def the_row_stays_the_new_models(self, scene) -> Iterator[None]:
        yield
        assert np.array_equal(scene.rows(IDS[:1]), scene.new.rows[:1])

    def test_no_row_of_the_old_tables_is_written_after_the_fence(self, scene):
        assert scene.errors.keys() == {"old row, fenced", "old row, handed over"}
        assert isinstance(scene.errors["old row, handed over"], InvalidInput)

    def test_a_repeat_after_the_handover_only_retires_the_old_replicas(self, scene):
        async def topology():
            async with connected(access(scene.folder, None, None), Role.ADMIN) as log:
                return await current_topology(Registry(log))

        assert not scene.rows(REMOVED_AFTER).any()
        left = asyncio.run(topology())
        assert list(left.replicas) == left.serving and not left.is_rolling_out

    def test_a_client_from_before_may_write_all_but_rows(self, scene):
        veteran = scene.veteran
        assert veteran.read(IDS).model == scene.new.name
        with pytest.raises(InvalidInput, match="other embedding tables"):
            veteran.write(row_of(scene.old))
        repeat = veteran.write(row_of(scene.old), writer="veteran", sequence=1)
        assert repeat == scene.first_position
        veteran.set_features([10**6], [[1] * X + [0] * (16 - X)])

    def test_a_new_client_names_the_first_tables_unless_it_is_given_others(self, scene):
        name = tables_of(scene.new)
        with graphtide.connect(scene.folder) as client:
            for training in (scene.old, scene.new):
                with pytest.raises(InvalidInput, match=f'tables="{name}"'):
                    client.write(row_of(training))
            client.set_features(IDS[:1], row_of(scene.new).features, tables=name)
        with graphtide.connect(scene.folder, tables=name) as client:
            client.write(row_of(scene.new))
            with pytest.raises(InvalidInput, match="other embedding tables"):
                client.write(row_of(scene.old), tables=tables_of(scene.old))
            with pytest.raises(InvalidInput, match="hexadecimal digits"):
                client.write(row_of(scene.old), tables="")

    def test_an_arrow_table_may_say_which_tables_its_rows_are_of(self, scene):
        with graphtide.connect(scene.folder) as client:
            client.write(pq.read_table(scene.new.graph / "vertices/0.parquet")[:1])
            with pytest.raises(InvalidInput, match="saved with other embedding tables"):
                client.write(pq.read_table(scene.old.graph / "vertices/0.parquet")[:1])

    def test_rows_that_a_read_assumes_name_their_tables_too(self, scene):
        with graphtide.connect(scene.folder) as client:
            with pytest.raises(InvalidInput, match="other embedding tables"):
                client.read(IDS[:1], assuming=row_of(scene.old))
            client.read(IDS[:1], assuming=Updates(Op.ADD_EDGE, IDS[:1], IDS[4:5]))
            assumed = client.read(IDS[:1], assuming=row_of(scene.new), tables=tables_of(scene.new))
            assert assumed.model == scene.new.name

    def test_over_http_the_caller_names_the_new_tables(self, scene):
        status = json.loads(succeed(start("status", "--dir", scene.folder, "--json")))
        token = (scene.folder / "tokens/write").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

        def post(training, query="", path="write"):
            row = {"op": "set_features", "src": str(IDS[0])}
            rows = [row | {"features": row_of(training).features[0].tolist()}]
            body = {"updates": rows} if path == "write" else {"ids": ["1"], "assuming": rows}
            with closing(
                http.client.HTTPConnection(urlsplit(status["gateway_url"]).netloc)
            ) as link:
                link.request("POST", f"/v1/{path}{query}", json.dumps(body), headers)
                answer = link.getresponse()
                return answer.status, answer.read().decode()

        query = f"?tables={tables_name(scene.veteran.schema)}"
        code, text = post(scene.old)
        assert (code, query in text) == (400, True), text
        assert post(scene.old, f"?tables={'0' * 16}")[0] == 400
        assert post(scene.old, f"?tables={'0' * 17}")[0] == 400
        assert post(scene.new, query)[0] == 200
        assert post(scene.old, path="read")[0] == 400
        assert post(scene.new, query, "read")[0] == 200

    def test_so_does_a_connector_even_if_it_was_restarted(self, scene):
        def send(training, tables=None):
            connection = connected(access(scene.folder, None, None), Role.WRITE)
            with open_destination(connection, FollowOptions(1, tables=tables)) as to:
                writing = to.sender.write(encode(check(row_of(training), to.schema)))
                asyncio.run_coroutine_threadsafe(writing, to.loop).result(60)

        with pytest.raises(InvalidInput, match="other embedding tables"):
            send(scene.old)
        send(scene.new, tables_name(scene.veteran.schema))

    def test_so_does_ingest_of_a_file_that_records_no_tables(self, scene):
        def ingesting(training):
            row = {"op": "set_features", "src": int(IDS[0])}
            file = scene.root / f"{training.seed}.jsonl"
            features = row_of(training).features[0].tolist()
            file.write_text(json.dumps(row | {"features": features}) + "\n")
            return "ingest", "--dir", scene.folder, file

        name = tables_of(scene.new)
        assert f"--tables {name}" in refusal(*ingesting(scene.old))
        assert f"--tables {name}" in refusal(*ingesting(scene.new))
        succeed(start(*ingesting(scene.new), "--tables", name))

    def test_ingest_asks_a_backups_model_if_its_files_record_no_tables(self, scene):
        rewrite(scene.root / "backup")
        file = scene.root / "backup/vertices/00000.parquet"
        assert "other embedding tables" in refusal("ingest", "--dir", scene.folder, file)

    def test_an_old_worker_that_has_not_heard_of_its_end_is_offered_no_new_row(self, scene):
        async def offered(training):
            schema = load_model(training.model.read_bytes()).schema
            async with (
                connected(access(scene.folder, None, None), Role.ADMIN) as log,
                running_feed(log, position - 1, schema=schema) as feed,
            ):
                await asyncio.to_thread(feed.wait, position - 1, 60)
                return feed.take(position)[0].updates.features[0, X:]

        with graphtide.connect(scene.folder, tables=tables_of(scene.new)) as client:
            position = client.write(row_of(scene.new))
        assert are_kept(asyncio.run(offered(scene.old))).all()
        assert np.array_equal(asyncio.run(offered(scene.new)), scene.new.rows[0])

    def test_a_vertex_that_is_removed_while_the_command_runs_gets_no_row(self, scene):
        assert not scene.rows(REMOVED_MEANWHILE).any()

    def test_nor_does_one_that_was_removed_earlier(self, scene):
        assert not scene.rows(REMOVED_BEFORE).any()
