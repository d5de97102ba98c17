"""What another release wrote or sent is refused by its version, before it can be misread."""

import socket
from pathlib import Path

import msgspec
import pytest

from graphtide.cluster.config import load_config
from graphtide.log.messages import OrderRecord, checksum, decode_cut, encode_cut
from graphtide.log.sequencer.state import SequencerState, decode_state, encode_state
from graphtide.protocol import formats
from graphtide.protocol.formats import LOG_FORMAT, PEER_FORMAT, UnknownFormat
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import StorageError

CUT = OrderRecord(1, "log-0", 5, 0, 0, None, [], [], [], [0, 0, 0], 0, 0)
STATE = SequencerState(trim_offsets=[1, 2, 3])


def test_a_folder_of_another_format(tmp_path: Path) -> None:
    (tmp_path / "cluster.json").write_text('{"format": 99, "nodes": "of another kind"}')
    with pytest.raises(UnknownFormat, match="has format 99"):
        load_config(tmp_path / "cluster.json")


def test_a_cut_or_checkpoint_of_a_later_format(monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as later_release:
        later_release.setattr(formats, "LOG_FORMAT", LOG_FORMAT + 1)
        cut, checkpoint = encode_cut(CUT), encode_state(STATE)
    with pytest.raises(UnknownFormat, match=f"has format {LOG_FORMAT + 1}"):
        decode_cut(cut, CUT.index)
    with pytest.raises(UnknownFormat, match=f"has format {LOG_FORMAT + 1}"):
        decode_state(checkpoint)


def test_cuts_and_checkpoints_from_before_they_named_their_format_are_read() -> None:
    body = msgspec.msgpack.encode(CUT)
    assert decode_cut(checksum(body).to_bytes(8, "little") + body, CUT.index) == CUT
    assert decode_state(msgspec.msgpack.encode(STATE)) == STATE


def test_a_release_that_expects_no_format_in_them_cannot_decode_ours() -> None:
    for body, kind in (encode_cut(CUT)[8:], OrderRecord), (encode_state(STATE), SequencerState):
        with pytest.raises(msgspec.ValidationError):
            msgspec.msgpack.decode(body, type=kind)


def test_a_store_of_another_format(monkeypatch: pytest.MonkeyPatch) -> None:
    theirs, ours = socket.socketpair()
    with theirs, ours:
        with monkeypatch.context() as later_release:
            later_release.setattr(wire, "PEER_FORMAT", PEER_FORMAT + 1)
            wire.send(theirs, wire.StoreReply())
        with pytest.raises(StorageError, match=f"has format {PEER_FORMAT + 1}"):
            wire.receive(ours, wire.StoreReply)
