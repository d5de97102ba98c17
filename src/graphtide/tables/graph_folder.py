"""Which of the files in a graph's folder are its tables, judged by their names alone.

Within `vertices/` and `edges/`, each name is a file to read or one that is known to hold no rows.
Anything else is refused, since it could be rows that we would miss, or a log which says that some
of the files are dead. Beside those two folders, other data may lie, and is reported.

A folder's name ends in a slash here. So a listing may come from a disk or from a bucket.
"""

import re
import tomllib
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import no_such_folder, type_folders
from graphtide.tables import text_tables
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices

TABLES = ("vertices", "edges")
COLUMNS_FILE = "columns.toml"

_EXPORT = "Read the table with its own tool, and write its rows as plain Parquet files"
_LOGS = {  # that tell a table's live files from its dead ones
    "_delta_log/": "a Delta table",
    "_spark_metadata/": "the output of a Spark stream",
    ".hoodie/": "a Hudi table",
    "metadata/": "an Iceberg table",
    "_orc_acid_version": "a transactional Hive table",
}
_UNFINISHED = re.compile(r"_temporary/|\.(hive|spark)-staging.*|.*\.inprogress.*|.*\._COPYING_")
_NO_ROWS = re.compile(
    r"_SUCCESS|_(common_)?metadata|_(started|committed)_\w+|.*_\$folder\$"
    r"|(README|LICEN[CS]E|NOTES?|CHANGELOG|requirements)(\.\w+)?|_?schema\.\w+|(MD5|SHA\d+)SUMS"
    r"|.*\.(md|rst|pdf|png|py|ipynb|r|sh|sql|log|crc|md5|sha\d*|swp)|\.~lock\..*|~\$.*"
    r"|\._.*|\.DS_Store|\.(git)?keep|\.git(ignore|attributes)|Thumbs\.db|desktop\.ini"
    r"|\.ipynb_checkpoints/|__pycache__/",
    re.I,
)
_TRANSACTION = re.compile(r"(?:^_started_|^_committed_|-tid-)(\d+)")  # of Databricks
_DATA = re.compile(
    r".*\.(parquet|parq|pqt?|[ct]sv|txt|edges|edgelist|el|mtx|jsonl|ndjson|arrow|feather|orc|avro"
    r"|np[yz])(\.\w+)?|(part-)?\d[\d_-]*",
    re.I,
)
_LIKE_A_TABLE = re.compile(
    r"(vertices|nodes|edges|links|relationships)(?![a-z]).*|(vertex|node|edge)([./].*)?", re.I
)
_STRAY_DEPTH = 3  # of folders, in which data is looked for

Children = Callable[[str], list[str]]
"""The names in a folder, given its path within the graph's, which is empty or ends in a slash."""


def children_on_disk(folder: Path) -> Children:
    def children(within: str) -> list[str]:
        try:
            return [each.name + "/" * each.is_dir() for each in (folder / within).iterdir()]
        except OSError as error:
            raise InvalidInput(f"cannot list {folder / within}: {error.strerror}") from error

    return children


def table_files(graph: str, children: Children, schema: Schema) -> list[str]:
    """The paths to read, within the graph's folder and in order. Raises `InvalidInput`."""
    names = children("")
    refuse_logs(graph, set(names) - {"metadata/"})
    files = []
    for table in TABLES:
        if table in names:
            raise InvalidInput(f"{graph}/{table}: this must be a folder of .parquet files")
        if f"{table}/" in names:
            for folder in _folders_of(graph, table, children, schema):
                files += [
                    folder + each for each in _data_files(f"{graph}/{folder}", children(folder))
                ]
    has_both = all(f"{table}/" in names for table in TABLES)
    for name in other_data(children):
        if _LIKE_A_TABLE.fullmatch(name) or not has_both:
            raise InvalidInput(
                f"{graph}/{name.rstrip('/')} would not be loaded. A graph needs its files in "
                "vertices/ and edges/: move it into one of them, or out of the graph's folder"
            )
    if not any(f"{table}/" in names for table in TABLES):
        raise InvalidInput(f"{graph}: a graph needs vertices/*.parquet or edges/*.parquet")
    return files


