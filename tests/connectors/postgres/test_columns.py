"""Whole columns give what the stream's code gives for each row: updates, checksums and refusals."""

import random
from collections import Counter
from collections.abc import Iterator
from contextlib import closing

import numpy as np
import pytest

from graphtide import InvalidInput
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.postgres import columns
from graphtide.connectors.postgres.columns import read_columns
from graphtide.connectors.postgres.connection import Database, connect, read_url
from graphtide.connectors.postgres.first_copy import converted
from graphtide.connectors.postgres.tables import find_tables, reading, select
from graphtide.connectors.rows import BatchBuilder, Row
from graphtide.protocol.schema import KeepRule, Schema
from graphtide.protocol.type_names import joined_name
from graphtide.protocol.updates import Batch, decode, slices_of
from tests.connectors.databases import open_server
from tests.protocol.schemas import TYPED

TIMED = Schema(3, keep=(KeepRule(latest=1),))
TEXT = Schema(3, text_types=(0,))
# By column: its type, its usual values, and its odd ones.
CELLS = {
    "a": ("bigint", ["0", "7", "9223372036854775807"], ["-1", None]),
    "b": ("int", ["1", "22", None], ["-5"]),
    "digits": ("text", ["12", "007"], ["0x10", "+1", "", " 1", "9" * 19, "0" * 20, "\u0661", None]),
    "name": ("text", ["\ufeffa", 'q"\\,', "l\r\nm\n", "\\.", "NULL", "é", None], ["", "n" * 256]),
    "u": ("uuid", ["A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"], [None]),
    "tz": (
        "timestamptz",
        ["2026-01-31 12:00:00.123999+05", "1969-12-31 23:59:59.9999Z", "0001-01-01 00:00Z"],
        ["infinity", "2200-01-01 00:00Z", "0044-03-15 BC", "12000-01-01", None],
    ),
    "ts": ("timestamp", ["2026-01-31 12:00:00.5"], ["-infinity"]),
    "day": ("date", ["2026-01-31"], [None]),
    "x": ("real[]", ["{0.1,-0}", "{1e-45,7.038531e-26}"], ["{}", "{1,NULL}", "{{1,2}}", "{1}"]),
    "y": ("numeric", ["0.1", "-3", "1e-60"], ["NaN", "10001", "1e60", None]),
    "flag": ("bool", ["t", "f"], [None]),
    "kind": ("smallint", ["0", "255"], ["256", None]),
    "relation": ("text", [joined_name(TYPED.edge_types[2])], ["other", None]),
    "n": ("int", ["1", "2", None], ["3"]),
}
CASES = {
    "plain": (Schema(3), [EdgeMapping(src="a", dst="b", kind_column="kind")]),
    "digits": (Schema(3), [EdgeMapping(src="digits", dst="a", kind=2)]),
    "text": (TEXT, [EdgeMapping(src="name", dst="u"), VertexMapping(id="u", features=["x", "y"])]),
    "features": (Schema(3), [VertexMapping(id="a", features=["x", "flag"])]),
    "unit": (TIMED, [EdgeMapping(table="t", src="a", dst="b", time="digits", time_unit="s")]),
    **{x: (TIMED, [EdgeMapping(table="t", src="a", dst="b", time=x)]) for x in ("tz", "ts", "day")},
    "typed": (TYPED, [EdgeMapping(src="n", dst="b", kind_column="relation", attributes=["x"])]),
    "filters": (
        Schema(3),
        [
            EdgeMapping(src="a", dst="b", where="n < 2 and name is not null"),
            VertexMapping(id="a", features=["flag", "x"], where="flag and name <> 'é'"),
        ],
    ),
}


@pytest.fixture(scope="module")
def database() -> Iterator[Database]:
    """The first rows have only usual values."""
    choices = random.Random(0)
    with open_server() as server, closing(connect(read_url(server.url))) as database:
        database.execute(f"CREATE TABLE t ({', '.join(f'{n} {x[0]}' for n, x in CELLS.items())})")
        with database.cursor().copy("COPY t FROM STDIN") as copy:
            for number in range(3000):
                pools = (x[1 + (number > 500 and choices.random() < 0.02)] for x in CELLS.values())
                copy.write_row(list(map(choices.choice, pools)))
        yield database


@pytest.mark.parametrize("case", CASES)
def test_columns_and_rows_agree(database: Database, case: str, monkeypatch) -> None:
    monkeypatch.setattr(columns, "FEW_ROWS", 1)
    schema, entries = CASES[case]
    [table] = find_tables(database, {"t": list[MappingEntry](entries)})
    names, out = table.mapper.columns, BatchBuilder(schema)

    def outcome(rows: list[Row], batches: list[Batch], total: int) -> tuple:
        problems = []
        for row in rows:
            try:
                table.mapper.change(None, row, out)
            except InvalidInput as error:
                problems.append(str(error))
        batches = [*batches, decode(out.take(out.length()), schema)]
        updates = (one for each in batches for one in slices_of(each, schema, 1))
        as_bytes = Counter(tuple(np.asarray(part).tobytes() for part in each) for each in updates)
        return as_bytes, problems, total + sum(map(table.checksum, rows))

    found = database.execute(select(table, names)).pgresult
    rows = [{x: found.get_value(at, n) for n, x in enumerate(names)} for at in range(found.ntuples)]
    with reading(database, [table]):
        blocks = list(read_columns(database, table, 100, [], lambda block: block))
    parts = [part for each in blocks for part in each.divided(lambda x: converted(out, x))]
    singles = [part for part in parts if isinstance(part, dict)]
    wholes = [part for part in parts if not isinstance(part, dict)]
    by_columns = [batch for batches, _ in wholes for batch in batches]
    expected = outcome(rows, [], 0)
    assert outcome(singles, by_columns, sum(total for _, total in wholes)) == expected
    assert expected[0] and expected[1], expected[1][:1]
    assert not any(isinstance(part, dict) for part in parts[:5]), "usual rows go by columns"


def test_large_values_end_a_block_before_its_count_does(database: Database) -> None:
    database.execute("""CREATE TABLE photos AS
        SELECT a, repeat('x', 1000000) photo FROM generate_series(1, 100) a""")
    entry = EdgeMapping(src="a", dst="a", where="photo is not null")
    [table] = find_tables(database, {"photos": [entry]})
    with reading(database, [table]):
        counts = list(read_columns(database, table, 10_000, [], len))
    assert sum(counts) == 100 and max(counts) < 50
