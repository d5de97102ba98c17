"""Where a text file's table begins, what separates its cells, and whether it has a header. No I/O.

A header is a line that names the columns that are looked for, or else one that has only words. A
cell without a word is a value. A line that could be a header, a title or a row is refused. So is a
list with no header below a remark, which may name its columns in any order.
"""

import codecs
import csv
import re
from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import accumulate, islice, pairwise, takewhile
from typing import NamedTuple

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.time_texts import LIKE_A_DATE
from graphtide.tables.column_choices import UNNAMED, ColumnChoices

HEAD_BYTES = 1 << 20  # in which the header must be
SPACES = " \t"  # as a separator, any run of those, with no quoting
FAILED_FORMULA = r"^\s*#(N/A|[A-Z/0]+[!?])"  # a spreadsheet's cell, which is no comment

_LINES_JUDGED = 40
_SEPARATORS = "\t,;|"
_QUOTED_CELL = re.compile(r'(?<![^\t,;| ])"(?:[^"]|"")*+"(?![^\t,;| \r\n])')
_COMMENT = r"^\s*[#%]"
_NUMBER = re.compile(r"\s*[-+]?\.?\d[\d.]*(e[-+]?\d+)?\s*", re.I)
_DECIMAL_COMMA = re.compile(r"\s*[-+]?\d+(,\d+)?\s*")
_WORD = re.compile(r"(?<![\d.])[^\W\d]|[^\W\de]", re.I)  # any letter but an exponent's
_SPELLED_VALUE = re.compile(r"\W*(true|false|nan|inf|infinity|null|none|n/?a)\W*$|\\N$", re.I)
_YEAR_FIRST = r"(19|20)\d\d(\d\d){0,2}"
_SNAP_HEADERS = (["fromnodeid", "tonodeid"], ["srcnid", "dstnid"], ["nodeid", "nodeid"])
_HOW_TO_SAY = (
    "Say which with --header or --no-header, or for --graph with header = true or false in "
    "columns.toml"
)


class TextLayout(NamedTuple):
    """Without a header, columns are named by their numbers, from 1."""

    names: list[str]
    separator: str
    start_bytes: int  # past the titles and the header
    has_header: bool
    has_rows: bool = True
    has_dated_index: bool = False  # whether its first column has no name, and begins with a date
    has_text_ids: bool = False


class _Line(NamedTuple):
    """It spans several of the file's lines if a quoted cell does."""

    cells: list[str]
    separator: str
    first: int
    end: int

    @property
    def shape(self) -> tuple[str, int]:
        return SPACES if self.separator.isspace() else self.separator, len(self.cells)

    @property
    def filled(self) -> list[str]:
        return list(filter(str.strip, self.cells))

    @property
    def values(self) -> int:
        return sum(map(is_value, self.filled))

    @property
    def numbers(self) -> int:
        return sum(bool(_NUMBER.fullmatch(each)) for each in self.cells)


def layout_of(head: bytes, choices: ColumnChoices) -> TextLayout:
    """Of a file that begins with these `HEAD_BYTES`. Raises `InvalidInput`."""
    body = head.removeprefix(codecs.BOM_UTF8)
    raw = body.splitlines(keepends=True)
    starts = list(accumulate(map(len, raw), initial=len(head) - len(body)))
    texts = [each.decode(errors="replace") for each in raw]
    if choices.has_text_ids:
        return _layout_as_declared(texts, starts, choices)
    if not (lines := list(islice(_lines(texts), _LINES_JUDGED))):
        raise InvalidInput("it has neither a header nor a row: export it again")
    if any(texts[each.first].startswith('{"') for each in lines[:2]):
        raise InvalidInput("it has JSON lines below a title or a comment: remove that")
    header = _named_header(lines, texts, choices)
    at = lines.index(header) if header else _first_of_the_table(lines)
    first, rows = lines[at], lines[at + 1 :]
    has_header = bool(header) or _is_header(first, rows, texts, choices)
    for title in lines[:at]:
        _require_title(title, texts, None if has_header else first)
    if has_header:
        if not header:
            choices.require_names_meant(first.cells)
        names = _filled_in([""] * _has_row_names(first, rows, texts) + first.cells)
        is_dated = not names[0] and any(re.match(LIKE_A_DATE, x.cells[0]) for x in rows[:1])
        is_quoted = first.separator == SPACES and any(each.separator == " " for each in rows)
        has_rows = bool(rows) or len(head) == HEAD_BYTES
        separator = " " if is_quoted else first.separator
        return TextLayout(names, separator, starts[first.end], True, has_rows, is_dated)
    named = _commented_header(texts[: first.first], first, choices)
    if not named and len(first.cells) == 2:
        _require_declared_order(texts[: first.first], choices)
    names = named or [str(each + 1) for each in range(len(first.cells))]
    empty = sum(1 for _ in takewhile(is_empty, reversed(texts[: first.first])))
    is_spacing = len(names) > 1 and not "".join(texts[first.first - empty : first.first]).strip()
    if is_spacing and empty < first.first:  # below a title. An empty row would have separators
        empty = 0
    return TextLayout(names, first.separator, starts[first.first - empty], bool(named))