def column_choices(folder: Path, schema: Schema) -> Callable[[str], ColumnChoices]:
    """For each path of `table_files`. A type's section, such as ["vertices/user"], comes first."""
    path, found = folder / COLUMNS_FILE, {}
    typed = (f"{table}/{each}" for table in TABLES for each in type_folders(table, schema))
    known = [*TABLES, *(typed if schema.is_typed else ())]
    try:
        document = tomllib.loads(path.read_text("utf-8-sig")) if path.exists() else {}
        sections = msgspec.convert(document, dict[str, dict[str, bool | str | list[str]]])
        for section, fields in sections.items():
            if section not in known:
                raise InvalidInput(f"[{section}] is not one of {', '.join(known)}")
            has_header = msgspec.convert(fields.pop("header", None), bool | None)
            names = msgspec.convert(fields, dict[str, str | list[str]])
            lists = {key: [each] if isinstance(each, str) else each for key, each in names.items()}
            ignored = lists.pop("ignore", [])
            found[section] = ColumnChoices.of(lists, ignored, has_header=has_header)
            if found[section].counts_rows:
                raise InvalidInput("row numbers begin again in each file: use `graphtide ingest`")
    except (OSError, ValueError, msgspec.ValidationError, InvalidInput) as error:
        raise InvalidInput(f"{path}: {error}") from error

    def choices_for(name: str) -> ColumnChoices:
        table = name.partition("/")[0]
        choices = found.get(name.rpartition("/")[0], found.get(table, NO_CHOICES))
        choices = choices.for_schema(schema) if table == "edges" else choices.for_ids(schema)
        return choices._replace(table=table, syntax="toml")

    return choices_for


def other_data(children: Children) -> list[str]:
    """What lies beside the tables, and looks like data."""

    def holds_data(path: str, depth: int) -> bool:
        name = path.rstrip("/").rpartition("/")[2]
        if name.startswith(".") or _NO_ROWS.fullmatch(name):
            return False
        if not path.endswith("/"):
            return bool(_DATA.fullmatch(name))
        try:
            within = children(path) if depth < _STRAY_DEPTH else []
        except InvalidInput:  # such as lost+found
            return bool(_LIKE_A_TABLE.fullmatch(name))
        return any(holds_data(path + each, depth + 1) for each in within)

    return sorted(each for each in children("") if each[:-1] not in TABLES and holds_data(each, 0))


def refuse_logs(folder: str, names: Collection[str]) -> None:
    """Raise `InvalidInput` if a folder with these names is a table whose files are not its rows."""
    for name in sorted(_LOGS.keys() & names):
        raise InvalidInput(
            f"{folder.rstrip('/')} is {_LOGS[name]}: only {name} tells which of its files and rows "
            f"are live. {_EXPORT}"
        )


def refuse_managed(file: Path) -> None:
    """Likewise for the folders that a file really lies in, up to where its table would begin."""
    for folder in file.resolve().parents:
        is_iceberg = any((folder / "metadata").glob("*.metadata.json*"))
        found = [name for name in _LOGS if name != "metadata/" and (folder / name).exists()]
        refuse_logs(str(folder), found + ["metadata/"] * is_iceberg)
        if "=" not in folder.name and folder.name != "data" and not folder.name.isdecimal():
            return


def _folders_of(graph: str, table: str, children: Children, schema: Schema) -> list[str]:
    if not schema.is_typed:
        return [f"{table}/"]
    names = set(children(f"{table}/"))
    known = sorted(each for each in type_folders(table, schema) if f"{each}/" in names)
    # A type may have a name that would otherwise mean something, such as Iceberg's `metadata`.
    for name in _with_rows(f"{graph}/{table}/", names - {f"{each}/" for each in known}):
        reason = no_such_folder(table, name.rstrip("/"), schema)
        raise InvalidInput(f"{graph}/{table}/{name.rstrip('/')}: {reason}")
    return [f"{table}/{name}/" for name in known]


def _data_files(folder: str, names: list[str]) -> list[str]:
    files = _with_rows(folder, names)
    is_text = not any(name.endswith(".parquet") for name in files)  # or they may be its source
    for name in files:
        is_ours = text_tables.NAME.fullmatch(name) if is_text else name.endswith(".parquet")
        if name.startswith((".", "_")) or not is_ours:
            raise InvalidInput(
                f"{folder}{name.rstrip('/')}: only .parquet files directly in {Path(folder).name}/ "
                "are read, or else only .csv, .tsv and .txt files. Rename it, or move it away"
            )
    _require_one_commit(folder, names)
    return files


def _with_rows(folder: str, names: Collection[str]) -> list[str]:
    """Those that may hold some."""
    refuse_logs(folder, names)
    for name in filter(_UNFINISHED.fullmatch, names):
        raise InvalidInput(
            f"{folder}{name.rstrip('/')}: the job that writes this table is running, or has failed"
        )
    return sorted(name for name in names if not _NO_ROWS.fullmatch(name))


def _require_one_commit(folder: str, names: Iterable[str]) -> None:
    """Databricks leaves the files of failed and replaced jobs, and its markers say which count."""
    found = {name: match[1] for name in names if (match := _TRANSACTION.search(name))}
    numbers = set(found.values())
    if any(name.startswith("_") for name in found) and (
        len(numbers) > 1 or f"_committed_{min(numbers)}" not in found
    ):
        raise InvalidInput(
            f"{folder.rstrip('/')}: its _started_ and _committed_ files show several jobs, or an "
            f"unfinished one, so some of its files may be dead. {_EXPORT}, in a new folder"
        )
