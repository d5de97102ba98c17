"""A backup's writers are stored as 0.2.0 stored them, so every release since can restore it."""

import msgspec

from graphtide.cluster.backup_writers import WRITERS, WRITERS_FORMAT, read_writers, save_writers
from graphtide.log.sequencer.state import SequencerState, decode_state
from graphtide.protocol import formats
from tests.protocol.recording import RECORDED


def test_a_release_that_knows_only_log_format_8_reads_them(tmp_path, monkeypatch):
    save_writers(tmp_path, SequencerState(trim_offsets=[], clock_ms=77))
    saved = msgspec.msgpack.decode((tmp_path / WRITERS).read_bytes())
    monkeypatch.setattr(formats, "LOG_FORMAT", 8)
    assert read_writers(tmp_path) == saved
    assert [decode_state(piece).clock_ms for piece in saved] == [77]


def test_writers_are_still_kept_as_their_format_says():
    def fields(number: int) -> list[str]:
        lines = (RECORDED / f"log-{number}.txt").read_text().splitlines()
        stored = (line for line in lines if line.startswith("stored sequencer"))
        return [line for line in stored if ".active_writers" in line or ".tombstones" in line]

    assert fields(formats.LOG_FORMAT) == fields(WRITERS_FORMAT) != []
