"""An entry's `where`: which of a table's rows exist, as far as the graph is concerned.

It is a few tests of single columns, joined by `and`. As in SQL, a comparison with a null fails,
whatever its operator. A cell is what JSON or Arrow gives, or PostgreSQL's text for it, and its
literal says how to read it. Every connector, and the first copy, gets its verdicts from here.
"""

import operator
import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import UTC, date, datetime, time
from decimal import Decimal
from functools import cache
from typing import Any, Literal, NamedTuple

from graphtide.protocol.errors import InvalidInput

CellKind = Literal["anything", "a boolean", "a number", "a time", "text"]

_FORMS = (
    "It takes tests such as `deleted_at is null`, `active`, `not hidden`, `hidden is not true`, "
    "`stars >= 3`, `status <> 'spam'`, `status in ('new', 'paid')` and `day >= '2026-01-31'`, "
    "joined by `and`"
)
_NAME = r'(?P<name>(?!(?:not|null|true|false)\b)[^\W\d][\w$]*|"[^"]+")'
_LITERAL = r"'(?:[^']|'')*'|[-+]?(?:\d+\.?\d*|\.\d+)(?:e[-+]?\d{1,3})?(?![\w.])|true\b|false\b"
_TEST = re.compile(
    rf"\s*(?:(?P<negated>not\s+)?{_NAME}(?:"
    r"\s+is\s+(?P<is_not>not\s+)?(?P<what>null|true|false)"
    rf"|\s*(?P<sign><>|[<>!]=|[<>=])\s*(?P<literal>{_LITERAL})"
    rf"|\s+(?P<not_in>not\s+)?in\s*\((?P<listed>\s*(?:{_LITERAL})\s*(?:,\s*(?:{_LITERAL})\s*)*)\)"
    r")?)(?:\s+and\s+(?=\S)|\s*\Z)",
    re.IGNORECASE,
)
_A_TIME = re.compile(r"\d{4}-\d\d-\d\d([ T].*)?|-?infinity")
_FAR_TIME = re.compile(r"(?P<early>\d{4}-\d\d-\d\d.* BC)|\d{5,}-\d\d-\d\d( .*)?")
_BOOLEANS = {"t": True, "f": False, 1: True, 0: False}  # MySQL's are numbers
_ORDERS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
_OPERATORS: dict[str, Callable[[Any, tuple[Any, ...]], bool]] = {
    "in": lambda value, literals: value in literals,
    "not in": lambda value, literals: value not in literals,
    **{sign: lambda x, y, order=order: order(x, y[0]) for sign, order in _ORDERS.items()},
}


class _Moment(NamedTuple):
    """PostgreSQL has times that Python lacks. No literal is among them, so one stands for all."""

    beyond: int  # 1 after the year 9999, and 2 at infinity. Negative at the other end.
    time: datetime  # in UTC

    def __str__(self) -> str:
        return str(self.time)


_ENDS_OF_TIME = {"infinity": _Moment(2, datetime.max), "-infinity": _Moment(-2, datetime.min)}


class ColumnTest(NamedTuple):
    column: str
    kind: CellKind
    sign: str  # one of `_OPERATORS`
    literals: tuple[Any, ...]
    passes_null: bool = False
    texts: tuple[str, ...] = ()  # the literals that have quotes, as they were written

    def passes(self, cell: Any) -> bool:
        """Raises `InvalidInput`."""
        if cell is None:
            return self.passes_null
        if self.kind == "anything":
            return not self.passes_null
        if (value := _read(self.kind, cell)) is None:
            raise InvalidInput(f"`where` takes {self.column} for {self.kind}, not {cell!r:.80}")
        return _OPERATORS[self.sign](value, self.literals)


