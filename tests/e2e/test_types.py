"""A graph with types and weights on one real cluster with a relay, through every way in and out.

The tests share the cluster, and each leaves it serving. Every row is judged at its own position.
"""

import json
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

import graphtide
from graphtide import InvalidInput, Op, ReadResult, Updates
from graphtide.cluster.local import commands as local
from graphtide.gateway import arrow_streams
from graphtide.gateway.messages import ARROW
from graphtide.metadata.topology import model_name
from graphtide.model.checking import schema_of
from graphtide.model.files import save_program, stand_in
from graphtide.protocol.columns import Ragged
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT
from graphtide.protocol.tokens import Role
from graphtide.protocol.updates import check
from graphtide.tables.graph_files import find_pieces, read_piece, write_batch
from graphtide_lab.checkers.program_oracle import Multigraph, ProgramOracle
from tests.cluster.test_commands import refusal, start, succeed
from tests.cluster.waiting import eventually
from tests.connectors.databases import open_server
from tests.connectors.following import open_connectors
from tests.connectors.test_feast import PYTHON as FEAST_PYTHON
from tests.e2e.rig import PATIENCE_S, Rig
from tests.gateway.browser import open_page
from tests.gateway.curl import Curl
from tests.keys import PARTITIONER
from tests.programs import VERTEX_TYPES, typed_sage

BUYS = ("buyer", "buys", "listing")
TYPES = [name for name, _ in VERTEX_TYPES]
WIDTHS = np.array([width for _, width in VERTEX_TYPES])
IDS = np.array([*range(24), MAX_TYPED_ID])  # of every type, so that types cannot be confused


class TypedRig(Rig):
    def __init__(self, folder: Path, programs: dict, loaded: Updates) -> None:
        super().__init__(folder, graphtide.connect(folder), [loaded])
        self.programs = programs  # by name

    def batch(self, size: int = 40) -> Updates:
        return random_updates(self._random, size, [0.45, 0.34, 0.2, 0.01])

    def read_type(self, type: str, at_least: int | None = None) -> tuple[str, ReadResult]:
        return type, self.client.read(IDS, type=type, at_least=at_least, timeout=PATIENCE_S)

    def judge(self, type: str, result: ReadResult, ids: np.ndarray = IDS) -> None:
        program, number = self.programs[result.model], TYPES.index(type)
        width = program.vertex_types[number].output_width
        assert result.embeddings.shape == (len(ids), width)
        oracle, pending = ProgramOracle(program), self._history[::-1]
        for position in np.unique(result.positions):
            while pending and pending[-1][0] <= position:
                oracle.apply(check(pending.pop()[1], self.client.schema))
            rows = result.positions == position
            expected, tolerances = oracle.reference(ids[rows] | number << TYPE_SHIFT)
            errors = np.abs(result.embeddings[rows] - expected[:, :width])
            assert (errors <= tolerances[:, None]).all()

    def check_all_is_there(self) -> None:
        for type in ("buyer", "listing"):
            self.judge(*self.read_type(type, self.position))

    def check_backup(self, folder: Path) -> None:
        """It has every copy of an edge with its attributes, and every vertex's features."""
        schema, program = self.client.schema, next(iter(self.programs.values()))
        found, expected = Multigraph(program), Multigraph(program)
        for piece in find_pieces(folder, schema):
            for batch in read_piece(piece, schema):
                found.apply(batch)
        for _, updates in self._history:
            expected.apply(check(updates, schema))
        assert (found.edges, found.features) == (expected.edges, expected.features)

    def note_unnumbered(self, updates: Updates) -> None:
        """What another process has just written."""
        self.note(self.position + 1, updates)
        self.write(Updates([], []))

    @contextmanager
    def under_load(self) -> Iterator[None]:
        """Write and read all the while. Afterwards, judge a dozen reads from first to last."""
        stop, answers = threading.Event(), []

        def keep_reading() -> None:
            while not answers or not stop.wait(0.05):
                answers.extend(map(self.read_type, ("buyer", "listing")))

        with self.streaming(), ThreadPoolExecutor(1) as pool:
            reading = pool.submit(keep_reading)
            try:
                yield
            finally:
                stop.set()
            reading.result()
        for first in (0, 1):
            assert (np.diff([each.positions for _, each in answers[first::2]], axis=0) >= 0).all()
        for type, result in answers:
            widths = self.programs[result.model].vertex_types[TYPES.index(type)]
            assert result.embeddings.shape[1] == widths.output_width
        for place in np.unique(np.linspace(0, len(answers) - 1, 12).astype(int)):
            self.judge(*answers[place])
        self.check_all_is_there()


