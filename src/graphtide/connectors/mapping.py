"""The mapping file: which topics or tables to follow, and what their columns mean."""

import os
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from graphtide.connectors.debezium_settings import (
    SNAPSHOT_MODE,
    TYPES_CHANGE,
    WITHOUT_SNAPSHOT,
    check_settings,
)
from graphtide.connectors.row_filter import RowFilter, parse_filter
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import NO_KEEP, KeepRule, Schema
from graphtide.protocol.times import Unit
from graphtide.protocol.type_names import (
    NEEDS_KIND,
    NO_EDGE_TYPES,
    edge_type_number,
    vertex_type_number,
)
from graphtide.tables.json_updates import Kind

Format = Literal["json", "arrow", "debezium"]
Columns = Annotated[list[str], msgspec.Meta(min_length=1)]
Alias = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$")]

_EVERY_ROW = RowFilter((), "")


@dataclass(frozen=True, kw_only=True)
class MappingEntry:
    """By itself, a topic whose records are updates as a file has them."""

    topic: str | None = None
    table: str | None = None
    format: Format | None = None  # of a topic's records; JSON by default
    alias: Alias | None = None  # the cluster's name for the topic, which makes it another source
    ignore: Columns | None = None  # columns that do not mark a row as deleted
    where: str | None = None  # any other row counts as deleted
    key: Columns | None = None  # the columns of Debezium's key, which must be unique
    # False lets Debezium's updates of a key through, and gains nothing else. It is not the default
    # because a DEFERRABLE key can then lose a row in silence. Give it for any other key. See
    # journal/debezium-by-key.md.
    key_is_deferrable: bool | None = None
    # True lets through a delete from PostgreSQL whose key has a 0 or an empty text, and gains
    # nothing else. It is not the default because Debezium makes up such keys under a replica
    # identity that lacks the key. Give it for DEFAULT or FULL. See
    # journal/bugs/debezium_delete_under_an_index_identity_is_lost.md.
    replica_identity_has_key: bool | None = None

    @property
    def columns(self) -> list[str]:
        tested = (test.column for test in self.row_filter.tests) if self.where else ()
        own = [*self.key_columns, *self.number_columns]
        return own + sorted(set(tested) - set(own))

    @property
    def row_filter(self) -> RowFilter:
        return _EVERY_ROW if self.where is None else parse_filter(self.where)

    def admitted(self, row: dict[str, Any] | None) -> dict[str, Any] | None:
        """The row, unless `where` leaves it out."""
        return None if self.where and row and self.row_filter.excludes(row) else row

    @property
    def key_columns(self) -> list[str]:
        return []

    @property
    def number_columns(self) -> list[str]:
        """Those that become features or attributes."""
        return []


@dataclass(frozen=True, kw_only=True)
class EdgeMapping(MappingEntry):
    """Each row is one copy of an edge, unless either end is null."""

    src: str
    dst: str
    kind: Kind | None = None
    kind_column: str | None = None
    attributes: Columns | None = None
    time: str | None = None  # a column, if the model has `keep`
    time_unit: Unit | None = None  # if that holds numbers
    is_timeless: bool = False  # written as `time = false`: its edges get the clock's time
    # True lets a plain topic's records have keys, or Debezium's headers, and gains nothing else. It
    # is not the default because an update of a row would then add a second edge. Give it if every
    # record is a new row. See journal/bugs/known_k09_flattened_update_adds_a_second_edge.md.
    inserts_only: bool | None = None

    @property
    def key_columns(self) -> list[str]:
        return [self.src, self.dst, *filter(None, [self.kind_column, self.time])]

    @property
    def has_deletes(self) -> bool:
        """Whether its rows are a table's, which can be changed and deleted."""
        return bool(self.table) or self.format == "debezium"

    @property
    def number_columns(self) -> list[str]:
        return self.attributes or []


