"""A user's word on which of a table's columns mean what, and which mean nothing.

Every column is used or ignored by name. Only `time` without `keep`, and pandas' unnamed index, may
be neither. With `op`, each field is used by the rows whose op has a use for it.
"""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import NO_KEEP, Schema
from graphtide.tables.column_refusals import THE_REST, Syntax, listed, refuse_unused

FIELDS = ("op", "src", "id", "dst", "kind", "features", "attributes", "type", "time")
ROW_NUMBER = "#"  # as the name of a column
UNNAMED = "Unnamed: "  # and its number from 0, as pandas calls a column whose header is empty

_LISTED = ("features", "attributes")  # which may be put together from several columns
_OF_VERTICES = ("op", "id", "features", "type", "time", "at")
_OF_EDGES = ("op", "src", "dst", "kind", "attributes", "time", "at")
_UNNAMED_INDEX = re.compile(r"|__index_level_\d+__|Unnamed: 0(\.\d+)?")  # as pandas calls it
_RANGE = re.compile(r"(.+?)\.\.(.+)")


class ColumnUse(NamedTuple):
    """What was made of a file's columns, for the commands to print."""

    sources: dict[str, list[str]]  # by field
    ignored: list[str]

    def __str__(self) -> str:
        used = ", ".join(f"{field} from {listed(each)}" for field, each in self.sources.items())
        return used + f"; ignoring {listed(self.ignored)}" * bool(self.ignored)


