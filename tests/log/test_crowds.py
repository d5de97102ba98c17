"""What a thousand writers make of a log that stalls, is short of CPU, or is offered too much."""

import numpy as np
import pytest

from tests.log.crowd import Crowd


@pytest.mark.slow
def test_a_stall_of_a_second_is_not_followed_by_long_rests():
    assert Crowd(seconds=9, stalls={4: 1.0}).run().latency_s(100, from_s=2) < 3


@pytest.mark.slow
def test_no_writer_starves_in_a_log_that_needs_fewer_and_larger_records():
    assert Crowd(record_s=130e-6).run().latency_s(100, from_s=2) < 1.2


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_nor_in_one_that_takes_only_three_records_a_second_from_each(seed):
    assert np.isfinite(Crowd(record_s=300e-6, seed=seed).run().latencies_s).all()


@pytest.mark.slow
def test_a_log_that_is_offered_twice_too_much_stays_busy_and_its_cuts_get_through():
    crowd = Crowd(record_s=20e-6, bytes_per_s=30e6)
    outcomes = crowd.run()
    saved = np.count_nonzero(outcomes.sent_s + outcomes.latencies_s < crowd.seconds)
    saved_bytes = saved * crowd.batch_bytes * crowd.writers / crowd.running
    assert saved_bytes / crowd.seconds > 0.75 * crowd.bytes_per_s
    assert np.percentile(outcomes.queueing_s, 99) < 0.45


@pytest.mark.slow
@pytest.mark.parametrize("batches_per_s", [17, 50])
def test_holds_settle_in_a_log_that_is_just_short_of_records(batches_per_s):
    """It takes 2,500 a second, and unstretched holds would send about as many. The clock jumps."""
    crowd = Crowd(300, 30, batches_per_s, 750, seconds=12, record_s=400e-6, distance_s=0.01)
    assert crowd.run().latency_s(99, from_s=4) < 0.35
