import random

import msgspec
import pytest

from graphtide.log.messages import (
    Forget,
    Identity,
    OrderRecord,
    SequenceRun,
    checksum,
    decode_cut,
    encode_cut,
)
from graphtide.log.sequencer import state as limits
from graphtide.log.sequencer.state import (
    COMMIT_LIFE_MS,
    IDLE_WRITES,
    RECENT_WRITES,
    SESSION_MS,
    SequencerState,
    decode_state,
    encode_state,
    session_name,
)


def next_cut(state, identities=(), withdrawn=(), after_ms=1, count=1, forgotten=()):
    return OrderRecord(
        index=state.index + 1,
        sequencer="s",
        clock_ms=state.clock_ms + after_ms,
        start=state.position,
        end=state.position + len(identities) * count,
        mark=None,
        runs=[SequenceRun(each.writer, each.sequence, count) for each in identities],
        placements=[],
        withdrawn=list(withdrawn),
        trim_offsets=[0],
        stored_bytes=0,
        backlog_bytes=0,
        forgotten=list(forgotten),
        sessions_from_ms=state.early_expiry_ms(),
    )


def extend(state, *arguments, **options):
    state.apply(next_cut(state, *arguments, **options))


def test_no_applied_write_is_ever_taken_for_new():
    state = SequencerState([0])
    identities = [Identity("w", 2 * sequence) for sequence in range(3 * RECENT_WRITES)]
    extend(state, identities)
    for position, identity in enumerate(identities, 1):
        assert state.position_of(identity) == position or state.has_forgotten(identity)
    assert state.has_forgotten(identities[0])
    assert all(state.position_of(identity) for identity in identities[-RECENT_WRITES:])
    late = Identity("w", identities[-5].sequence + 1)
    assert state.position_of(late) is None
    assert not state.has_forgotten(late)


@pytest.mark.parametrize("seed", range(3))
def test_runs_in_any_order_are_remembered_as_single_writes_would_be(seed):
    rng, state, positions = random.Random(seed), SequencerState([0]), {}
    for first in sorted(range(0, 6 * RECENT_WRITES, 10), key=lambda at: at + rng.randrange(500)):
        count = rng.randint(1, 10)
        positions |= {first + each: state.position + 1 + each for each in range(count)}
        extend(state, [Identity("w", first)], count=count)
    oldest_promised = sorted(positions)[-RECENT_WRITES]
    assert state.has_forgotten(Identity("w", 0))
    for sequence in range(6 * RECENT_WRITES + 10):
        if state.has_forgotten(Identity("w", sequence)):
            assert sequence < oldest_promised
            assert state.position_of(Identity("w", sequence)) is None
        else:
            assert state.position_of(Identity("w", sequence)) == positions.get(sequence)


def test_sessions_expire_and_named_writers_do_not():
    state = SequencerState([0])
    automatic = Identity(session_name(0), 0)
    named = [Identity("orders", sequence) for sequence in range(2 * IDLE_WRITES)]
    extend(state, [automatic, *named])
    extend(state, after_ms=SESSION_MS - 10)
    assert state.position_of(automatic) == 1
    extend(state, after_ms=100 * SESSION_MS)
    state = decode_state(encode_state(state))

    assert state.position_of(automatic) is None
    assert state.has_forgotten(automatic)
    assert not state.has_forgotten(Identity(session_name(state.clock_ms), 0))
    assert state.position_of(named[-1]) == len(named) + 1
    extend(state, [Identity("orders", 1000)])
    assert state.has_forgotten(named[0])
    assert state.position_of(named[-1]) == len(named) + 1


def test_a_session_named_after_the_future_is_kept_until_its_name_is_old():
    state = SequencerState([0])
    identity = Identity(session_name(5 * SESSION_MS), 0)
    extend(state, [identity])
    for _ in range(10):
        extend(state, after_ms=SESSION_MS)
        assert state.position_of(identity) or state.has_forgotten(identity)


def test_a_commit_from_before_a_withdrawal_stays_outdated_for_ever():
    state = SequencerState([0])
    identity = Identity("w", 1)
    seen_ms = state.clock_ms
    assert not state.is_outdated(identity, seen_ms)
    extend(state, withdrawn=[identity])
    for _ in range(30):
        assert state.is_outdated(identity, seen_ms)
        assert not state.is_outdated(identity, state.clock_ms)
        extend(state, after_ms=COMMIT_LIFE_MS // 10)
    assert not state.withdrawn_ms


def test_withdrawals_beyond_their_limit_are_dropped_and_still_hold(monkeypatch):
    monkeypatch.setattr(limits, "MAX_WITHDRAWALS", 2)
    state, identities = SequencerState([0]), [Identity(name, 0) for name in "abcd"]
    for identity in identities:
        extend(state, withdrawn=[identity])
    assert len(state.withdrawn_ms) == 1
    for seen_ms, identity in enumerate(identities):
        assert state.is_outdated(identity, seen_ms)
        assert not state.is_outdated(identity, state.clock_ms)


def test_withdrawals_count_towards_the_next_checkpoint():
    """Or a flood of refused writes would all have to be replayed at a start."""
    state = SequencerState([0])
    extend(state, withdrawn=[Identity(f"writer-{n}", 0) for n in range(1000)])
    assert state.cut_bytes > len(encode_state(state))


def test_a_gap_in_the_positions_is_fatal():
    state = SequencerState([0])
    with pytest.raises(RuntimeError):
        state.apply(msgspec.structs.replace(next_cut(state), start=1))


def test_a_cut_from_before_terms_had_ids_is_read():
    body = msgspec.msgpack.encode([1, "s", 1, 0, 0, None, [], [], [], [0], 0, 0])
    record = checksum(body).to_bytes(8, "little") + body
    assert decode_cut(record, 1) == next_cut(SequencerState([0]))


def test_a_cut_is_recognised_only_whole_and_in_its_place():
    cut = next_cut(SequencerState([0]), [Identity("w", 1)])
    record = encode_cut(cut)
    assert decode_cut(record, 1) == cut
    assert decode_cut(record, 2) is None
    for at in range(len(record)):
        assert decode_cut(record[:at], 1) is None
        assert decode_cut(record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :], 1) is None