def random_updates(random: np.random.Generator, size: int, chances: list[float]) -> Updates:
    """With few pairs and weights, a removal often finds its edge, or one that is like it."""
    op, (kinds, types) = random.choice(4, size, p=chances), random.integers(3, size=(2, size))
    src = random.integers(len(IDS), size=size)
    dst = (src + random.integers(3, size=size)) % len(IDS)
    features = Ragged(random.uniform(-4, 4, WIDTHS[types].sum()), WIDTHS[types])
    weights = [random.choice([0.5, -2.0]) if kind == 0 else None for kind in kinds]
    names = [(BUYS, "sells", "knows")[kind] for kind in kinds]
    return Updates(op, IDS[src], IDS[dst], names, features, weights, [TYPES[t] for t in types])


def save(program, path: Path, programs: dict) -> Path:
    path.write_bytes(save_program(program))
    programs[model_name(path.read_bytes())] = program
    return path


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TypedRig]:
    root, programs = tmp_path_factory.mktemp("types"), {}
    program = replace(typed_sage("weighted"), name="Shop")
    model = save(program, root / "model.safetensors", programs)
    schema = schema_of(program, 1e4)
    loaded = random_updates(np.random.default_rng(0), 300, [0.7, 0, 0.3, 0])
    write_batch(root / "graph", "part", check(loaded, schema), schema)
    options = local.ClusterOptions(
        model=model,
        graph=root / "graph",
        workers=2,
        cores=1,
        replicas=1,
        relays=1,
        watchdog=False,
        snapshot_interval_s=1,
        partitioner=PARTITIONER,
    )
    with local.running(root / "cluster", options):
        rig = TypedRig(root / "cluster", programs, loaded)
        with rig.client:
            yield rig


def test_the_loaded_graph_and_each_method_of_the_client(rig: TypedRig) -> None:
    client, both = rig.client, ([7, 7], [7, 7])
    rig.check_all_is_there()
    rows = np.ones((1, 20))
    calls = [
        (client.add_edges, Updates(Op.ADD_EDGE, *both, BUYS, attributes=[3, 4])),
        (client.remove_edges, Updates(Op.REMOVE_EDGE, *both, BUYS, attributes=[4, 5])),
    ]
    for method, each in calls:
        rig.note(method(*both, kind=BUYS, attributes=each.attributes), each)
    position = client.set_features([7], rows, type="listing")
    rig.note(position, Updates(Op.SET_FEATURES, [7], features=rows, type="listing"))
    rig.note(client.remove_vertices([8], type="buyer"), Updates(3, [8], type="buyer"))
    rig.check_all_is_there()
    unknown = np.array([12345])
    rig.judge("listing", client.read(unknown, type="listing", timeout=PATIENCE_S), unknown)
    with pytest.raises(InvalidInput, match="a vertex needs a type"):
        client.read([7])
    with pytest.raises(InvalidInput, match="no embedding to type 'seller': ask for 'buyer' or"):
        client.read([7], type="seller")
    with pytest.raises(InvalidInput, match="row 1: id is 72057594037927936"):
        client.read([7, MAX_TYPED_ID + 1], type="buyer")


def test_a_removal_finds_an_undirected_edge_in_either_order_or_is_counted(rig: TypedRig) -> None:
    before = local.status(rig.folder).missed_removals
    rig.write(Updates(Op.ADD_EDGE, [1, 1], [11, 12], "knows"))
    rig.write(Updates(Op.REMOVE_EDGE, [11, 11, 1], [1, 1, 13], "knows"))
    rig.check_all_is_there()
    assert local.status(rig.folder).missed_removals == before + 2
    assert "graphtide_missed_removals_total" in Curl(rig.folder).get("/metrics").body.decode()


