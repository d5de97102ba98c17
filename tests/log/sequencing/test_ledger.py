import random

import msgspec
import pytest

from graphtide.log.messages import Cut, Identity, Run, checksum, decode_cut, encode_cut
from graphtide.log.sequencing.ledger import (
    COMMIT_LIFE_MS,
    IDLE_WRITES,
    RECENT_WRITES,
    SESSION_MS,
    Ledger,
    decode_ledger,
    encode_ledger,
    session_name,
)


def next_cut(ledger, identities=(), withdrawn=(), after_ms=1, count=1):
    return Cut(
        index=ledger.index + 1,
        sequencer="s",
        clock_ms=ledger.clock_ms + after_ms,
        start=ledger.position,
        end=ledger.position + len(identities) * count,
        mark=None,
        runs=[Run(each.writer, each.sequence, count) for each in identities],
        placements=[],
        withdrawn=list(withdrawn),
        floors=[0],
        stored_bytes=0,
        backlog_bytes=0,
    )


def extend(ledger, *arguments, **options):
    ledger.apply(next_cut(ledger, *arguments, **options))


def test_no_applied_write_is_ever_taken_for_new():
    ledger = Ledger([0])
    identities = [Identity("w", 2 * sequence) for sequence in range(3 * RECENT_WRITES)]
    extend(ledger, identities)
    for position, identity in enumerate(identities, 1):
        assert ledger.position_of(identity) == position or ledger.has_forgotten(identity)
    assert ledger.has_forgotten(identities[0])
    assert all(ledger.position_of(identity) for identity in identities[-RECENT_WRITES:])
    late = Identity("w", identities[-5].sequence + 1)
    assert ledger.position_of(late) is None
    assert not ledger.has_forgotten(late)


@pytest.mark.parametrize("seed", range(3))
def test_runs_in_any_order_are_remembered_as_single_writes_would_be(seed):
    rng, ledger, positions = random.Random(seed), Ledger([0]), {}
    for first in sorted(range(0, 6 * RECENT_WRITES, 10), key=lambda at: at + rng.randrange(500)):
        count = rng.randint(1, 10)
        positions |= {first + each: ledger.position + 1 + each for each in range(count)}
        extend(ledger, [Identity("w", first)], count=count)
    oldest_promised = sorted(positions)[-RECENT_WRITES]
    assert ledger.has_forgotten(Identity("w", 0))
    for sequence in range(6 * RECENT_WRITES + 10):
        if ledger.has_forgotten(Identity("w", sequence)):
            assert sequence < oldest_promised
            assert ledger.position_of(Identity("w", sequence)) is None
        else:
            assert ledger.position_of(Identity("w", sequence)) == positions.get(sequence)


def test_sessions_expire_and_named_writers_do_not():
    ledger = Ledger([0])
    automatic = Identity(session_name(0), 0)
    named = [Identity("orders", sequence) for sequence in range(2 * IDLE_WRITES)]
    extend(ledger, [automatic, *named])
    extend(ledger, after_ms=SESSION_MS - 10)
    assert ledger.position_of(automatic) == 1
    extend(ledger, after_ms=100 * SESSION_MS)
    ledger = decode_ledger(encode_ledger(ledger))

    assert ledger.position_of(automatic) is None
    assert ledger.has_forgotten(automatic)
    assert not ledger.has_forgotten(Identity(session_name(ledger.clock_ms), 0))
    assert ledger.position_of(named[-1]) == len(named) + 1
    extend(ledger, [Identity("orders", 1000)])
    assert ledger.has_forgotten(named[0])
    assert ledger.position_of(named[-1]) == len(named) + 1


def test_a_session_named_after_the_future_is_kept_until_its_name_is_old():
    ledger = Ledger([0])
    identity = Identity(session_name(5 * SESSION_MS), 0)
    extend(ledger, [identity])
    for _ in range(10):
        extend(ledger, after_ms=SESSION_MS)
        assert ledger.position_of(identity) or ledger.has_forgotten(identity)


def test_a_commit_from_before_a_withdrawal_stays_outdated_for_ever():
    ledger = Ledger([0])
    identity = Identity("w", 1)
    seen_ms = ledger.clock_ms
    assert not ledger.is_outdated(identity, seen_ms)
    extend(ledger, withdrawn=[identity])
    for _ in range(30):
        assert ledger.is_outdated(identity, seen_ms)
        assert not ledger.is_outdated(identity, ledger.clock_ms)
        extend(ledger, after_ms=COMMIT_LIFE_MS // 10)
    assert not ledger.withdrawn_ms


def test_a_gap_in_the_positions_is_fatal():
    ledger = Ledger([0])
    with pytest.raises(RuntimeError):
        ledger.apply(msgspec.structs.replace(next_cut(ledger), start=1))


def test_a_cut_from_before_terms_had_ids_is_read():
    body = msgspec.msgpack.encode([1, "s", 1, 0, 0, None, [], [], [], [0], 0, 0])
    record = checksum(body).to_bytes(8, "little") + body
    assert decode_cut(record, 1) == next_cut(Ledger([0]))


def test_a_cut_is_recognised_only_whole_and_in_its_place():
    cut = next_cut(Ledger([0]), [Identity("w", 1)])
    record = encode_cut(cut)
    assert decode_cut(record, 1) == cut
    assert decode_cut(record, 2) is None
    for at in range(len(record)):
        assert decode_cut(record[:at], 1) is None
        assert decode_cut(record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :], 1) is None