class ColumnChoices(NamedTuple):
    """A column is given by its name. Several may be given as `f*`, or as `first..last`."""

    sources: Mapping[str, Sequence[str]] = {}  # by field of an update
    ignored: Sequence[str] = ()
    has_times: bool = False  # or else `time` is one more column that is not used
    has_moments: bool = False  # for `replay`: `at` or else `time` says when each row happened
    has_header: bool | None = None  # of a text file, if the user has said
    given_elsewhere: Collection[
        str
    ] = ()  # fields that a file may lack, since its folders have them
    settled: Mapping[str, Sequence[str]] = {}  # the columns of a data set's first file, by field
    has_dst_first: bool = False  # whether another file of the data set has the header dst, src
    has_types: bool = True  # of vertices
    table: str = ""  # "vertices" or "edges", for those of a graph's folder
    syntax: Syntax = "command"
    is_begun: bool = False  # some of it was applied before, so it is read as it was then
    used_by_others: Collection[str] = ()  # fields that another input of the command may use
    has_text_ids: bool = False  # so any cell may be an id, whatever it looks like

    @staticmethod
    def of(
        sources: Mapping[str, Sequence[str]],
        ignored: Iterable[str],
        has_moments: bool = False,
        has_header: bool | None = None,
    ) -> "ColumnChoices":
        """Raises `InvalidInput`."""
        fields = (*FIELDS, "at") if has_moments else FIELDS
        if unknown := sources.keys() - fields:
            raise InvalidInput(f"{min(unknown)!r} is not one of the fields {', '.join(fields)}")
        return ColumnChoices(sources, tuple(ignored), has_moments, has_moments, has_header)

    def for_schema(self, schema: Schema) -> "ColumnChoices":
        """Raises `InvalidInput` if a column was chosen for times that the model has no use for."""
        if "time" in self.sources and not schema.has_times:
            raise InvalidInput(NO_KEEP)
        return self.for_ids(schema)._replace(has_times=schema.has_times)

    def for_ids(self, schema: Schema) -> "ColumnChoices":
        """Likewise, for rows whose `time` does not depend on the model."""
        return self._replace(has_types=schema.is_typed, has_text_ids=bool(schema.text_types))

    @property
    def counts_rows(self) -> bool:
        return any(ROW_NUMBER in each for each in self.sources.values())

    @property
    def fields(self) -> list[str]:
        """Those that are used."""
        return [x for x in FIELDS if x != "time" or self.has_times] + ["at"] * self.has_moments

    def names_a_key(self, cells: Sequence[str]) -> bool:
        """Whether a line has a name that only a header would: src, id or one that was chosen."""
        own = () if self.sources.keys() & {"src", "id"} else ("src", "id")
        return any(_matches(each, cells) for each in (*own, *self._chosen_names()))

    def count_known(self, cells: Sequence[str]) -> int:
        """How many of a line's cells are names of fields, or were chosen."""
        return len({x for each in (*FIELDS, *self._chosen_names()) for x in _matches(each, cells)})

    def require_names_meant(self, header: Sequence[str]) -> None:
        """Raises `InvalidInput`. Columns are numbered from 1, but pandas names them from 0."""
        ends = {end for each in self.sources.values() for x in each for end in x.split("..")}
        numbers = sorted(filter(str.isdecimal, ends))
        if numbers and "0" in map(_folded, header) and "0" not in (*numbers, *self.ignored):
            raise InvalidInput(
                f"its header counts from 0, so {numbers[0]} may be a column's name or its number "
                "from 1. Use the header's names, and either choose or ignore the column 0"
            )

    def chosen(self, names: Sequence[str]) -> dict[str, list[str]]:
        """The columns for each field that has a choice. Raises `InvalidInput`."""
        found: dict[str, list[str]] = {}
        for field, patterns in self.sources.items():
            matches = [self._picked(pattern, names) for pattern in patterns]
            if not any(matches) and field in self.given_elsewhere:
                continue
            if [] in matches:
                lacking = patterns[matches.index([])]
                raise InvalidInput(f"it has no column {lacking} for {field}, among {names}")
            if field not in self.settled:
                for pattern, some in zip(patterns, matches, strict=True):
                    _require_one_order(field, pattern, some)
            found[field] = self._as_settled(field, [x for each in matches for x in each], names)
            if len(found[field]) != 1 and field not in _LISTED:
                raise InvalidInput(f"{field} needs one column, not {found[field]}")
        return {field: columns for field, columns in found.items() if columns}

    def chosen_among(self, names: Sequence[str]) -> dict[str, str]:
        """For each field that was given just one of these by its name, that one."""
        return {
            field: name
            for field, patterns in self.sources.items()
            for name in names
            if list(map(_folded, patterns)) == [_folded(name)]
        }

    def settled_by(self, chosen: Mapping[str, Sequence[str]]) -> "ColumnChoices":
        """For the rest of a data set, given what was `chosen` in one of its files."""
        lists = {field: list(map(_folded, chosen[field])) for field in _LISTED if field in chosen}
        return self._replace(settled={**lists, **self.settled})

    def divide(
        self, names: Sequence[str], chosen: Mapping[str, Sequence[str]]
    ) -> tuple[list[str], list[str]]:
        """Of the columns that were not `chosen`: those that are fields, and those to refuse."""
        spoken_for = self.ignored_among(names).union(*chosen.values())
        others = [name for name in names if name not in spoken_for]
        ours = our_names(others)
        usable = self.usable({*ours, *chosen, *self.given_elsewhere}) - self.sources.keys()
        pairs = list(zip(others, ours, strict=True))
        unused = self.to_refuse([name for name, field in pairs if field not in usable])
        return [name for name, field in pairs if field in usable], unused

    def usable(self, present: Collection[str]) -> set[str]:
        """The fields that a table with these has a use for."""
        fields = set(self.fields)
        if self.table:  # in a graph with types, the folder names each
            fields &= {*(_OF_EDGES if self.table == "edges" else _OF_VERTICES)}
            return fields - ({"type", "kind"} if self.has_types else {"type"})
        if "op" not in present:
            fields &= {"id", "src", *(_OF_EDGES if "dst" in present else _OF_VERTICES)}
        if not self.has_types and ("op" not in present or self.ignores_the_rest):
            fields.discard("type")
        if "src" in present and ("dst" in present or "src" in self.sources):
            fields.discard("id")  # such as the key of a table of edges
        elif "id" in self.sources and "dst" not in present:
            fields.discard("src")
        return fields

    def to_refuse(self, unused: Sequence[str]) -> list[str]:
        """Of columns that are not ignored by name."""
        if self.ignores_the_rest:
            return []
        exempt = () if self.has_times else ("time",)
        return [x for x in unused if _folded(x) not in exempt and not is_unnamed_index(x)]

    def refuse(self, unused: Sequence[str]) -> None:
        """Raise `InvalidInput` if there are any."""
        ignored = () if self.syntax in ("command", "query") else self.ignored
        shared = [name for name in unused if _folded(name) in self.used_by_others]
        refuse_unused(unused, self.syntax, ignored, shared)

    @property
    def ignores_the_rest(self) -> bool:
        return THE_REST in self.ignored

    def ignored_among(self, names: Sequence[str]) -> set[str]:
        """By a name or a pattern, which holds even for a column that is named as a field."""
        return {name for each in self.ignored if each != THE_REST for name in _matches(each, names)}

    def _chosen_names(self) -> list[str]:
        """Those that are not numbers of columns."""
        return [x for each in self.sources.values() for x in each if any(map(str.isalpha, x))]

    def _picked(self, pattern: str, names: Sequence[str]) -> list[str]:
        """A pattern yields to one in `ignored` that is narrower, and not to `*`."""
        matches = _matches(pattern, names)
        if pattern == THE_REST:
            matches = [x for x in matches if not (is_unnamed_index(x) or x.startswith(UNNAMED))]
        ignored = (set(_matches(each, names)) for each in self.ignored)
        unwanted = set[str]().union(*(each for each in ignored if not each.issuperset(matches)))
        return [name for name in matches if name not in unwanted]

    def _as_settled(self, field: str, own: list[str], names: Sequence[str]) -> list[str]:
        """Of two orders, only one that counts up, as f1, f2, f10 does, is beyond doubt."""
        first, folded = self.settled.get(field), list(map(_folded, own))
        if first is None or first == folded:
            return own
        spelled = {_folded(name): name for name in names}
        if set(folded) <= set(first) <= spelled.keys() and first == sorted(first, key=_by_number):
            return [spelled[name] for name in first]
        raise InvalidInput(
            f"its {field} would be {listed(own)}, and those before it are {listed(first)}. "
            f"Name each in the model's order, as in {field}=a,b,c"
        )


