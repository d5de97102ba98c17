import pytest

from graphtide.node.reads.pausing import WORKER_COSTS, next_pause_s, pause_to_ask_ms, worker_costs


def settle(is_remote, wishes_per_s):
    """The pause after three seconds of clients who obey it, and the messages a second then."""
    pause_s = 0.0
    for _ in range(15):
        rates = [min(wish, 1000 / max(pause_to_ask_ms(pause_s), 3)) for wish in wishes_per_s]
        pause_s = next_pause_s(pause_s, [(is_remote, rate) for rate in rates], WORKER_COSTS)
    return pause_to_ask_ms(pause_s), sum(rates)


@pytest.mark.parametrize("clients", [2, 8, 32, 100])
def test_busy_clients_on_other_machines_are_held_to_the_budget(clients):
    pause_ms, messages_per_s = settle(True, [700] * clients)
    assert min(240, 40 * clients) <= messages_per_s < 640
    assert pause_ms <= max(18, 1.6 * clients + 1)


@pytest.mark.parametrize(
    ("is_remote", "wishes_per_s"), [(False, [5000] * 9), (True, [5000]), (True, [1] * 200)]
)
def test_one_machine_a_lone_client_and_idle_clients_are_not_slowed(is_remote, wishes_per_s):
    assert settle(is_remote, wishes_per_s)[0] == 0


@pytest.mark.parametrize(("clients", "pause_ms"), [(50, 20), (150, 40), (200, 40), (400, 80)])
def test_a_large_worker_spends_more_on_messages_before_it_asks_for_a_long_pause(clients, pause_ms):
    assert pause_to_ask_ms(next_pause_s(0.1, [(True, 50)] * clients, worker_costs(8))) == pause_ms


@pytest.mark.parametrize(("pause_s", "asked_ms"), [(0, 0), (0.018, 36), (0.03, 40), (0.1, 100)])
def test_a_worker_that_lags_asks_for_longer_but_not_for_what_readers_would_mind(pause_s, asked_ms):
    assert pause_to_ask_ms(pause_s, is_lagging=True) == asked_ms