@dataclass(frozen=True, kw_only=True)
class VertexMapping(MappingEntry):
    """Each row holds the features of a vertex, in columns of numbers or of arrays of numbers."""

    id: str
    features: Columns
    type: str | None = None
    on_delete: Literal["zero_features", "remove_vertex"] = "zero_features"
    # True lets a plain topic be compacted, and gains nothing else. It is not the default because
    # under any other key, compaction removes a vertex's last row. Give it if each record has one
    # row, whose id is its key. See journal/bugs/known_k08_kafka_cases_that_were_assumed_away.md.
    keyed_by_id: bool | None = None

    @property
    def key_columns(self) -> list[str]:
        return [self.id]

    @property
    def number_columns(self) -> list[str]:
        return self.features


@dataclass(frozen=True)
class Mapping:
    connector: Literal["kafka", "postgres"]
    settings: dict[str, str]
    sources: dict[str, list[MappingEntry]]  # by topic or table
    beside: tuple[str, ...] = ()  # the cluster's other sources, which have other rows than these
    has_snapshot: bool = True  # whether Debezium's topics begin with all the rows of their tables
    needs_schemas: bool = True  # whether Debezium's keys and times may change their units


_BEFORE_PASSWORD = re.compile(r"postgres(ql)?://[^:@/]*:")
_UNESCAPED = re.compile(r"[@/? ]|%(?![0-9A-Fa-f]{2})")  # a password may have been escaped already
_SECTIONS = {"updates": MappingEntry, "edges": EdgeMapping, "vertices": VertexMapping}


def read_mapping(path: Path) -> Mapping:
    """Raises `InvalidInput`, which names the file and the entry."""
    try:
        return _mapping(tomllib.loads(path.read_text()))
    except (OSError, ValueError, InvalidInput) as error:
        raise InvalidInput(f"{path}: {error}") from error


def has_edges(entries: list[MappingEntry]) -> bool:
    """Whether it matters if their source is applied twice."""
    return not all(isinstance(entry, VertexMapping) for entry in entries)


def keeps_state(entries: list[MappingEntry]) -> bool:
    """Whether the connector must remember each key's edges."""
    return entries[0].format == "debezium" and has_edges(entries)


def key_of(entries: list[MappingEntry]) -> set[str]:
    """The columns of Debezium's key. A vertex's is its id."""
    return set(entries[0].key or entries[0].key_columns)


def _lacks_time(entry: MappingEntry, schema: Schema) -> bool:
    """Whether the model counts its edges by their times, and it names none."""
    if not isinstance(entry, EdgeMapping) or entry.time or not (rules := schema.keep):
        return False
    if schema.is_typed and not entry.kind_column:
        rules = (rules[edge_type_number(entry.kind, schema)],)
    return bool(set(rules) - {KeepRule()})


def may_come_to_lack_times(mapping: Mapping, schema: Schema) -> bool:
    """Whether a rollout could make `_lacks_time` true of another entry. It cannot add `keep`."""
    edges = (
        x for entries in mapping.sources.values() for x in entries if isinstance(x, EdgeMapping)
    )
    unsaid = (x for x in edges if not x.time and not x.is_timeless)
    return schema.has_times and any(not _lacks_time(x, schema) for x in unsaid)


def check_mapping(mapping: Mapping, schema: Schema) -> None:
    """Raises `InvalidInput` unless it fits the graph, before every record can be found bad."""
    for source, entries in mapping.sources.items():
        for entry in entries:
            try:
                if isinstance(entry, EdgeMapping):
                    _check_edges(entry, schema)
                    _check_time(entry, schema)
                elif isinstance(entry, VertexMapping):
                    vertex_type_number(entry.type, schema)
            except InvalidInput as error:
                raise InvalidInput(f"the mapping of {source}: {error}") from error


