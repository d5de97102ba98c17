import pytest

from graphtide.log.sequencer.pacing import Pacer


@pytest.mark.xfail(strict=True, reason="journal/bugs/trouble_after_recovery_on_full_cores.md")
def test_a_burst_does_not_wait_for_workers_that_have_long_caught_up():
    pacer = Pacer()
    pacer.flow(True, 0.0)
    for window in range(1, 51):  # of 0.1 s each
        pacer.note_workers(30_000 * window, 10_000, window / 10)
        pacer.flow(False, window / 10)
    pacer.draw_ticket(1 << 20)
    assert pacer.queue_s < 0.2
