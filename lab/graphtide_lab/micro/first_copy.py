"""How many rows a second PostgreSQL's first copy takes, beside a bare COPY of the same columns.

python -m graphtide_lab.micro.first_copy [CASE ...] [--rows N] [--turns N] [--python PROGRAM ...]

Run it from the repository's root. Each turn starts a cluster of one worker, and times the connector
from its slot until it streams, when the whole copy is saved. Each `--python` is the interpreter of
an installation to time. Some vertices are then compared with the table.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import torch
from torch_geometric.nn import GraphSAGE

import graphtide
from tests.connectors.databases import Server, open_server

ROWS_PER_VERTEX = 20
TIME = "now() - random() * interval '30 days'"


class Case(NamedTuple):
    id: str  # in SQL, of the number `{}`
    has_times: bool = False
    width: int = 0  # of its features, if it has those and no edges


INTEGER, UUID = "abs(hashint8extended({}, 0))", "md5(({})::text)::uuid"
CASES = {
    "integers": Case(INTEGER),
    "integers-times": Case(INTEGER, has_times=True),
    "uuids-times": Case(UUID, has_times=True),
    "features-16": Case(INTEGER, width=16),
    "features-128": Case(INTEGER, width=128),
}


def fill(server: Server, case: Case, rows: int) -> str:
    """Returns the mapping's entry."""
    if case.width:
        numbers = f"SELECT random()::real + 0 * n::real FROM generate_series(1, {case.width})"
        columns = f"{case.id.format('n')} a, ARRAY({numbers})::real[] x"
        entry = 'vertices = [{table = "t", id = "a", features = ["x"]}]'
    else:
        ends = (case.id.format(f"(random() * {rows // ROWS_PER_VERTEX})::int8") for _ in "ab")
        columns = "{} a, {} b".format(*ends) + f", {TIME} AS at" * case.has_times
        timed = ', time = "at"' * case.has_times
        entry = f'edges = [{{table = "t", src = "a", dst = "b"{timed}}}]'
    server.run(f"""CREATE TABLE t AS SELECT {columns} FROM generate_series(1, {rows}) n;
        ALTER TABLE t REPLICA IDENTITY FULL""")
    server.run("VACUUM FREEZE t")
    return entry


def bare_copy_s(server: Server) -> float:
    """As text, through the socket, to a program that does nothing with it."""
    began_s = time.monotonic()
    server.psql("SET extra_float_digits = 3; SET DateStyle = ISO; COPY t TO STDOUT CSV")
    return time.monotonic() - began_s


def check(server: Server, case: Case, folder: str) -> None:
    """Of the table's first rows and its last."""
    ends = "(SELECT a FROM t LIMIT 3) UNION (SELECT a FROM t ORDER BY ctid DESC LIMIT 3)"
    with graphtide.connect(folder) as client:
        position = client.remove_vertices(["none"] if case.id == UUID else [0], timeout=120)
        for (vertex,) in server.run(ends):
            if case.width:
                [(row,)] = server.run(f"SELECT x FROM t WHERE a = {vertex}")
                found = client.features([vertex], at_least=position, timeout=120).features
                assert (found == np.array(row, np.float32)).all()
            else:
                [(count,)] = server.run(f"SELECT count(*) FROM t WHERE '{vertex}' IN (a, b)")
                assert client.edges(vertex, at_least=position, timeout=120).count == count


def await_word(connector: "subprocess.Popen[str]", word: str) -> None:
    said = ""
    for line in connector.stderr or ():
        if word in (said := said + line):
            return
    raise RuntimeError(f"the connector has stopped: {said}")


def first_copy(server: Server, case: Case, entry: str, python: str, root: Path) -> dict[str, float]:
    command, folder = [python, "-m", "graphtide"], f"{tempfile.mkdtemp(dir=root)}/cluster"
    options = ["--model", f"{root}/model.safetensors", "--workers", "1", "--replicas", "1"]
    mapping = root / "mapping.toml"
    mapping.write_text(f'{entry}\n[postgres]\nurl = "{server.url}"\nslot = "copy"')
    subprocess.run([*command, "up", "--dir", folder, *options], check=True, capture_output=True)
    following = [*command, "ingest", "--dir", folder, "--follow", str(mapping)]
    with subprocess.Popen(following, stderr=subprocess.PIPE, text=True) as connector:
        try:
            marks = []
            for word in "copying the tables", "streaming changes":
                await_word(connector, word)
                cpu_s = sum(psutil.Process(connector.pid).cpu_times()[:2])
                marks.append(np.array([time.monotonic(), cpu_s]))
            check(server, case, folder)
        finally:
            connector.kill()
            subprocess.run([*command, "down", "--dir", folder], check=True, capture_output=True)
    server.run("SELECT pg_drop_replication_slot('copy')")
    return dict(zip(("wall_s", "cpu_s"), marks[1] - marks[0], strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--rows", type=int, default=4_000_000, help="of edges; fewer of features")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--python", action="append")
    options = parser.parse_args()
    for name in options.cases:
        case = CASES[name]
        rows = options.rows // max(1, case.width // 4)
        with tempfile.TemporaryDirectory() as root, open_server(is_newest=True) as server:
            torch.manual_seed(0)
            graphtide.export(
                GraphSAGE(case.width or 16, 16, 2).eval(),
                Path(root) / "model.safetensors",
                keep=graphtide.Keep(latest=20) if case.has_times else None,
                text_ids=case.id == UUID,
            )
            entry = fill(server, case, rows)
            for python in (options.python or [sys.executable]) * options.turns:
                bare_s, took = (
                    bare_copy_s(server),
                    first_copy(server, case, entry, python, Path(root)),
                )
                figures = {
                    "rows_per_s": round(rows / took["wall_s"]),
                    "bare_copy_rows_per_s": round(rows / bare_s),
                    "connector_cpu_us_per_row": round(took["cpu_s"] / rows * 1e6, 2),
                }
                print(
                    json.dumps({"case": name, "rows": rows, **figures, "python": python}),
                    flush=True,
                )


if __name__ == "__main__":
    main()