NO_CHOICES = ColumnChoices()
OF_A_RECORD = ColumnChoices(syntax="record")


def our_names(names: Sequence[str]) -> list[str]:
    """Warehouses and spreadsheets capitalise names. One that is spelled exactly comes first."""
    exact = set(names)
    return [
        ours if (ours in FIELDS or ours == "at") and ours not in exact else name
        for name, ours in zip(names, map(_folded, names), strict=True)
    ]


def is_unnamed_index(name: str) -> bool:
    return bool(_UNNAMED_INDEX.fullmatch(name))


def _folded(name: str) -> str:
    return name.strip().lower()


def _require_one_order(field: str, pattern: str, names: list[str]) -> None:
    """A pivot sorts f1, f10, f2 as text, and the model may have been trained on either order."""
    is_numbered = len({re.sub(r"\d+", "", _folded(name)) for name in names}) == 1
    if is_numbered and not _RANGE.fullmatch(pattern) and names != sorted(names, key=_by_number):
        raise InvalidInput(
            f"{pattern} matches {listed(names)}, which do not count up. For that order give "
            f"{field}={names[0]}..{names[-1]}, and for another name each, or give one pattern "
            f"for each length, as in {field}=f?,f??"
        )


def _by_number(name: str) -> str:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(20), _folded(name))


def _matches(pattern: str, names: Sequence[str]) -> list[str]:
    if pattern in names or pattern == ROW_NUMBER:
        return [pattern]
    folded, pattern = list(map(_folded, names)), _folded(pattern)
    if (ends := _RANGE.fullmatch(pattern)) and ends[1] in folded and ends[2] in folded:
        return list(names[folded.index(ends[1]) : folded.index(ends[2]) + 1])
    return [name for name, each in zip(names, folded, strict=True) if fnmatchcase(each, pattern)]
