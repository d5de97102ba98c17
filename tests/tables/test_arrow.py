"""Tables, data frames and JSON objects come to the same batch as NumPy columns do."""

import subprocess
import sys

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from graphtide import InvalidInput, Updates
from graphtide.client.inputs import as_updates
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import MAX_ID, check, encode
from graphtide.tables.json_updates import Update, updates_from_objects
from tests.connectors.forms import as_lines, as_table
from tests.protocol.schemas import FOLLOWS, RATES, TYPED

SCHEMA = Schema(2)
ODD = 2**53 + 1  # which no float64 holds
MIXED = Updates(
    [0, 2, 1, 3], [MAX_ID, ODD, 1, 2], [ODD, 0, 5, 0], [255, 0, 1, 0], np.arange(8.0).reshape(4, 2)
)


def record(given: object) -> bytes:
    return encode(check(as_updates(given, SCHEMA), SCHEMA))


def from_json(*lines: bytes) -> Updates:
    return updates_from_objects([msgspec.json.decode(x, type=Update) for x in lines], SCHEMA)


def test_every_form_gives_the_same_record() -> None:
    table = as_table(MIXED)
    frame = table.to_pandas(
        types_mapper={pa.int64(): pd.Int64Dtype(), pa.uint8(): pd.UInt8Dtype()}.get
    )
    names = ["add_edge", "set_features", "remove_edge", "remove_vertex"]
    forms = [
        table,
        table.to_batches()[0],
        pa.concat_tables([table[:1], table[1:]]),
        frame,
        frame.assign(op=names, time="not used"),
        frame.assign(op=pd.Categorical(names)),
        from_json(*as_lines(MIXED)),
    ]
    assert [record(form) for form in forms] == [record(MIXED)] * len(forms)
    assert record(table[:0]) == record(from_json()) == record(Updates([], []))


def test_every_form_gives_the_same_typed_record() -> None:
    rows = [
        {"op": 0, "src": 1, "dst": 2, "kind": RATES, "attributes": 4.5},
        {"op": 2, "src": 1, "type": "movie", "features": [1.0, 2.0, 3.0]},
        {"op": 1, "src": 3, "dst": 4, "kind": FOLLOWS},
        {"op": 2, "src": 1, "type": "user", "features": [5.0]},
    ]
    frame = pd.DataFrame(rows).astype({"dst": "Int64"})
    joined = ["__".join(row["kind"]) if "kind" in row else None for row in rows]
    objects = msgspec.json.decode(msgspec.json.encode(rows), type=list[Update])
    names = ("op", "src", "dst", "kind", "features", "attributes", "type")
    forms = [
        Updates(*([row.get(name, 0 if name == "dst" else None) for row in rows] for name in names)),
        updates_from_objects(objects, TYPED),
        frame,
        frame.assign(kind=pd.Categorical(joined)),
    ]
    assert len({encode(check(as_updates(form, TYPED), TYPED)) for form in forms}) == 1


def test_the_files_of_a_graph_need_no_op() -> None:
    assert record(pd.DataFrame({"src": [1], "dst": [ODD]})) == record(Updates([0], [1], [ODD]))
    vertices = pa.table({"id": [1], "features": pa.array([[3, 4]], pa.list_(pa.float32(), 2))})
    assert record(vertices) == record(Updates([2], [1], features=[[3, 4]]))


@pytest.mark.parametrize(
    ("table", "complaint"),
    [
        (pd.DataFrame({"op": [0, 3], "src": [1, 2], "dst": [ODD, None]}), "dtype Int64"),
        (pd.DataFrame({"src": [1, "a"], "dst": [1, 2]}), "cannot be made an Arrow table"),
        (pa.table({"src": [1, 2], "dst": [1, None]}), "row 1: dst is null"),
        (pa.table({"src": [1, -2], "dst": [1, 1]}), "row 1: src is -2"),
        (pa.table({"src": [1], "dst": [2], "edge_attr": [[1]]}), "edge_attr looks meant for"),
        (pa.table({"src": [1], "dst": [2], "features": [[1, 2]]}), "features looks meant for"),
        (pa.table({"id": [1], "features": [[1, 2]], "type": ["a"]}), "'type' would not be used"),
        (pa.table({"dst": [1]}), "one column named src"),
        (pa.table({"op": ["add_edge", "add"], "src": [1, 2], "dst": [1, 2]}), "row 1: op must"),
        (pa.table({"id": [1, 2], "features": [[1, 2], [1]]}), "row 1: features have width 1"),
        (pa.table({"id": [1, 2], "features": [[1, 2], [1, None]]}), "row 1: features must be fin"),
        (pa.table({"id": [1], "features": [[1, 2, 3]]}), "row 0: features have width 3"),
        (pa.table({"id": [1], "features": [12]}), "lists of numbers"),
    ],
)
def test_a_bad_table_is_refused(table: object, complaint: str) -> None:
    with pytest.raises(InvalidInput, match=complaint):
        record(table)


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        (b'{"src": "9223372036854775808", "dst": 1}', "row 1: src is 9223372036854775808"),
        (b'{"src": 1, "op": "set_features", "features": [1]}', "row 1: features have width 1"),
        (b'{"src": 1, "dst": 1, "kind": "rates"}', "row 1: this graph has no types of edge"),
        (b'{"src": 1, "dst": 1, "attributes": 2}', "row 1: the model uses no attributes"),
        (b'{"src": 1, "op": 2, "features": [1, 1e300]}', "row 1: features must be finite"),
    ],
)
def test_a_bad_object_is_refused(line: bytes, complaint: str) -> None:
    with pytest.raises(InvalidInput, match=complaint):
        record(from_json(b'{"src": 1, "dst": 2}', line))


def test_the_client_needs_neither_arrow_nor_pandas_for_columns() -> None:
    program = (
        "import sys, graphtide; from graphtide.client.inputs import as_updates;"
        "graphtide.connect; as_updates(graphtide.Updates([], []), None);"
        "assert not {'pyarrow', 'pandas'} & sys.modules.keys()"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
