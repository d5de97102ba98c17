from graphtide.log.flow_control import LEAST_HOLD_S, MOST_HOLD_S, Cadence, LingerPolicy


def verdicts(starts, latency_s, busy=True):
    cadence = Cadence()
    events = sorted([(at, "begin") for at in starts] + [(at + latency_s, "end") for at in starts])
    found = []
    for at, event in events:
        if event == "begin":
            found.append(cadence.begin(at, busy))
        else:
            cadence.end(at)
    return found


def test_a_stream_to_a_busy_log_is_grouped_until_it_stops():
    *stream, straggler = verdicts([1 + 0.02 * tick for tick in range(50)] + [3], 0.07)
    assert all(stream[5:])
    assert not straggler


def test_a_stream_stays_grouped_with_only_two_batches_in_each_record():
    cadence, found = Cadence(), []
    for pair_s in (1 + 0.2 * pair for pair in range(10)):
        found += [cadence.begin(at, True) for at in (pair_s, pair_s + 0.1)]
        for _ in range(2):
            cadence.end(pair_s + 0.17)
    assert all(found[7:])


def test_a_stream_to_a_quiet_log_is_not():
    assert not any(verdicts([1 + 0.02 * tick for tick in range(50)], 0.07, busy=False))


def test_callers_who_wait_for_each_answer_are_not():
    with_pauses = [1 + 0.02 * tick for tick in range(50)]
    assert not any(verdicts(with_pauses, 0.01))
    four_threads = [1 + 0.031 * tick + 0.007 * thread for tick in range(50) for thread in range(4)]
    assert not any(verdicts(four_threads, 0.03)[30:])


def test_a_client_with_many_callers_is_grouped_however_closely_they_follow_each_other():
    assert all(verdicts([1 + 0.001 * tick for tick in range(200)], 0.03)[20:])


def holds(writers, appends_s):
    """Each writer has two batches in each of 25 cuts a second, as held writers do."""
    crowd, found = LingerPolicy(), []
    for tick, append_s in enumerate(appends_s):
        found.append(crowd.hold_s(set(map(str, range(writers))), 2 * writers, tick / 25))
        crowd.note_append(append_s, tick / 25)
    return found


def test_the_hold_grows_with_the_number_of_writers():
    def hold_s(writers):
        return holds(writers, [0.002] * 50)[-1]

    assert holds(2, [0.03] * 50)[-1] == 0
    assert LEAST_HOLD_S == hold_s(8) < hold_s(150) < hold_s(1000) == MOST_HOLD_S


def test_a_light_load_is_held_only_while_the_log_is_slow():
    found = holds(4, [0.03] * 50 + [0.002] * 50)
    assert all(found[1:50])
    assert not any(found[65:])