def _layout_as_declared(texts: list[str], starts: list[int], choices: ColumnChoices) -> TextLayout:
    """A row of ids that are text may look like a title, a comment or a header. So the first line
    is the header, or else the user has said that there is none."""
    if (at := next((at for at, text in enumerate(texts) if not is_empty(text)), None)) is None:
        raise InvalidInput("it has neither a header nor a row: export it again")
    if choices.has_header is False:
        first = _split_ids(texts, at)
        names = [str(each + 1) for each in range(len(first.cells))]
        return TextLayout(names, first.separator, starts[at], False, has_text_ids=True)
    first = _split(texts, at)
    if not (choices.has_header or choices.names_a_key(first.cells)):
        shown = texts[at].strip()[:60]
        raise InvalidInput(f"its first line {shown!r} could be a header or ids. {_HOW_TO_SAY}")
    if any(each != each.strip() for each in first.cells):
        raise InvalidInput("its header has spaces around names, so its ids may too: remove them")
    has_rows = not all(map(is_empty, texts[first.end :])) or starts[-1] == HEAD_BYTES
    named = _filled_in(first.cells), first.separator, starts[first.end]
    return TextLayout(*named, True, has_rows, has_text_ids=True)


def _split_ids(texts: list[str], at: int) -> _Line:
    """By the only separator that the line has, since any of several may be part of an id."""
    bare = _QUOTED_CELL.sub("", texts[at])
    separator, *others = [each for each in _SEPARATORS + " " if each in bare] or [","]
    if others:
        raise InvalidInput(
            f"its first line {texts[at].strip()[:60]!r} leaves in doubt what separates its cells, "
            f"since an id may have {separator!r} or {others[0]!r}. Put a header above it"
        )
    return _split_by(texts, at, SPACES if separator == " " and bare == texts[at] else separator)


def _filled_in(header: list[str]) -> list[str]:
    """Empty names at the start are those of pandas' index. Later ones get their numbers."""
    levels = sum(1 for _ in takewhile(lambda name: not name.strip(), header))
    later = list(enumerate(header))[levels:]
    return [""] * levels + [name if name.strip() else f"{UNNAMED}{at}" for at, name in later]


def is_empty(line: str) -> bool:
    return not line.strip(_SEPARATORS + " \r\n\x1a")


def is_comment(line: str) -> bool:
    return bool(re.match(_COMMENT, line)) and not re.match(FAILED_FORMULA, line)


def _lines(texts: list[str]) -> Iterator[_Line]:
    """Those that are neither empty nor comments."""
    end = 0
    for number, text in enumerate(texts):
        if number >= end and not is_empty(text) and not is_comment(text):
            yield (line := _split(texts, number))
            end = line.end


def _split(texts: list[str], number: int) -> _Line:
    """By the separator that gives the most cells, or else by spaces."""
    by = partial(_split_by, texts, number)
    text = texts[number]
    if ";" in text and all(map(_DECIMAL_COMMA.fullmatch, text.split(";"))):
        return by(";")
    try:
        line = max(map(by, _SEPARATORS), key=lambda each: len(each.cells))
        if len(line.cells) < 2 and re.search(r'(^| )"[^"]*"(\s|$)', text):
            return by(" ")
    except csv.Error as error:
        raise InvalidInput(f"it is not a table of text: {error}") from error
    words = text.split()
    is_list = line.separator == "\t" and words[1:] and all(map(_NUMBER.fullmatch, words))
    return by(SPACES) if len(line.cells) < 2 or is_list else line