def test_http_and_status(rig: TypedRig) -> None:
    curl, edge = Curl(rig.folder), {"src": "1", "dst": 2, "kind": BUYS, "attributes": 1.5}
    written = curl.post("/v1/write", {"updates": [edge, {"op": 3, "src": 3, "type": "seller"}]})
    updates = Updates([0, 3], [1, 3], [2, 0], BUYS, attributes=[1.5, None], type="seller")
    rig.note(int(written.json["position"]), updates)
    query = f"?type=listing&at_least={rig.position}"
    rows = curl.post(f"/v1/read{query}", {"ids": IDS.tolist()}).json
    positions = np.array(rows["positions"], np.int64)
    rig.judge("listing", ReadResult(np.array(rows["embeddings"]), positions, None, rows["model"]))
    asked = arrow_streams.encode(pa.table({"id": IDS}))
    table = pa.ipc.open_stream(curl.post(f"/v1/read{query}", asked, kind=ARROW).body).read_all()
    assert table["embedding"].to_pylist() == rows["embeddings"]
    assert curl.get(f"/v1/vertices/2{query}").json["embedding"] == rows["embeddings"][2]
    assert "needs a type" in curl.get("/v1/vertices/2").json["message"]
    refused = curl.post("/v1/write", {"updates": [edge, edge | {"kind": "rev_buys"}]})
    assert (refused.status, refused.json["message"][:17]) == (400, "row 1: 'rev_buys'")
    eventually(lambda: curl.get("/readyz").status == 200)
    model = eventually(lambda: curl.get("/v1/status").json["model"])
    assert [each["name"] for each in model["vertex_types"]] == TYPES
    assert model["description"].startswith("Shop, embeddings of width 3 and ")
    eventually(lambda: "buyer buys listing" in succeed(start("status", "--dir", rig.folder)))


def test_the_status_page_lists_the_types_and_reads_a_vertex_of_one(rig: TypedRig) -> None:
    curl = Curl(rig.folder)
    with open_page() as page:
        page.open(curl.url, curl.tokens[Role.READ])
        page.shows("#summary", "Shop")
        page.shows("#vertex-types tr", r"seller\s+3\s+none")
        page.shows("#edge-types tr", r"buyer buys listing\s+1")
        assert page.texts("#type option") == ["buyer", "listing"]
        Select(page.browser.find_element(By.ID, "type")).select_by_value("listing")
        page.browser.find_element(By.ID, "id").send_keys("7\n")
        page.shows("#vertex", "listing 7 at position")


def test_ingest_and_dump(rig: TypedRig, tmp_path: Path) -> None:
    updates = random_updates(np.random.default_rng(1), 60, [0.7, 0, 0.3, 0])
    write_batch(tmp_path, "part", check(updates, rig.client.schema), rig.client.schema)
    succeed(start("ingest", "--dir", rig.folder, *tmp_path.glob("*/*/part.parquet")))
    rig.note_unnumbered(updates)
    rig.check_all_is_there()
    for words, types in (([], {"buyer", "listing"}), (["--type=buyer"], {"buyer"})):
        succeed(start("dump", "--dir", rig.folder, tmp_path / "dump", *words))
        rows, about = pq.read_table(tmp_path / "dump"), pq.read_metadata(tmp_path / "dump").metadata
        assert set(rows["type"].to_pylist()) == types
        assert isinstance(rows["embedding"].type, pa.FixedSizeListType) == (len(types) == 1)
        for type in types:
            own = rows.filter(pc.equal(rows["type"], type))
            positions = np.full(len(own), int(about[b"graphtide.position"]))
            embeddings = np.array(own["embedding"].to_pylist())
            result = ReadResult(embeddings, positions, None, about[b"graphtide.model"].decode())
            assert len(own) > len(IDS) // 2
            rig.judge(type, result, own["id"].to_numpy())


