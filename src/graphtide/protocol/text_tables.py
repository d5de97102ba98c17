"""CSV, TSV and edge lists in UTF-8, compressed or not, as Arrow tables of text.

The first lines settle the header and the separator. No type is inferred, since a later row could
contradict it: the cells that are used are cast like any other text.
"""

import codecs
import csv
import io
import re
from collections.abc import Collection, Iterator
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from graphtide.protocol.errors import InvalidInput

NAME = re.compile(r".*\.([ctp]sv|tab|txt|edges|edgelist|el)(\.(gz|gzip|zstd?|bz2|lz4))?", re.I)
_CODECS = {b"\x1f\x8b": "gzip", b"(\xb5/\xfd": "zstd", b"BZh": "bz2", b'\x04"M\x18': "lz4"}
_UNREADABLE = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "it is UTF-16: save it as UTF-8",
    (b"PK\x03\x04", b"\xd0\xcf\x11\xe0"): "it is a zip file or a workbook: unpack it, or save CSV",
    (b"\xfd7zX",): "it is compressed with xz: use gzip, zstd, bzip2 or lz4",
    (b"ARROW1", b"\xff\xff\xff\xff"): "it is in Arrow's own format: save it as Parquet",
    (b"%%MatrixMarket",): "it is a Matrix Market file: remove its comments and its line of sizes",
}
_HEAD_BYTES = 1 << 20  # in which the header must be
_BLOCK_BYTES = 4 << 20  # which is also the longest row
_MOST_TITLES = 20
_SEPARATORS = "\t,;|"
_SPACES = " "  # as a separator, any run of spaces and tabs
_COMMENT = r"^\s*[#%]"
_FAILED_FORMULA = r"^\s*#(N/A|[A-Z/0]+[!?])"  # a spreadsheet's cell, which is no comment
_NULLS = ["", "NULL", "null", "\\N"]
_NUMBER = re.compile(r"\s*[-+]?\.?\d[\d.]*(e[-+]?\d+)?\s*", re.I)


class TextLayout(NamedTuple):
    """Without a header, columns are named by their numbers, from 1."""

    names: list[str]
    separator: str
    skipped_lines: int
    has_header: bool
    has_rows: bool = True


def open_bytes(path: Path) -> pa.NativeFile:
    """From the start, and unpacked if its first bytes say that it is compressed."""
    file = pa.OSFile(str(path))
    head = file.read_at(4, 0)
    codec = next((name for magic, name in _CODECS.items() if head.startswith(magic)), None)
    return pa.input_stream(file.get_stream(0, file.size()), compression=codec)


def refuse_unreadable(head: bytes) -> None:
    """Raise `InvalidInput` if a file that begins so is not text in UTF-8."""
    for marks, reason in _UNREADABLE.items():
        if head.startswith(marks):
            raise InvalidInput(reason)
    if b"\0" in head[:64]:
        raise InvalidInput("it is neither Parquet nor text in UTF-8. If it is UTF-16, convert it")


def layout_of(path: Path, expected: Collection[str]) -> TextLayout:
    """A header is the first line with one of the `expected` names, which are in lower case."""
    with open_bytes(path) as file:
        refuse_unreadable(head := file.read(_HEAD_BYTES))
    lines = [
        each.decode(errors="replace") for each in head.removeprefix(codecs.BOM_UTF8).splitlines()
    ]
    plain = [number for number in range(len(lines)) if not _is_blank(lines[number])]
    if not plain:
        raise InvalidInput("it has neither a header nor a row: export it again")
    for number in plain[:_MOST_TITLES]:
        cells, separator = _split(lines[number])
        if _is_header(cells, expected) and (separator != _SPACES or _fits(cells, lines, number)):
            has_rows = number < plain[-1] or len(head) == _HEAD_BYTES
            return TextLayout(cells, separator, number + 1, has_header=True, has_rows=has_rows)
        if (
            len(cells) > 1
            and _NUMBER.fullmatch(cells[0])
            and any(map(_NUMBER.fullmatch, cells[1:]))
        ):
            if number != plain[0]:
                break
            # NumPy's `savetxt` writes the header as a comment.
            names, _ = _split(lines[number - 1].lstrip("#% ") if number else "")
            if len(names) == len(cells) and _is_header(names, expected):
                return TextLayout(names, separator, number, has_header=True)
            names = [str(each + 1) for each in range(len(cells))]
            return TextLayout(names, separator, number, has_header=False)
    cells, separator = _split(lines[plain[0]])
    return TextLayout(cells, separator, plain[0] + 1, has_header=True)