def _mapping(document: dict[str, Any]) -> Mapping:
    if "beside" in document:
        raise InvalidInput("`beside` belongs in the [kafka] or [postgres] section")
    _refuse_unknown(document, {"kafka", "postgres", "debezium", *_SECTIONS})
    if ("kafka" in document) == ("postgres" in document):
        raise InvalidInput("there must be either a [kafka] or a [postgres] section")
    connector: Literal["kafka", "postgres"] = "kafka" if "kafka" in document else "postgres"
    sources: dict[str, list[MappingEntry]] = {}
    for section, form in _SECTIONS.items():
        if not isinstance(entries := document.get(section, []), list):
            raise InvalidInput(f"write [[{section}]], with two brackets")
        for number, fields in enumerate(entries, 1):
            try:
                entry = _entry(msgspec.convert(fields, dict[str, Any]), form, connector)
            except (msgspec.ValidationError, InvalidInput) as error:
                raise InvalidInput(f"[[{section}]] number {number}: {error}") from error
            sources.setdefault(entry.topic or entry.table or "", []).append(entry)
    if not sources:
        raise InvalidInput("there are no [[edges]], [[vertices]] or [[updates]]")
    for name, shared in sources.items():
        _check_sharing(name, shared)
    if len({shared[0].alias or name for name, shared in sources.items()}) < len(sources):
        raise InvalidInput("an alias must differ from every other topic's name and alias")
    _check_soft_deletes([x for each in sources.values() for x in each])
    settings = msgspec.convert(document[connector], dict)
    try:
        beside = msgspec.convert(settings.pop("beside", ()), tuple[str, ...])
    except msgspec.ValidationError as error:
        raise InvalidInput(f"`beside` is a list of names: {error}") from error
    debezium = _settings(msgspec.convert(document.get("debezium", {}), dict))
    if changes := [x for shared in sources.values() for x in shared if x.format == "debezium"]:
        topics = {(each.type, each.topic) for each in changes if isinstance(each, VertexMapping)}
        check_settings(debezium, has_shared_type=len(dict(topics)) < len(topics))
    has_snapshot = debezium.get(SNAPSHOT_MODE) not in WITHOUT_SNAPSHOT
    needs_schemas = debezium.get(TYPES_CHANGE) != "false"
    return Mapping(connector, _settings(settings), sources, beside, has_snapshot, needs_schemas)


def _entry(fields: dict[str, Any], form: type[MappingEntry], connector: str) -> MappingEntry:
    _refuse_unknown(fields, set(form.__dataclass_fields__) - {"is_timeless"})
    if fields.get("time") is False:
        fields = {name: each for name, each in fields.items() if name != "time"}
        fields["is_timeless"] = True
    entry = msgspec.convert(fields, form)
    if connector == "kafka" and (not entry.topic or entry.table):
        raise InvalidInput("with [kafka], give a topic and no table")
    if connector == "postgres" and (not entry.table or entry.topic or entry.format):
        raise InvalidInput("with [postgres], give a table, and no topic or format")
    if connector == "postgres" and entry.alias:
        raise InvalidInput("alias is for topics")
    if form is MappingEntry and (entry.table or entry.format == "debezium"):
        raise InvalidInput("a table's rows are [[edges]] or [[vertices]]")
    if entry.row_filter.tests and form is MappingEntry:
        raise InvalidInput("`where` is for [[edges]] and [[vertices]]")
    if "kind" in fields and "kind_column" in fields:
        raise InvalidInput("give a kind or a kind_column, not both")
    if "time_unit" in fields and "time" not in fields:
        raise InvalidInput("time_unit goes with time, which names the column")
    if isinstance(entry, EdgeMapping) and entry.is_timeless and entry.has_deletes:
        raise InvalidInput("time = false is for topics of plain rows")
    for name in fields.keys() & {"inserts_only", "keyed_by_id"}:
        if entry.table or entry.format == "debezium":
            raise InvalidInput(f"{name} is for topics of plain rows")
    if entry.format == "debezium":
        _check_debezium(entry)
    elif fields.keys() & {"key", "key_is_deferrable", "replica_identity_has_key"}:
        raise InvalidInput(
            'key, key_is_deferrable and replica_identity_has_key go with format = "debezium"'
        )
    return entry


def _check_soft_deletes(entries: list[MappingEntry]) -> None:
    vertices = [each for each in entries if isinstance(each, VertexMapping)]
    removed = {each.type for each in vertices if each.on_delete == "remove_vertex"}
    if any(each.where and each.type in removed for each in vertices):
        raise InvalidInput(
            "vertices cannot have both `where` and remove_vertex: the rows of their edges outlive "
            "a soft delete, and would have no edges if it were undone. Leave on_delete out. The "
            "vertex then loses its features, and each edge goes when its own row does"
        )


