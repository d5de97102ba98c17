from graphtide.log.messages import Identity
from graphtide.log.sequencer.state import SequencerState
from tests.log.sequencer.test_state import extend


def test_a_named_writer_that_is_idle_for_over_an_hour_can_repeat_its_last_64_writes():
    """An older write may be refused or recognised, and is never taken for new."""
    state, writes = SequencerState([0]), [Identity("idle", sequence) for sequence in range(200)]
    extend(state, writes)
    for sequence in range(364):
        extend(state, [Identity("busy", sequence)], after_ms=10_000)
    for position, write in enumerate(writes, 1):
        assert state.position_of(write) == position or state.has_forgotten(write)
    assert [state.position_of(write) for write in writes[-64:]] == list(range(137, 201))
    assert state.has_forgotten(writes[0]), "it was not taken for idle, so this shows nothing"
