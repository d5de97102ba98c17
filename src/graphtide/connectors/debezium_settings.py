"""The mapping's [debezium] section: what a right graph relies on, and no topic can show."""

from collections.abc import Iterable
from typing import NamedTuple

from graphtide.protocol.errors import InvalidInput

SNAPSHOT_MODE = "snapshot.mode"
TYPES_CHANGE = "column_types_change"
WITHOUT_SNAPSHOT = ("no_data", "never", "schema_only")


class _Setting(NamedTuple):
    name: str
    safe_values: tuple[str, ...]
    otherwise: str

    def line(self) -> str:
        value = self.safe_values[0]
        text = value if value == "false" else f'"{value}"'
        return f"{self.name} = {text}  # or else {self.otherwise}"


_ALWAYS = (
    _Setting("skipped.operations", ("none",), "the rows of a truncated table stay"),
    _Setting("value.converter.replace.null.with.default", ("false",), "a null becomes the default"),
    _Setting(
        SNAPSHOT_MODE,
        ("initial", "initial_only", *WITHOUT_SNAPSHOT),
        "Debezium may go on after it has missed deletes",
    ),
    _Setting(
        "unlogged_deletes",
        ("false",),
        "rows stay that go with a partition, by MySQL's ON DELETE CASCADE, or under REPLICA "
        "IDENTITY USING INDEX",
    ),
)
_FOR_SHARED_TYPES = _Setting(
    "ids_move_between_topics", ("false",), "the old topic's delete may zero the new row"
)
_WITHOUT_SCHEMAS = _Setting(TYPES_CHANGE, ("false",), "a key or a time changes its unit unseen")


def section(settings: Iterable[_Setting] = (*_ALWAYS, _WITHOUT_SCHEMAS)) -> str:
    """As a mapping has it."""
    return "".join(f"{line}\n" for line in ["[debezium]", *map(_Setting.line, settings)])


def check_settings(given: dict[str, str], has_shared_type: bool) -> None:
    """Raises `InvalidInput`. A type is shared if several topics have its vertices."""
    known = (*_ALWAYS, _FOR_SHARED_TYPES, _WITHOUT_SCHEMAS)
    if unknown := given.keys() - {each.name for each in known}:
        names = ", ".join(each.name for each in known)
        raise InvalidInput(f"in [debezium], {min(unknown)!r} is not one of {names}")
    needed = (*_ALWAYS, _FOR_SHARED_TYPES) if has_shared_type else _ALWAYS
    if missing := [each for each in needed if given.get(each.name) not in each.safe_values]:
        raise InvalidInput(
            "a topic does not show how Debezium is set up, and its defaults give a wrong graph. "
            "Make these true of Debezium and its database, and then put them in the mapping:\n"
            + section(missing).rstrip()
        )