def read_text(path: Path, layout: TextLayout, columns: list[str]) -> Iterator[pa.Table]:
    """Those columns, as bytes. Comments and blank lines are left out. Raises PyArrow's errors."""
    is_spaced = layout.separator == _SPACES
    names = ["line"] if is_spaced else [str(each) for each in range(len(layout.names))]
    wanted = list(map(layout.names.index, columns))
    if not layout.has_rows:
        return
    if not is_spaced:
        _refuse_stray_quotes(path, layout)
    with open_bytes(path) as file:
        batches = pyarrow.csv.open_csv(
            file,
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=_BLOCK_BYTES,
                skip_rows=layout.skipped_lines,
                column_names=names,
            ),
            pyarrow.csv.ParseOptions(
                delimiter="\x01" if is_spaced else layout.separator,
                quote_char=False if is_spaced else '"',
                newlines_in_values=not is_spaced,
                invalid_row_handler=lambda row: "skip" if _is_blank(row.text) else "error",
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.binary()),
                include_columns=[] if is_spaced else [names[at] for at in wanted],
                null_values=_NULLS,
                strings_can_be_null=True,
            ),
        )
        for batch in batches:
            if is_spaced:
                cells = _spaced_cells(batch[0], len(layout.names), wanted)
            else:
                cells = batch.columns
            yield pa.Table.from_arrays(cells, columns)


def _refuse_stray_quotes(path: Path, layout: TextLayout) -> None:
    """Arrow takes all that follows a quote for one cell, rows and all, even if it is not closed."""
    csv.field_size_limit(max(csv.field_size_limit(), _BLOCK_BYTES))
    with io.TextIOWrapper(open_bytes(path), "latin-1", newline="") as file:
        lines = islice(file, layout.skipped_lines, None)
        for line in lines:
            if '"' in line and line.count('"') % 2:
                rows = csv.reader(chain([line], lines), delimiter=layout.separator, strict=True)
                try:
                    next(rows)
                except csv.Error:
                    if rows.line_num > 1:
                        raise InvalidInput(
                            f"the line {line.strip()[:60]!r} opens a quote that no cell closes, "
                            "which would hide the rows after it. Remove it, or quote the cell"
                        ) from None


def _split(line: str) -> tuple[list[str], str]:
    """By the separator that gives the most cells, or else by spaces."""
    try:
        ways = [(next(csv.reader([line], delimiter=each), []), each) for each in _SEPARATORS]
    except csv.Error as error:
        raise InvalidInput(f"it is not a table of text: {error}") from error
    cells, separator = max(ways, key=lambda way: len(way[0]))
    is_list = separator == "\t" and all(map(_NUMBER.fullmatch, line.split()))
    return (line.split(), _SPACES) if len(cells) < 2 or is_list else (cells, separator)


def _is_header(cells: list[str], expected: Collection[str]) -> bool:
    return any(cell.strip().lower() in expected for cell in cells)


def _fits(cells: list[str], lines: list[str], number: int) -> bool:
    """A title may have the word "id" in it too."""
    return all(len(line.split()) in (0, len(cells)) for line in lines[number + 1 : number + 2])


def _is_blank(line: str) -> bool:
    is_comment = re.match(_COMMENT, line) and not re.match(_FAILED_FORMULA, line)
    return bool(is_comment) or not line.strip(_SEPARATORS + _SPACES + "\x1a")


def _spaced_cells(lines: pa.Array, count: int, wanted: list[int]) -> list[pa.Array]:
    lines = lines.filter(pc.match_substring_regex(lines, rf"^\s*[^\s#%\x1a]|{_FAILED_FORMULA}"))
    cells = pc.ascii_split_whitespace(pc.ascii_trim_whitespace(lines.view(pa.string())))
    if (row := pc.index(pc.not_equal(pc.list_value_length(cells), count), True).as_py()) >= 0:
        line = lines[row].as_py().decode(errors="replace")
        raise InvalidInput(f"the line {line[:60]!r} does not have {count} cells, as the first does")
    return [pc.list_element(cells, at).view(pa.binary()) for at in wanted]
