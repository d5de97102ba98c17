"""What the commands say of the columns that they read, and of those that they ignore."""

from pathlib import Path

import typer

from graphtide.protocol.schema import Schema
from graphtide.tables.column_choices import ColumnUse


class UsePrinter:
    """Prints a line for the first of the files that are read alike."""

    def __init__(self) -> None:
        self._shown = set[str]()

    def show(self, name: str, use: ColumnUse | None) -> None:
        if use and str(use) not in self._shown:
            self._shown.add(str(use))
            typer.echo(f"Columns of {name}: {use}.", err=True)


def print_graph_uses(folder: Path, schema: Schema) -> None:
    from graphtide.tables.graph_files import column_uses, find_pieces

    for use in column_uses(find_pieces(folder, schema, is_loaded=True)):
        typer.echo(f"Columns of {use}.", err=True)