def _split_by(texts: list[str], number: int, separator: str) -> _Line:
    if separator == SPACES:
        return _Line(texts[number].split(), SPACES, number, number + 1)
    rows = csv.reader(islice(texts, number, None), delimiter=separator, strict=True)
    try:
        return _Line(next(rows, []), separator, number, number + rows.line_num)
    except csv.Error:  # a quote is stray, or this is not the separator
        loosely = csv.reader([texts[number].rstrip("\r\n")], delimiter=separator)
        return _Line(next(loosely, []), separator, number, number + 1)


def is_value(cell: str) -> bool:
    patterns = _SPELLED_VALUE, FAILED_FORMULA, LIKE_A_DATE
    return not _WORD.search(cell) or any(re.match(each, cell) for each in patterns)


def _named_header(lines: list[_Line], texts: list[str], choices: ColumnChoices) -> _Line | None:
    """A title may have the word "id" in it too, so the line that is most like a header wins.

    None is looked for below the first row, though a row or a repeated header may be as like one.
    """

    def fits(at: int) -> bool:
        return all(each.shape == lines[at].shape for each in lines[at + 1 : at + 2])

    def is_prose(at: int) -> bool:
        known, words = choices.count_known(lines[at].cells), len(lines[at].cells)
        below = [len(texts[each.first].split()) for each in lines[at + 1 :]]
        has_lists = known > 1 and set(below) == {words}  # whose commas look like separators
        return lines[at].separator == SPACES and known < words and not (fits(at) or has_lists)

    def likeness(at: int) -> tuple[int, bool, int, int]:
        return choices.count_known(lines[at].cells), fits(at), -lines[at].values, at

    def is_row_of(header: _Line, line: _Line) -> bool:
        cells = _split_by(texts, line.first, header.separator).cells
        pairs = zip(header.cells, cells, strict=False)
        return choices.count_known([name for name, x in pairs if x.strip() and is_value(x)]) > 0

    named = list[int]()
    for at, line in enumerate(lines):
        if 1 < line.values == len(line.filled) or (named and is_row_of(lines[named[-1]], line)):
            break
        if choices.names_a_key(line.cells) and not is_prose(at):
            named.append(at)
    return lines[max(named, key=likeness)] if named else None


def _first_of_the_table(lines: list[_Line]) -> int:
    """A title has another shape than most lines, or a spreadsheet has padded it."""
    [(shape, _)] = Counter(each.shape for each in reversed(lines)).most_common(1)
    for at, line in enumerate(lines):
        is_padded = len(line.cells) > 1 and line.filled == line.cells[:1] and not line.values
        if line.numbers == len(line.filled) or (line.shape == shape and not is_padded):
            return at
    return 0


def _require_title(line: _Line, texts: list[str], row: _Line | None) -> None:
    """`row` is the first of a table that has no header to show where it begins."""
    is_prose = line.separator == SPACES and line.numbers < len(line.filled) - 1
    is_like_a_row = row and _is_like(row, _split_by(texts, line.first, row.separator))
    if (line.numbers > 1 and not is_prose) or is_like_a_row:
        raise InvalidInput(
            f"its line {line.first + 1} could be a title or a row. If it is a title, remove it or "
            "begin it with #. If it is a row, put a header above it"
        )


def _is_like(row: _Line, line: _Line) -> bool:
    """Both are split alike. Any title splits at spaces, so there only the first number counts."""
    if row.separator != SPACES:
        return len(line.cells) > 1 and line.values > 0
    pairs = zip(row.cells, line.cells, strict=False)
    return next(
        (bool(_NUMBER.fullmatch(own)) for its, own in pairs if _NUMBER.fullmatch(its)), False
    )