@pytest.mark.parametrize("seed", range(5))
def test_at_every_bound_no_applied_write_is_taken_for_new(seed, monkeypatch):
    monkeypatch.setattr(limits, "MAX_SESSIONS", 10)
    monkeypatch.setattr(limits, "MAX_RUNS", 20)
    monkeypatch.setattr(limits, "IDLE_WRITES", 2)
    rng, state, applied, sessions = random.Random(seed), SequencerState([0]), {}, []
    for step in range(600):
        sessions.append(session_name(state.clock_ms))
        name = rng.choice([*"abc", *sessions[-3:], rng.choice(sessions)])
        identity = Identity(name, step // 2 + rng.randrange(5))
        is_new = not (state.position_of(identity) or state.has_forgotten(identity))
        if is_new:
            assert identity not in applied
            applied[identity] = state.position + 1
        forgotten = [Forget(name, erase=False)] * (rng.random() < 0.05)
        after_ms = rng.choices([1, SESSION_MS // 2], [50, 1])[0]
        extend(state, [identity] * is_new, after_ms=after_ms, forgotten=forgotten)
        assert state.sessions <= 10 + 1
        assert state.runs <= 20 + 2 * (state.names + 11)
        if step % 20 == 0:
            assert decode_state(encode_state(state)) == state  # which counts afresh
            for old, position in applied.items():
                assert state.position_of(old) == position or state.has_forgotten(old)
    assert len(applied) > 300


def test_a_forgotten_writer_may_go_on_but_not_back_unless_it_was_erased():
    state = SequencerState([0])
    extend(state, [Identity("forgotten", 5), Identity("erased", 5)])
    extend(state, forgotten=[Forget("forgotten", erase=False), Forget("erased", erase=True)])
    assert (state.names, state.runs) == (0, 0)
    assert not state.has_forgotten(Identity("erased", 5))
    assert not state.has_forgotten(Identity("forgotten", 6))
    extend(state, [Identity("forgotten", 6)])
    assert state.has_forgotten(Identity("forgotten", 5))


def test_erasing_a_name_removes_its_earlier_tombstone_and_no_other():
    state, names = SequencerState([0]), ["back", "gone", "other"]
    extend(state, [Identity(name, 5) for name in names])
    extend(state, forgotten=[Forget(name, erase=False) for name in names])
    extend(state, [Identity("back", 6)])
    extend(state, forgotten=[Forget(name, erase=True) for name in ("back", "gone")])
    assert [state.has_forgotten(Identity(name, 0)) for name in names] == [False, False, True]


def test_a_session_that_format_4_dropped_after_an_hour_is_not_taken_for_new():
    checkpoint = msgspec.msgpack.encode({"floors": [0], "clock_ms": 3 * SESSION_MS // 2})
    assert decode_state(bytes([4]) + checkpoint).has_forgotten(Identity(session_name(1), 0))


def test_a_session_that_could_never_expire_is_not_begun():
    assert SequencerState([0]).has_forgotten(Identity(session_name(10**15), 0))


def test_a_sweep_visits_only_the_writers_that_are_due(monkeypatch):
    state, visited = SequencerState([0]), []
    extend(state, [Identity("due", 0), Identity("busy", 0)])
    extend(state, [Identity(name, 1) for name in ("busy", *"abc")], after_ms=SESSION_MS // 2)
    monkeypatch.setattr(limits, "session_start_ms", visited.append)
    extend(state, after_ms=SESSION_MS * 3 // 4)
    assert visited == list(state.idle_writers) == ["due"]


def test_a_checkpoint_from_before_the_limits_is_read():
    def writer(active_ms):
        return [active_ms, -1, 1, *(n.to_bytes(8, "little") for n in (7, 1, 1))]

    writers = {"late": writer(SESSION_MS), session_name(0): writer(1)}
    state = decode_state(msgspec.msgpack.encode({"floors": [0], "active_writers": writers}))
    assert (state.names, state.sessions, state.runs) == (1, 1, 2)
    extend(state, after_ms=2 * SESSION_MS + 2)
    assert (state.position_of(Identity("late", 7)), state.sessions) == (1, 0)
