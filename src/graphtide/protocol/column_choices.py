"""A user's word on which of a file's columns mean what, and which mean nothing."""

import re
from collections.abc import Iterable, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import NO_KEEP, Schema

FIELDS = ("op", "src", "id", "dst", "kind", "features", "attributes", "type", "time")
ROW_NUMBER = "#"  # as the name of a column

_LISTED = ("features", "attributes")  # which may be put together from several columns
_RANGE = re.compile(r"(.+?)\.\.(.+)")


class ColumnChoices(NamedTuple):
    """A column is given by its name. Several may be given as `f*`, or as `first..last`."""

    sources: Mapping[str, Sequence[str]] = {}  # by field of an update
    ignored: Sequence[str] = ()
    has_times: bool = False  # or else `time` is one more column that is not used
    has_moments: bool = False  # for `replay`: `at` or else `time` says when each row happened

    @staticmethod
    def of(
        sources: Mapping[str, Sequence[str]], ignored: Iterable[str], has_moments: bool = False
    ) -> "ColumnChoices":
        """Raises `InvalidInput`."""
        fields = (*FIELDS, "at") if has_moments else FIELDS
        if unknown := sources.keys() - fields:
            raise InvalidInput(f"{min(unknown)!r} is not one of the fields {', '.join(fields)}")
        return ColumnChoices(sources, tuple(ignored), has_moments, has_moments)

    def for_schema(self, schema: Schema) -> "ColumnChoices":
        """Raises `InvalidInput` if a column was chosen for times that the model has no use for."""
        if "time" in self.sources and not schema.has_times:
            raise InvalidInput(NO_KEEP)
        return self._replace(has_times=schema.has_times)

    @property
    def counts_rows(self) -> bool:
        return any(ROW_NUMBER in each for each in self.sources.values())

    def chosen(self, names: Sequence[str]) -> dict[str, list[str]]:
        """The columns for each field that has a choice. Raises `InvalidInput`."""
        found: dict[str, list[str]] = {}
        for field, patterns in self.sources.items():
            for pattern in patterns:
                if not (matches := _matches(pattern, names)):
                    raise InvalidInput(f"it has no column {pattern} for {field}, among {names}")
                found.setdefault(field, []).extend(matches)
            if len(found.get(field, ())) != 1 and field not in _LISTED:
                raise InvalidInput(f"{field} needs one column, not {found.get(field, [])}")
        return found

    def left_out(self, names: Sequence[str]) -> set[str]:
        """Those that are ignored, and those whose field is given another column."""
        ignored = {name for pattern in self.ignored for name in _matches(pattern, names)}
        return ignored | {name for name in names if name.strip().lower() in self.sources}


NO_CHOICES = ColumnChoices()


def _matches(pattern: str, names: Sequence[str]) -> list[str]:
    if pattern in names or pattern == ROW_NUMBER:
        return [pattern]
    folded, pattern = [name.strip().lower() for name in names], pattern.strip().lower()
    if (ends := _RANGE.fullmatch(pattern)) and ends[1] in folded and ends[2] in folded:
        return list(names[folded.index(ends[1]) : folded.index(ends[2]) + 1])
    return [name for name, each in zip(names, folded, strict=True) if fnmatchcase(each, pattern)]
