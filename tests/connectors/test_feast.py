"""The online store, through real Feast, as docs/serving.md shows it.

Feast has a venv of its own, which `make test-all` makes. Of Graphtide that has only the client.
"""

import json
import re
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import graphtide
from graphtide.cluster.config import load_config
from graphtide.cluster.local import commands as local
from graphtide.system.certificates import new_admin_token
from tests.cluster.test_commands import IDS, Expected, nodes, send
from tests.cluster.waiting import eventually
from tests.docs.pages import blocks
from tests.keys import PARTITIONER

ROOT = Path(__file__).parents[2]
PYTHON = ROOT / ".venv/feast/bin/python"
SHOWN = {block.language: block.text for block in blocks((ROOT / "docs/serving.md").read_text())}

# After the page's program, it evaluates each line that it is sent.
ANSWERING = """
import json, sys, graphtide, pandas
def read(ids):
    return store.get_online_features(wanted, [{"id": each} for each in ids]).to_dict()
for line in sys.stdin:
    try:
        print(json.dumps(eval(line)), flush=True)
    except graphtide.Error as error:
        print(json.dumps(repr(error)), flush=True)
"""


@contextmanager
def feast_in(repository: Path) -> Iterator:
    command = [PYTHON, "-c", SHOWN["py"] + ANSWERING]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=repository, text=True, **pipes) as feast:

        def evaluate(expression: str):
            print(expression, file=feast.stdin, flush=True)
            return json.loads(feast.stdout.readline())

        yield evaluate
    assert feast.returncode == 0


@pytest.fixture(autouse=True)
def _needs_feast() -> None:
    if not PYTHON.exists():
        pytest.skip("this needs `make .venv/feast/.installed`")


def test_feast_serves_fresh_embeddings_with_their_marks(tmp_path: Path) -> None:
    folder, expected, ids = tmp_path / "shop", Expected(), [*IDS.tolist(), 2**63 - 1, 0]
    with local.running(folder, local.ClusterOptions(cores=1, compact=True)):
        url = load_config(folder / "cluster.json").gateway_url
        settings = SHOWN["yaml"].replace("http://127.0.0.1:7480", url)
        (tmp_path / "feature_store.yaml").write_text(settings)
        with feast_in(tmp_path) as feast, graphtide.connect(folder) as client:
            assert feast("rows")["id"] == [7, 8]
            for updates in expected.applied:
                client.write(updates)
            expected.write(client)
            eventually(lambda: min(feast(f"read({ids})")["position"]) >= expected.position)
            rows = feast(f"read({ids})")
            assert rows["id"] == ids
            served = np.array(rows["embedding"], np.float32)
            assert not expected.oracle.reference(np.array(ids)).wrong(served).any()
            assert set(rows["model"]) == {client.read([0]).model}
            assert set(rows["source_lag"]) == {0}
            eventually(lambda: feast("read([7])")["stale"] == [False])

            row = "{'id': [7], 'embedding': [[1.0]], 'position': 1, 'stale': False, 'model': ''}"
            frame = f"pandas.DataFrame({row}).assign(source_lag=0.0, time=pandas.Timestamp.now())"
            assert "not stored" in feast(f"store.write_to_online_store('graph', {frame})")
            schema = "[Field(name='id', dtype=Int64), Field(name='age', dtype=Int64)]"
            view = f"name='other', entities=[vertex], schema={schema}, source=graph.batch_source"
            assert "asks for 'age'" in feast(f"store.apply(FeatureView({view}))")

            logs = [node for node in nodes(folder).values() if "log" in node["roles"]]
            send(signal.SIGSTOP, *logs)
            eventually(lambda: feast("read([7])")["stale"] == [True])
            send(signal.SIGCONT, *logs)


@pytest.mark.parametrize("has_token", [True, False], ids=["url", "folder"])
def test_paths_are_found_from_the_repository(tmp_path: Path, has_token: bool) -> None:
    with local.running(folder := tmp_path / "shop", local.ClusterOptions(cores=1, compact=True)):
        url = load_config(folder / "cluster.json").gateway_url
        settings = SHOWN["yaml"].replace("http://127.0.0.1:7480", url if has_token else "shop")
        settings = settings if has_token else settings.replace("token_file:", "#")
        (tmp_path / "feature_store.yaml").write_text(settings)
        store = re.sub(r"FeatureStore\(.*\)", "FeatureStore(repo_path='..')", SHOWN["py"])
        command = [PYTHON, "-c", store + "\nprint(rows['id'])"]
        assert subprocess.check_output(command, cwd=folder).endswith(b"[7, 8]\n")


# Two threads read at once. It prints how long each took to be told that there is no answer.
FIRST_READS = """
import sys, time, graphtide, feast, types
from concurrent.futures import ThreadPoolExecutor
from graphtide.connectors.feast_store import GraphtideOnlineStore
store = GraphtideOnlineStore()
settings = dict(target=sys.argv[1], token_file="token", timeout_s=0.2)
config = types.SimpleNamespace(online_store=types.SimpleNamespace(**settings))
def read(_):
    began_s = time.monotonic()
    try:
        store.online_read(config, None, [], ["position"])
    except graphtide.Unavailable:
        return time.monotonic() - began_s
print(*ThreadPoolExecutor(2).map(read, range(2)))
"""


def test_the_first_reads_in_an_outage_keep_to_their_timeout(tmp_path: Path) -> None:
    (tmp_path / "token").write_text(new_admin_token(False))
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed.getsockname()[1]}"
        output = subprocess.check_output([PYTHON, "-c", FIRST_READS, url], cwd=tmp_path)
    assert max(map(float, output.split())) < 15  # connecting gives up after 30 s