def _check_debezium(entry: MappingEntry) -> None:
    if isinstance(entry, EdgeMapping) and not entry.key:
        raise InvalidInput(
            "Debezium's edges need key = [...]: the columns of the table's primary key, which "
            "must be the records' key too. The graph holds the last row of each key"
        )
    if isinstance(entry, VertexMapping) and (entry.key or [entry.id]) != [entry.id]:
        raise InvalidInput(
            f"Debezium's vertices must have their id, {entry.id}, as their whole key"
        )
    if isinstance(entry, VertexMapping) and entry.on_delete == "remove_vertex":
        raise InvalidInput(
            "Debezium repeats old deletes, so remove_vertex could take a vertex's newer edges. "
            "Leave on_delete out: the edges go when their own rows do"
        )


def _check_edges(entry: EdgeMapping, schema: Schema) -> None:
    widths = {each.attribute_width for each in schema.edge_types} or {schema.attribute_width}
    if schema.is_typed and not entry.kind_column:
        widths = {schema.edge_types[edge_type_number(entry.kind, schema)].attribute_width}
    elif isinstance(entry.kind, str | tuple):
        raise InvalidInput(NO_EDGE_TYPES)
    elif schema.needs_kinds and entry.kind is None and not entry.kind_column:
        raise InvalidInput(f"{NEEDS_KIND}: give `kind` or `kind_column`")
    if entry.attributes and widths == {0}:
        raise InvalidInput("the model uses no attributes of these edges: leave out `attributes`")
    if not entry.attributes and 0 not in widths:
        raise InvalidInput("the model takes attributes of these edges: list them in `attributes`")


def _check_time(entry: EdgeMapping, schema: Schema) -> None:
    if entry.time and not schema.keep:
        raise InvalidInput(NO_KEEP)
    if entry.has_deletes and _lacks_time(entry, schema):
        raise InvalidInput(
            "the model has `keep`, so name the column of each row's `time`. Without one, old rows "
            "would count as new, and deleting a row could remove the edge of another"
        )
    if not entry.is_timeless and _lacks_time(entry, schema):
        raise InvalidInput(
            "the model has `keep`, so name the column of each row's `time`, or old rows would "
            "count as new. If the rows have none, give time = false, and each edge gets the clock's"
        )


def _refuse_unknown(fields: dict[str, Any], known: set[str]) -> None:
    if unknown := fields.keys() - known:
        raise InvalidInput(f"{min(unknown)!r} is not one of {', '.join(sorted(known))}")


def _check_sharing(name: str, entries: list[MappingEntry]) -> None:
    if len({entry.format or "json" for entry in entries}) > 1:
        raise InvalidInput(f"the entries for {name} differ in their format")
    if len({entry.alias for entry in entries}) > 1:
        raise InvalidInput(f"the entries for {name} differ in their alias")
    if entries[0].format == "debezium" and any(key_of([x]) != key_of(entries) for x in entries):
        raise InvalidInput(
            f"the entries for {name} differ in Debezium's key, which is a vertex's id"
        )
    if len(entries) > 1 and not all(entry.columns for entry in entries):
        raise InvalidInput(f"{name} holds [[updates]], so it can have no other entry")


def _settings(section: dict[str, Any], prefix: str = "") -> dict[str, str]:
    """With dots put back in the names that TOML has split, and `${VARIABLE}` filled in."""
    settings: dict[str, str] = {}
    for key, value in section.items():
        if isinstance(value, dict):
            settings |= _settings(value, f"{prefix}{key}.")
        else:
            text = str(value).lower() if isinstance(value, bool) else str(value)
            settings[prefix + key] = re.sub(r"\$\{(\w+)\}", _variable, text)
    return settings


def _variable(match: re.Match[str]) -> str:
    if match[1] not in os.environ:
        raise InvalidInput(f"the environment variable {match[1]} is not set")
    value = os.environ[match[1]]
    if _BEFORE_PASSWORD.fullmatch(match.string[: match.start()]) and "@" in match.string:
        return _UNESCAPED.sub(lambda found: f"%{ord(found[0]):02X}", value)
    return value
