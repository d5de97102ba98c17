"""A row that some column marks as deleted is not added from a record, or a file that was begun."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from graphtide.connectors.begun_files import refuse_marked_rows
from graphtide.connectors.change_markers import refuse_marked
from graphtide.connectors.files import open_input
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.tables.column_choices import ColumnChoices

SCHEMA = Schema(2)
BEGUN = ColumnChoices(is_begun=True)
NOON = datetime(2024, 5, 1, 12, tzinfo=UTC)
MARKERS: dict[str, list[Any]] = {  # a row that exists, and one that must not be added
    "Op": ["I", "D"],
    "__op": ["r", "u"],
    "__deleted": ["false", "true"],
    "_fivetran_deleted": [False, True],
    "_fivetran_active": [True, False],
    "_ab_cdc_deleted_at": [None, "2024-05-01T12:00:00Z"],
    "_change_type": ["insert", "update_preimage"],
    "_CHANGE_TYPE": ["INSERT", "UPSERT"],
    "_hoodie_operation": ["I", "-U"],
    "_hoodie_is_deleted": [None, True],
    "METADATA$ACTION": ["INSERT", "DELETE"],
    "__$operation": [None, 1],
    "header__change_oper": ["I", "B"],
    "operationType": ["insert", "invalidate"],
    "eventName": ["INSERT", "REMOVE"],
    "type": ["insert", "delete"],
    "action": ["click", "D"],
    "status": ["ok", "Deleted"],
    "deletedAt": [datetime(1970, 1, 1, tzinfo=UTC), NOON],
    "ISDELETED": [0, 1],
    "del_flag": ["N", "Y"],
    "is_active": [1.0, 0.0],
    "dbt_valid_to": [None, NOON],
    "_sign": [1, -1],
    "Sign": [1, -1],
    "__rowMarker__": [0, 2],
    "operation": ["I", "D"],
    "flag": ["I", "U"],
    "change_ind": ["I", "D"],
    "record_status": ["new", "updated"],
    "dms_action": ["I", "D"],
    "event_type": ["follow.created", "follow.deleted"],
    "unfollowed_at": [None, NOON],
    "source_metadata": [{"is_deleted": False, "lsn": 1}, {"is_deleted": True, "lsn": 2}],
    "_meta": [{"op": "c"}, {"op": "d"}],
    "never_heard_of": ["insert", " DELETE "],
}
ORDINARY: dict[str, list[Any]] = {
    "created_at": [NOON, NOON],
    "_ab_cdc_updated_at": [NOON, None],
    "op_ts": [NOON, NOON],
    "note": ["delete", "I deleted it"],
    "other_text": ["to be deleted soon", None],
    "grade": ["A", "D"],
    "action": ["click", "view"],
    "status": [200, -1],
    "Status": ["inactive", "updated"],
    "state": ["-", "archived"],
    "event_type": ["cart", "remove_from_cart"],
    "operation": ["transfer", "withdrawal"],
    "method": ["GET", "DELETE"],
    "mode": ["D", "U"],
    "current": [1.5, 0.0],
    "price_change": ["-1", "-"],
    "deletions": [0, 12],
    "flag": [True, False],
    "operator": ["ann", "bob"],
    "delivered": [True, False],
    "delta": [-1, 1],
    "num_deleted_posts": [3, 4],
    "deleted_items": [[1], [2]],
    "digest": [b"\xff\xfe", b"\x80"],
    "place": [{"x": 1.0, "city": "Oslo"}, None],
}


def edges(**others: list[Any]) -> pa.Table:
    return pa.table({"src": [1, 2], "dst": [3, 3], **others})


def as_file(table: pa.Table, folder: Path) -> Any:
    pq.write_table(table, folder / "0.parquet")
    with open_input(folder / "0.parquet", BEGUN) as source:
        return source.peek(source.fill(10), SCHEMA).src


def as_records(table: pa.Table, _: Path) -> Any:
    for row in table.to_pylist():
        refuse_marked(row, is_edge=True, used=("src", "dst"))
    return table["src"].to_numpy()


WAYS = pytest.mark.parametrize("read", [as_file, as_records])


@WAYS
def test_a_marked_row_is_refused_and_its_column_named(read: Any, tmp_path: Path) -> None:
    for name, cells in MARKERS.items():
        assert read(edges(**{name: cells})[:1], tmp_path).tolist() == [1], name
        with pytest.raises(InvalidInput, match="may mark a row as deleted") as refusal:
            read(edges(**{name: cells}), tmp_path)
        assert name in str(refusal.value)


@WAYS
def test_ordinary_columns_stop_nothing(read: Any, tmp_path: Path) -> None:
    assert read(edges(**ORDINARY), tmp_path).tolist() == [1, 2]


@WAYS
def test_a_marker_is_seen_among_long_text(read: Any, tmp_path: Path) -> None:
    with pytest.raises(InvalidInput, match="x is 'delete'"):
        read(edges(x=["long " * 1000, "delete"]), tmp_path)


def test_a_marker_within_a_struct_is_read_across_row_groups(tmp_path: Path) -> None:
    pq.write_table(edges(meta=[{"op": "c"}, {"op": "d"}]), tmp_path / "0.parquet", row_group_size=1)
    with (
        open_input(tmp_path / "0.parquet", BEGUN) as source,
        pytest.raises(InvalidInput, match="is 'd'"),
    ):
        source.peek(source.fill(10), SCHEMA)


def test_a_marker_is_seen_however_arrow_stores_it() -> None:
    views, fixed = (pa.array([b"I", b"D"], each) for each in (pa.binary_view(), pa.binary(1)))
    for cells in views, fixed, pc.run_end_encode(pa.array(["I", "D"])):
        with pytest.raises(InvalidInput, match="row 1: action is 'D'"):
            refuse_marked_rows([0, 0], pa.table({"action": cells}), {})


def test_an_updated_vertex_is_set_and_a_deleted_one_is_refused(tmp_path: Path) -> None:
    vertices = {"id": [1, 2], "features": [[1.0, 2.0]] * 2}
    assert len(as_file(pa.table(vertices | {"Op": ["I", "U"]}), tmp_path)) == 2
    with pytest.raises(InvalidInput, match="Op is 'D'"):
        as_file(pa.table(vertices | {"Op": ["I", "D"]}), tmp_path)


def test_a_marked_row_that_removes_its_edge_is_applied(tmp_path: Path) -> None:
    table = edges(OP=["ADD_EDGE", "REMOVE_EDGE"], is_deleted=[False, True])
    assert as_file(table, tmp_path).tolist() == [1, 2]


def test_a_marker_in_a_folders_name_counts(tmp_path: Path) -> None:
    (folder := tmp_path / "_change_type=delete").mkdir()
    with pytest.raises(InvalidInput, match="_change_type is 'delete'"):
        as_file(edges(), folder)
    (folder / "0.jsonl").write_text('{"src": 1, "dst": 2}\n')
    with (
        open_input(folder / "0.jsonl", BEGUN) as source,
        pytest.raises(InvalidInput, match="_change_t"),
    ):
        source.peek(source.fill(10), SCHEMA)