# The parent's connection keeps trying a closed port. Then the child reads from a cluster.
FORKING = """
import os, sys, types, contextlib, graphtide
from graphtide.connectors.feast_store import GraphtideOnlineStore
store, view = GraphtideOnlineStore(), types.SimpleNamespace(tags={})
def read(target, timeout_s):
    settings = types.SimpleNamespace(target=target, token_file="tokens/read", timeout_s=timeout_s)
    return store.online_read(types.SimpleNamespace(online_store=settings), view, [], ["position"])
with contextlib.suppress(graphtide.Unavailable):
    read(sys.argv[1], 0.2)
if os.fork():
    os.wait()
else:
    print(read(sys.argv[2], 60), flush=True)
    os._exit(0)
"""


def test_a_process_that_is_forked_while_connecting_connects_by_itself(tmp_path: Path) -> None:
    folder = tmp_path / "shop"
    with (
        local.running(folder, local.ClusterOptions(cores=1, compact=True)),
        socket.socket() as closed,
    ):
        closed.bind(("127.0.0.1", 0))
        away = f"http://127.0.0.1:{closed.getsockname()[1]}"
        command = [PYTHON, "-c", FORKING, away, load_config(folder / "cluster.json").gateway_url]
        assert subprocess.check_output(command, cwd=folder) == b"[]\n"


# One store reads a vertex. Another, which reads none, must then be unwilling to go back.
TWO_STORES = """
import sys, types, graphtide
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from graphtide.connectors.feast_store import GraphtideOnlineStore
settings = types.SimpleNamespace(target=sys.argv[1], token_file=None, timeout_s=60)
config, view = types.SimpleNamespace(online_store=settings), types.SimpleNamespace(tags={})
first, second = GraphtideOnlineStore(), GraphtideOnlineStore()
second.online_read(config, view, [], ["position"])
key = EntityKey(entity_values=[{"int64_val": 7}])
while not first.online_read(config, view, [key], ["position"])[0][1]["position"].int64_val:
    pass
second.online_read(config, view, [], ["position"])
print(*(each._connection.client(settings).seen() for each in (first, second)))
"""


def test_no_store_goes_below_what_another_in_its_process_has_read(tmp_path: Path) -> None:
    folder = tmp_path / "shop"
    with local.running(folder, local.ClusterOptions(cores=1, compact=True)):
        with graphtide.connect(folder) as client:
            client.add_edges([7], [8])
        first, second = subprocess.check_output([PYTHON, "-c", TWO_STORES, folder]).split()
    assert first == second


# A store for each cluster reads a vertex in turn.
A_STORE_FOR_EACH = """
import sys, types
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from graphtide.connectors.feast_store import GraphtideOnlineStore
key, view = EntityKey(entity_values=[{"int64_val": 7}]), types.SimpleNamespace(tags={})
for target in sys.argv[1:]:
    settings = types.SimpleNamespace(target=target, token_file=None, timeout_s=60)
    config = types.SimpleNamespace(online_store=settings)
    [(_, row)] = GraphtideOnlineStore().online_read(config, view, [key], ["position"])
    print(row["position"].int64_val)
"""


def test_a_store_does_not_wait_for_what_was_read_in_another_cluster(tmp_path: Path) -> None:
    """The two have one key, as when a copy has been given an identity of its own."""
    folders = [tmp_path / "shop", tmp_path / "copy"]
    options = local.ClusterOptions(cores=1, compact=True, partitioner=PARTITIONER)
    with local.running(folders[0], options), local.running(folders[1], options):
        with graphtide.connect(folders[0]) as client:
            client.read([7], at_least=max(client.add_edges([7], [8]) for _ in range(20)))
        output = subprocess.check_output([PYTHON, "-c", A_STORE_FOR_EACH, *folders])
    ahead, behind = map(int, output.split())
    assert behind < ahead


# It forks at each line that a read runs in the store. Each child reads, and must time out.
FORKING_AT_EACH_LINE = """
import os, signal, sys, types, contextlib, graphtide
from graphtide.connectors import feast_store
store, view = feast_store.GraphtideOnlineStore(), types.SimpleNamespace(tags={})
settings = types.SimpleNamespace(target=sys.argv[1], token_file="token", timeout_s=0.01)
def read():
    with contextlib.suppress(graphtide.Unavailable):
        store.online_read(types.SimpleNamespace(online_store=settings), view, [], ["position"])
def fork(frame, *_):
    if frame.f_code.co_filename != feast_store.__file__:
        return None
    if not os.fork():
        signal.alarm(60)
        read()
        os._exit(0)
    print(status := os.wait()[1], flush=True)
    if status:
        os._exit(0)
    return fork
sys.settrace(fork)
read()
os._exit(0)
"""


def test_a_process_that_is_forked_during_a_read_inherits_no_lock(tmp_path: Path) -> None:
    (tmp_path / "token").write_text("read-0")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        away = f"http://127.0.0.1:{closed.getsockname()[1]}"
        output = subprocess.check_output([PYTHON, "-c", FORKING_AT_EACH_LINE, away], cwd=tmp_path)
    assert set(output.split()) == {b"0"}


# Exit handlers run last to first, so this waits for the threads once the client has been stopped.
WAITING_AT_EXIT = """
import atexit, threading
atexit.register(lambda: [each.join(10) for each in threading.enumerate() if each.daemon])
"""


def test_a_process_that_is_still_connecting_exits_quietly(tmp_path: Path) -> None:
    (tmp_path / "token").write_text(new_admin_token(False))
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed.getsockname()[1]}"
        command = [PYTHON, "-c", WAITING_AT_EXIT + FIRST_READS, url]
        assert b"Traceback" not in subprocess.run(command, cwd=tmp_path, capture_output=True).stderr
