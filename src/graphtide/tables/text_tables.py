"""CSV, TSV and edge lists in UTF-8, compressed or not, as Arrow tables of text.

The first lines settle the header and the separator. No type is inferred, since a later row could
contradict it: the cells that are used are cast like any other text.
"""

import codecs
import csv
import io
import re
from collections.abc import Callable, Collection, Iterator
from itertools import chain, pairwise, takewhile
from pathlib import Path
from typing import TextIO

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.tables.column_choices import ColumnChoices
from graphtide.tables.text_layout import (
    FAILED_FORMULA,
    HEAD_BYTES,
    SPACES,
    TextLayout,
    is_comment,
    is_empty,
    is_value,
    layout_of,
)

NAME = re.compile(r".*\.([ctp]sv|tab|txt|edges|edgelist|el)(\.(gz|gzip|zstd?|bz2|lz4))?", re.I)
_CODECS = {b"\x1f\x8b": "gzip", b"(\xb5/\xfd": "zstd", b"BZh": "bz2", b'\x04"M\x18': "lz4"}
_UNREADABLE = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "it is UTF-16: save it as UTF-8",
    (b"PK\x03\x04", b"\xd0\xcf\x11\xe0"): "it is a zip file or a workbook: unpack it, or save CSV",
    (b"\xfd7zX",): "it is compressed with xz: use gzip, zstd, bzip2 or lz4",
    (b"ARROW1", b"\xff\xff\xff\xff"): "it is in Arrow's own format: save it as Parquet",
    (b"%%MatrixMarket",): "it is a Matrix Market file: remove its comments and its line of sizes",
}
_BLOCK_BYTES = 4 << 20  # which is also the longest row
_NULLS = ["", "NULL", "null", "\\N"]

Opener = Callable[[], pa.NativeFile]


def open_bytes(path: Path, size_bytes: int | None = None) -> pa.NativeFile:
    """The file, or so much of its start. Unpacked if its first bytes say that it is compressed."""
    file = pa.OSFile(str(path))
    stream = file.get_stream(0, file.size() if size_bytes is None else size_bytes)
    return pa.input_stream(stream, compression=_codec(file))


def ended_bytes(path: Path, size_bytes: int) -> int:
    """How many of a file's first bytes are whole lines. A compressed one shows its own end."""
    with pa.OSFile(str(path)) as file:
        if _codec(file) or not size_bytes or file.read_at(1, size_bytes - 1) in b"\r\n":
            return size_bytes
        start = max(0, size_bytes - _BLOCK_BYTES)
        tail: bytes = file.read_at(size_bytes - start, start)
    return start + 1 + max(tail.rfind(b"\n"), tail.rfind(b"\r"))


def refuse_unreadable(head: bytes) -> None:
    """Raise `InvalidInput` if a file that begins so is not text in UTF-8."""
    for marks, reason in _UNREADABLE.items():
        if head.startswith(marks):
            raise InvalidInput(reason)
    if b"\0" in head[:64]:
        raise InvalidInput("it is neither Parquet nor text in UTF-8. If it is UTF-16, convert it")


def read_layout(opener: Opener, choices: ColumnChoices) -> TextLayout:
    """Raises `InvalidInput`."""
    csv.field_size_limit(max(csv.field_size_limit(), _BLOCK_BYTES))
    with opener() as file:
        refuse_unreadable(head := file.read(HEAD_BYTES))
    return layout_of(head, choices)


def read_text(
    opener: Opener, layout: TextLayout, columns: list[str], ids: Collection[str] = ()
) -> Iterator[pa.Table]:
    """Those columns, as bytes. Comments and blank lines are left out. Raises PyArrow's errors.

    If they may be text, the `ids` are null only where they are empty, and no line is a comment.
    """
    is_skipped = is_empty if layout.has_text_ids else _is_blank
    is_spaced = layout.separator == SPACES
    names = ["line"] if is_spaced else [str(each) for each in range(len(layout.names))]
    wanted = list(map(layout.names.index, columns))
    if not layout.has_rows:
        return
    with opener() as file:
        file.read(layout.start_bytes)
        batches = pyarrow.csv.open_csv(
            file,
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=_BLOCK_BYTES,
                column_names=names,
            ),
            pyarrow.csv.ParseOptions(
                delimiter="\x01" if is_spaced else layout.separator,
                quote_char=False if is_spaced else '"',
                newlines_in_values=not is_spaced,
                invalid_row_handler=lambda row: "skip" if is_skipped(row.text) else "error",
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.binary()),
                include_columns=[] if is_spaced else [names[at] for at in wanted],
                null_values=[""] if layout.has_text_ids else _NULLS,
                strings_can_be_null=True,
            ),
        )
        for batch in batches:
            cells = _spaced_cells(batch[0], layout, wanted) if is_spaced else batch.columns
            if layout.has_text_ids and not is_spaced:
                pairs = zip(columns, cells, strict=True)
                cells = [each if name in ids else _with_nulls(each) for name, each in pairs]
            yield pa.Table.from_arrays(cells, columns)