def _is_header(first: _Line, rows: list[_Line], texts: list[str], choices: ColumnChoices) -> bool:
    """Of a table's first line, which has none of the names that are looked for."""
    if choices.has_header is not None:
        return choices.has_header
    if first.filled and not first.values:
        return True
    # pandas numbers unnamed columns from 0, after any index. It writes no comments.
    cells = [each.strip() for each in first.cells]
    cells = cells if _NUMBER.fullmatch(cells[0]) else cells[1:]
    counts_up = bool(cells) and cells == [str(each) for each in range(len(cells))]
    is_named_above = any(_is_heading(x, first, choices) for x in _comments(texts[: first.first]))
    is_unlike_rows = choices.counts_rows and _are_labels(first, rows)
    columns = zip(
        *(each.cells for each in (first, *rows) if each.shape == first.shape), strict=True
    )
    is_above_values = any(
        not is_value(top) and any(map(str.strip, below)) and all(map(is_value, below))
        for top, *below in columns
    )
    if (counts_up and not is_named_above) or is_above_values or is_unlike_rows:
        shown = texts[first.first].strip()[:60]
        raise InvalidInput(f"its first row {shown!r} could be a header or data. {_HOW_TO_SAY}")
    return False


def _are_labels(first: _Line, rows: list[_Line]) -> bool:
    """A pivot names its columns by whole numbers, such as years, in a way that no row has."""

    def forms(line: _Line) -> list[bool]:
        cells = [each.strip() for each in line.cells]
        numbers = [int(each) for each in cells if re.fullmatch(r"\d{1,18}", each)]
        are_whole, steps = len(numbers) == len(cells), {b - a for a, b in pairwise(numbers)}
        are_dates = all(re.fullmatch(_YEAR_FIRST, each) for each in cells)
        return [are_whole, are_dates, are_whole and len(cells) > 2 and steps == {1}]

    own, *others = map(forms, (first, *rows))
    is_alone = any(has and not any(each[at] for each in others) for at, has in enumerate(own))
    return bool(rows) and is_alone and len(set(first.cells)) == len(first.cells)


def _is_heading(comment: _Line, first: _Line, choices: ColumnChoices) -> bool:
    """Whether it takes a header's place: it names the columns, or is above a plain edge list."""
    if first.shape == (SPACES, 2) and first.numbers == 2:
        return True
    are_names = not comment.values and len({len(each.split()) for each in comment.cells}) == 1
    return comment.shape == first.shape and (are_names or choices.names_a_key(comment.cells))


def _has_row_names(header: _Line, rows: list[_Line], texts: list[str]) -> bool:
    """R begins each row with its name in quotes, and gives that column no header."""
    is_short = bool(rows) and all(len(each.cells) == len(header.cells) + 1 for each in rows)
    return is_short and all(
        texts[each.first].startswith('"') and each.cells[-1].strip() for each in (header, *rows)
    )


def _comments(texts: list[str]) -> Iterator[_Line]:
    """Without their marks, and any label such as "Columns:"."""
    return (_unmarked(text.rpartition(": ")[2]) for text in filter(is_comment, texts))


def _unmarked(text: str) -> _Line:
    return _split([text.lstrip("#% \t")], 0)


def _commented_header(texts: list[str], first: _Line, choices: ColumnChoices) -> list[str]:
    """NumPy's `savetxt` writes the header as a comment. Empty if there is none."""
    comments = [each.cells for each in _comments(texts) if choices.names_a_key(each.cells)]
    fitting = [each for each in comments if len(each) == len(first.cells)]
    most = max(map(choices.count_known, fitting), default=0)
    best = {tuple(map(str.strip, x)) for x in fitting if choices.count_known(x) == most}
    if len(best) == 1 and (most > 1 or choices.sources or "src" in map(str.lower, min(best))):
        return list(min(best))
    if len(best) > 1 and most > 1:
        raise InvalidInput(
            "its comments leave in doubt which column is which: name them in one line, as a header"
        )
    return []


def _require_declared_order(above: list[str], choices: ColumnChoices) -> None:
    """Of a list of two columns that has no header, given the lines above it."""
    remarks = [words for each in above if (words := re.findall(r"[^\s#%,;|\x1a]+", each.lower()))]
    is_declared = choices.has_header is False or choices.sources.keys() - {*choices.given_elsewhere}
    if not remarks or remarks[-1] in _SNAP_HEADERS or is_declared or choices.is_begun:
        return
    remedy = (
        "give --no-header (or else --column src=2 --column dst=1 for the reverse)"
        if choices.syntax == "command"
        else 'put header = false in columns.toml, under [edges] (otherwise src = "2" and dst = "1")'
    )
    raise InvalidInput(
        "it has no header, and its titles or comments leave in doubt which column is which. "
        f"If the source comes first, {remedy}"
    )
