"""The conventions in the metadata of a Parquet file, or of an Arrow table read from one."""

import msgspec
import pyarrow as pa

from graphtide.protocol.conventions import (
    Conventions,
    merged,
    migrated_conventions,
    of_tables,
    require_agreement,
)
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import tables_name

CONVENTIONS_KEY = b"graphtide.conventions"


def recorded_in(columns: pa.Schema) -> Conventions:
    try:
        recorded = (columns.metadata or {}).get(CONVENTIONS_KEY, b"[]")
        return migrated_conventions(msgspec.json.decode(recorded, type=Conventions))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInput(f"its metadata {CONVENTIONS_KEY.decode()} is damaged: {error}") from None


def recorded_tables(columns: pa.Schema, served: Schema, of_backup: Conventions = ()) -> str | None:
    """The name of the tables that serve, if these rows or their backup's model say so."""
    needed = set(of_tables(served.conventions))
    says_so = needed and needed <= set(merged(of_backup, recorded_in(columns)))
    return tables_name(served) if says_so else None


def require_served_tables(columns: pa.Schema, served: Schema, of_backup: Conventions = ()) -> None:
    """Raises `InvalidInput` if these features, or their backup's model, are of another training."""
    if needed := of_tables(served.conventions):
        recorded = merged(of_backup, recorded_in(columns))
        try:
            require_agreement(needed, recorded, "")
        except InvalidInput as error:
            raise InvalidInput(
                "it was saved with other embedding tables than those of the model that serves. "
                "Give the folder and its model to `graphtide rollout`"
            ) from error
