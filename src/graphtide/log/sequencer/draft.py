"""A cut while it is being made. No I/O."""

from dataclasses import dataclass, field

from graphtide.log.messages import (
    AnnouncedBatch,
    BatchPlacement,
    Forget,
    Identity,
    Inherit,
    SequenceRun,
    SourceReport,
)
from graphtide.protocol.table_names import NO_TABLES


@dataclass
class CutDraft:
    """What has been decided for the cut being made."""

    is_open: bool
    end: int
    room: int  # for additions
    latest_time_ms: int  # as in `SequencerAnswer`
    fence: int  # as in `OrderRecord`
    announced: list[AnnouncedBatch]  # likewise
    has_mark: bool
    additions: int = 0
    is_lag_asked: bool = False
    positions: dict[Identity, int] = field(default_factory=dict)
    writers: set[str] = field(default_factory=set)  # of the runs
    runs: list[SequenceRun] = field(default_factory=list)
    placements: list[BatchPlacement] = field(default_factory=list)
    withdrawn: dict[Identity, None] = field(default_factory=dict)  # a set that keeps its order
    new_names: set[str] = field(default_factory=set)
    bookmarks: dict[str, bytes] = field(default_factory=dict)
    abandoned: dict[str, int] = field(default_factory=dict)
    forgotten: list[Forget] = field(default_factory=list)
    inherited: Inherit | None = None
    tables: dict[str, list[int]] = field(default_factory=dict)  # as in `OrderRecord`
    sources: set[str] | None = None  # of edges, once a request has needed them
    source_reports: list[SourceReport] = field(default_factory=list)

    def place(self, identities: list[Identity]) -> range:
        """Give the next positions to writes of one writer, whose sequences follow each other."""
        identity, positions = identities[0], range(self.end + 1, self.end + 1 + len(identities))
        self.positions.update(zip(identities, positions, strict=True))
        self.end = positions[-1]
        last = self.runs[-1] if self.runs else None
        if (
            last
            and last.writer == identity.writer
            and last.sequence + last.count == identity.sequence
        ):
            last.count += len(identities)
        else:
            self.runs.append(SequenceRun(identity.writer, identity.sequence, len(identities)))
            self.writers.add(identity.writer)
        return positions

    def note_tables(self, tables: str, position: int) -> None:
        """The batch at this position names these, as in `Claim`."""
        if tables not in ("", NO_TABLES):
            self.tables.setdefault(tables, []).append(position)

    def place_announced(self, count: int) -> None:
        """Give the next positions to so many of the oldest announced batches."""
        for batch in self.announced[:count]:
            self.note_tables(batch.tables, *self.place([batch.identity]))
            self.placements.append(BatchPlacement(batch.location, [batch.slot]))
            self.additions += batch.additions
            self.room += batch.additions  # which was kept for it
        del self.announced[:count]