class RowFilter(NamedTuple):
    tests: tuple[ColumnTest, ...]
    meaning: str  # however it is spelled. It is stored, so it must not change.

    def passes(self, row: Mapping[str, Any]) -> bool:
        """Raises `InvalidInput`, or `KeyError` for a column that the row lacks."""
        return all([test.passes(row[test.column]) for test in self.tests])  # noqa: C419 (any may raise)

    def excludes(self, row: Mapping[str, Any]) -> bool:
        """False if that cannot be told."""
        try:
            return not self.passes(row)
        except (InvalidInput, KeyError):
            return False


@cache
def parse_filter(text: str) -> RowFilter:
    """Raises `InvalidInput`."""
    tests, at = dict[str, ColumnTest](), 0
    while at < len(text) or not tests:
        found = _TEST.match(text, at)
        if not found or (found["negated"] and (found["what"] or found["sign"] or found["listed"])):
            raise InvalidInput(f"`where` cannot be read from {text[at:][:60]!r} on. {_FORMS}")
        test, at = _test(found), found.end()
        literals = sorted(
            str(x.normalize() if test.kind == "a number" else x) for x in test.literals
        )
        tests[repr([*test[:3], literals, test.passes_null])] = test
    return RowFilter(tuple(tests.values()), " ".join(sorted(tests)))


def _test(found: re.Match[str]) -> ColumnTest:
    column, what, sign = found["name"].strip('"'), (found["what"] or "").lower(), found["sign"]
    if what == "null":
        return ColumnTest(column, "anything", "in", (), passes_null=not found["is_not"])
    if what:
        is_not = bool(found["is_not"])
        return ColumnTest(column, "a boolean", "in", ((what == "true") != is_not,), is_not)
    if not (written := found["literal"] or found["listed"]):
        return ColumnTest(column, "a boolean", "in", (not found["negated"],))
    words = re.findall(_LITERAL, written, re.IGNORECASE)
    kinds, literals = zip(*map(_literal, words), strict=True)
    if len(set(kinds)) > 1:
        raise InvalidInput(f"`where` compares {column} with values of several types")
    if sign in _ORDERS and kinds[0] in ("text", "a boolean"):
        raise InvalidInput(f"`where` has {sign} only for numbers and times. {_FORMS}")
    if sign not in _ORDERS:
        sign = "not in" if found["not_in"] or sign in ("<>", "!=") else "in"
    texts = tuple(_unquoted(each) for each in words if each.startswith("'"))
    return ColumnTest(column, kinds[0], sign, literals, texts=texts)


def _unquoted(written: str) -> str:
    return written[1:-1].replace("''", "'")


def _literal(written: str) -> tuple[CellKind, Any]:
    if not written.startswith("'"):
        is_boolean = written.isalpha()
        return (
            ("a boolean", written.lower() == "true")
            if is_boolean
            else ("a number", Decimal(written))
        )
    if not _A_TIME.fullmatch(text := _unquoted(written)):
        return "text", text
    if (moment := _read("a time", text)) is None:
        raise InvalidInput(f"`where` has {written}, which is no time in ISO 8601")
    return "a time", moment


def _read(kind: CellKind, cell: Any) -> Any:
    """None if it is of another kind."""
    cell = cell.decode(errors="replace") if isinstance(cell, bytes) else cell
    with suppress(ArithmeticError, ValueError, TypeError):
        if kind == "a boolean":
            return _BOOLEANS.get(cell)
        if kind == "a number" and type(cell) in (str, int, float, Decimal):
            number = Decimal(str(cell))
            return Decimal("Infinity") if number.is_nan() else number  # as PostgreSQL orders it
        if kind == "a time" and isinstance(cell, str):
            if far := _FAR_TIME.fullmatch(cell):
                return _Moment(-1, datetime.min) if far["early"] else _Moment(1, datetime.max)
            return _ENDS_OF_TIME.get(cell) or _read(kind, datetime.fromisoformat(cell))
        if kind == "a time" and isinstance(cell, date):
            moment = cell if isinstance(cell, datetime) else datetime.combine(cell, time())
            moment = moment.astimezone(UTC) if moment.tzinfo else moment
            return _Moment(0, moment.replace(tzinfo=None))
    return cell if kind == "text" and isinstance(cell, str) else None
