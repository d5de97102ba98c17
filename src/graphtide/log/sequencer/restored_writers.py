"""The writers of one cluster, in pieces that a restored cluster can take over. No I/O.

A piece is a sequencer state with some of the writers and tombstones. Its writes are all in the
loaded graph, so their position is 0. It keeps the log's clock, by which automatic writers are told
from expired ones.
"""

from collections.abc import Iterator

from graphtide.log.sequencer.state import SequencerState, Writer, encode_state
from graphtide.log.sequencer.tombstones import Tombstones

PIECE_BYTES = (
    1 << 20
)  # about. A cut holds one, and the writer that overfills it has 250 KB at most.

_BYTES_PER_WRITER = 1100  # at most, with its name and bookmark
_BYTES_PER_RUN = 24


def pieces_of(state: SequencerState, log_format: int | None = None) -> Iterator[bytes]:
    """There is at least one."""

    def piece(writers: dict[str, Writer], tombstones: Tombstones) -> bytes:
        return encode_state(
            SequencerState(
                trim_offsets=[],
                clock_ms=state.clock_ms,
                sessions_from_ms=state.sessions_from_ms,
                active_writers=writers,
                tombstones=tombstones,
            ),
            log_format,
        )

    hashes, sequences, step = state.tombstones.hashes, state.tombstones.sequences, PIECE_BYTES // 2
    for at in range(0, len(hashes), step):
        yield piece({}, Tombstones(hashes[at : at + step], sequences[at : at + step]))
    some, size_bytes = dict[str, Writer](), 0
    for name, writer in (state.idle_writers | state.active_writers).items():
        if size_bytes > PIECE_BYTES:
            yield piece(some, Tombstones())
            some, size_bytes = {}, 0
        some[name] = writer.at_position_zero()
        size_bytes += _BYTES_PER_WRITER + _BYTES_PER_RUN * len(writer.counts)
    yield piece(some, Tombstones())