TABLES = """
    CREATE TABLE orders (buyer bigint, listing bigint, price real);
    CREATE TABLE sellers (id bigint, traits real[]);
    ALTER TABLE orders REPLICA IDENTITY FULL;
    ALTER TABLE sellers REPLICA IDENTITY FULL;
    INSERT INTO orders VALUES (1, 1, 0.1), (1, 1, 0.7), (2, 1, 0.1);
    INSERT INTO sellers VALUES (1, '{1, 2, 3}');
"""
MAPPING = """
    vertices = [{table = "sellers", type = "seller", id = "id", features = ["traits"]}]
    [[edges]]
    table = "orders"
    kind = ["buyer", "buys", "listing"]
    src = "buyer"
    dst = "listing"
    attributes = ["price"]
    [postgres]
    slot = "shop"
"""


def test_tables_of_postgresql_as_types(rig: TypedRig, tmp_path: Path) -> None:
    with open_server() as server, open_connectors(rig, tmp_path) as connectors:
        server.run(TABLES)
        mapping = f'{MAPPING}url = "{server.url}"'
        wrong = connectors.start(mapping.replace('"seller"', '"shop"'))
        assert "the mapping of sellers: there is no vertex type 'shop'" in wrong.last_words()
        connector = connectors.start(mapping)
        eventually(lambda: connector.updates() == 4)
        server.run("UPDATE orders SET price = 2.3 WHERE buyer = 1 AND price < 0.5")
        eventually(lambda: connector.updates() == 6)
    rig.note_unnumbered(
        Updates(
            *([0, 0, 0, 2], [1, 1, 2, 1], [1, 1, 1, 0], BUYS),
            features=[None, None, None, [1, 2, 3]],
            attributes=[2.3, 0.7, 0.1, None],
            type="seller",
        )
    )
    rig.check_all_is_there()


FEAST = """
import json, sys
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.types import Array, Float32, Int64

online = {"type": "graphtide.connectors.feast_store.GraphtideOnlineStore", "target": sys.argv[1]}
online["timeout_s"] = 120
store = FeatureStore(config=RepoConfig(
    project="shop", registry="registry.db", provider="local", online_store=online,
    entity_key_serialization_version=3,
))
source, found = FileSource(name="none", path="none.parquet", timestamp_field="time"), []
for name, tags in (("buyer", {}), ("item", {"graphtide.type": "listing"})):
    entity = Entity(name=name, value_type=ValueType.INT64)
    fields = [Field(name=name, dtype=Int64), Field(name="embedding", dtype=Array(Float32))]
    view = FeatureView(name=name, entities=[entity], schema=fields, source=source, tags=tags)
    store.apply([entity, view])
    found += store.get_online_features([f"{name}:embedding"], [{name: 7}]).to_dict()["embedding"]
print(json.dumps(found))
"""


def test_feast_reads_the_type_of_its_entity_or_of_its_tag(rig: TypedRig, tmp_path: Path) -> None:
    if not FEAST_PYTHON.exists():
        pytest.skip("this needs `make .venv/feast/.installed`")
    expected = [rig.read_type(type, rig.position)[1].embeddings[7].tolist() for type in TYPES[:2]]
    printed = subprocess.check_output([FEAST_PYTHON, "-c", FEAST, rig.folder], cwd=tmp_path)
    assert json.loads(printed.splitlines()[-1]) == expected


def test_a_crash_a_resize_and_a_rollout_of_other_widths_under_load(
    rig: TypedRig, tmp_path: Path
) -> None:
    (plain := tmp_path / "plain").write_bytes(stand_in())
    assert "vertex types are none" in refusal("rollout", "--dir", rig.folder, "--model", plain)
    wider = save(typed_sage("weighted", hidden=20), tmp_path / "wider", rig.programs)
    with rig.under_load():
        rig.kill("worker-1")
        local.up(rig.folder, local.ClusterOptions(watchdog=False))
        succeed(start("rollout", "--dir", rig.folder, "--model", wider, "--workers=3"))
        eventually(lambda: rig.client.embedding_widths == {"buyer": 3, "listing": 20})
    succeed(start("backup", "--dir", rig.folder, tmp_path / "backup"))
    rig.check_backup(tmp_path / "backup")
