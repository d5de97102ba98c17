from graphtide.log.sequencer.pacing import WritePacer


def test_a_burst_does_not_wait_for_workers_that_have_long_caught_up():
    pacer = WritePacer()
    pacer.flow(True, 0.0)
    for window in range(1, 51):  # of 0.1 s each
        pacer.note_workers(30_000 * window, 10_000, window / 10)
        pacer.flow(False, window / 10)
    pacer.draw_ticket(1 << 20)
    assert pacer.queue_s < 0.2


def test_a_lull_does_not_end_the_pacing_of_busy_workers():
    pacer = WritePacer()
    pacer.flow(True, 0.0)
    for window in range(1, 7):  # of 1 s each
        pacer.note_workers(5_000_000 * window, 5_000_000, window)
        pacer.flow(False, window)
    assert 5e6 < pacer.bytes_per_s < 6e6


def test_an_outage_keeps_the_pace_for_10_s():
    pacer, paces = WritePacer(), []
    pacer.inherit(2_000_000, 100.0)
    for now_s in range(101, 112):
        pacer.draw_ticket(3_000_000)
        pacer.note_outage(now_s)
        paces.append(pacer.bytes_per_s)
    assert paces == [2e6] * 9 + [0, 0]


def test_a_first_stop_hands_on_twice_the_workers_rate_so_far():
    pacer = WritePacer()
    for second in range(3):
        pacer.note_workers(4_000_000 * second, 50_000_000, second)
    assert pacer.lasting_bytes_per_s == 0
    pacer.flow(True, 2.5)
    assert pacer.lasting_bytes_per_s == 8_000_000


def test_an_outage_ends_a_pace_that_the_workers_easily_kept():
    pacer = WritePacer()
    pacer.note_workers(0, 5000, 0.0)
    pacer.flow(True, 5.0)  # they were paused
    for window in range(4):
        pacer.note_workers(5000 + 100 * window, 100, 5 + window / 4)
        pacer.flow(False, 5 + window / 4)
    assert pacer.bytes_per_s == 1e6
    pacer.note_outage(7.0)
    assert pacer.bytes_per_s == 0


def test_an_outage_keeps_the_pace_of_busy_workers():
    pacer = WritePacer()
    pacer.flow(True, 0.0)
    for window in range(1, 4):  # of 1 s each
        pacer.note_workers(5_000_000 * window, 5_000_000, window)
        pacer.flow(False, window)
    pacer.note_outage(4.0)
    assert 5e6 < pacer.bytes_per_s < 6e6