def refuse_stray_quotes(opener: Opener, layout: TextLayout, used: Collection[str]) -> None:
    """Arrow takes all that follows a quote for one cell, rows and all, even if it is not closed."""
    if (separator := layout.separator) == SPACES:
        return
    cell = f'(?:"(?:[^"]++|"")*+"|(?!"))[^{separator}]*+'
    is_closed = re.compile(f"{cell}(?:[{separator}]{cell})*+").fullmatch
    with _lines(opener, layout) as lines:
        for line in lines:
            if '"' in line and not is_closed(line):
                spanned = _spanned(line, lines, separator)
                if _are_rows(spanned, layout, used):
                    raise InvalidInput(
                        f"the line {line.strip()[:60]!r} opens a quote that a later row closes, "
                        "which would hide the rows between. Remove it, or quote the cell"
                    )


def refuse_gaps(opener: Opener, layout: TextLayout) -> None:
    """Raise `InvalidInput` if a row follows an empty line, which may or may not count as one."""
    with opener() as head:
        before = head.read(layout.start_bytes).decode("latin-1")
    with _lines(opener, layout) as file:
        # Python's `csv` on Windows often ends lines in \r\r\n.
        pairs = pairwise(chain([before], file))
        lines = (line for last, line in pairs if (last[-1:], line) != ("\r", "\r\n"))
        rows = sum(not is_comment(each) for each in takewhile(lambda x: not is_empty(x), lines))
        if not all(map(_is_blank, lines)):
            reason = "it is empty, which leaves the later rows' numbers in doubt: fill or remove it"
            raise InvalidRow(rows, reason)


def _with_nulls(cells: pa.Array) -> pa.Array:
    return pc.if_else(pc.is_in(cells, pa.array(_NULLS, pa.binary())), None, cells)


def _codec(file: pa.NativeFile) -> str | None:
    head = file.read_at(4, 0)
    return next((name for magic, name in _CODECS.items() if head.startswith(magic)), None)


def _lines(opener: Opener, layout: TextLayout) -> TextIO:
    (file := opener()).read(layout.start_bytes)
    return io.TextIOWrapper(file, "latin-1", newline="")


def _spanned(first: str, lines: Iterator[str], separator: str) -> list[str]:
    """The lines of a row whose first leaves a quote open."""
    spanned = list[str]()

    def noted() -> Iterator[str]:
        for line in chain([first], lines):
            spanned.append(line)
            yield line

    try:
        next(csv.reader(noted(), delimiter=separator, strict=True))
    except csv.Error:
        if len(spanned) > 1:
            raise InvalidInput(
                f"the line {first.strip()[:60]!r} opens a quote that no cell closes, "
                "which would hide the rows after it. Remove it, or quote the cell"
            ) from None
    return spanned


def _are_rows(lines: list[str], layout: TextLayout, used: Collection[str]) -> bool:
    """Whether the first and some other would each be a row, if their quotes were only text."""

    def is_row(line: str) -> bool:
        cells = line.split(layout.separator)
        own = [
            cell.strip() for name, cell in zip(layout.names, cells, strict=False) if name in used
        ]
        is_whole = len(cells) >= len(layout.names) and not any(x.count('"') % 2 for x in own)
        if layout.has_text_ids:
            return len(cells) >= len(layout.names)
        return is_whole and all(map(is_value, own)) and any(x.strip('"').isdecimal() for x in own)

    return is_row(lines[0]) and any(map(is_row, lines[1:]))


def _is_blank(line: str) -> bool:
    return is_comment(line) or is_empty(line)


def _spaced_cells(lines: pa.Array, layout: TextLayout, wanted: list[int]) -> list[pa.Array]:
    of_a_row = r"\S" if layout.has_text_ids else rf"^\s*[^\s#%\x1a]|{FAILED_FORMULA}"
    lines, count = lines.filter(pc.match_substring_regex(lines, of_a_row)), len(layout.names)
    cells = pc.ascii_split_whitespace(pc.ascii_trim_whitespace(lines.view(pa.string())))
    if (row := pc.index(pc.not_equal(pc.list_value_length(cells), count), True).as_py()) >= 0:
        line = lines[row].as_py().decode(errors="replace")
        raise InvalidInput(f"the line {line[:60]!r} does not have {count} cells, as the first does")
    return [pc.list_element(cells, at).view(pa.binary()) for at in wanted]
