import os
import random
import socket
import threading
import time
from collections import Counter

import pytest

from graphtide.client.read.teams import (
    RelayPlacement,
    first_partitions,
    home_replica,
    own_host,
    stretches,
)


@pytest.mark.parametrize(("relays", "workers"), [(1, 8), (2, 1), (7, 32), (32, 250), (113, 900)])
def test_clients_and_workers_each_talk_to_about_the_root_of_the_number_of_relays(relays, workers):
    addresses = [("host", port) for port in range(relays)]
    clients = [stretches(addresses, workers, random.Random(seed)) for seed in range(400)]
    size, bound = len(clients[0]), 1.6 * relays**0.5
    assert size <= bound
    firsts = first_partitions(size, workers)
    assert (firsts[0], firsts[-1], sorted(set(firsts))) == (0, workers, firsts)

    heard_from = [{client[stretch][0] for client in clients} for stretch in range(size)]
    assert all(len(each) <= bound for each in heard_from)
    stretches_taken = Counter(relay for each in heard_from for relay in each)
    assert set(stretches_taken.values()) == {1}
    assert len(stretches_taken) >= 0.85 * relays


def test_a_relay_for_large_workers_has_fewer_clients_than_one_for_small():
    addresses = [("host", port) for port in range(125)]

    def most_clients(workers):
        clients = (stretches(addresses, workers, random.Random(seed)) for seed in range(1000))
        return max(Counter(choices[0] for client in clients for choices in client).values())

    assert most_clients(workers=125) < 0.7 * most_clients(workers=1000)


def test_the_clients_of_a_relay_fail_over_to_all_its_counterparts():
    addresses = [("host", port) for port in range(16)]
    choices = [stretches(addresses, 64, random.Random(seed))[0] for seed in range(200)]
    seconds = {each[1] for each in choices if each[0] == addresses[0]}
    assert seconds == set(addresses[4::4])


def fleet(machines, relays_each):
    return [(f"app{n}", port) for n in range(machines) for port in range(relays_each)]


def team_of(relays, workers, placement, seed=0):
    return [choices[0] for choices in stretches(relays, workers, random.Random(seed), placement)]


def test_clients_of_large_workers_use_the_relays_on_their_own_machine():
    relays = fleet(50, 3)
    for host in ("app0", "app31"):
        assert team_of(relays, 150, RelayPlacement(host, 8)) == [(host, 0), (host, 1), (host, 2)]
    middle = stretches(relays, 150, random.Random(0), RelayPlacement("app31", 8))[1]
    assert sorted(middle[:50]) == sorted(relays[1::3])


def test_a_client_with_no_team_on_its_machine_uses_that_of_any_other():
    relays = fleet(7, 3)[1:]  # app0 has lost one
    for host in (None, "app0"):
        teams = {tuple(team_of(relays, 17, RelayPlacement(host, 8), seed)) for seed in range(100)}
        assert teams == {tuple(relays[start : start + 3]) for start in range(2, 20, 3)}


@pytest.mark.parametrize(
    ("relays", "workers", "cores"),
    [
        pytest.param(fleet(50, 3), 150, 1, id="too many teams for small workers"),
        pytest.param(fleet(100, 3), 150, 32, id="too many teams for any"),
        pytest.param(fleet(50, 1), 150, 8, id="too many workers for a relay"),
        pytest.param(fleet(2, 16), 32, 8, id="too many relays for a client"),
        pytest.param([*fleet(3, 1), *[("big", n) for n in range(9)]], 32, 8, id="most left out"),
    ],
)
def test_machines_are_not_teams_where_that_would_cost_too_much(relays, workers, cores):
    nameless = [("host", index) for index in range(len(relays))]
    team = team_of(relays, workers, RelayPlacement("app1", cores))
    assert team == [relays[index] for _, index in team_of(nameless, workers, RelayPlacement())]


def test_a_client_knows_its_own_machine_by_any_name():
    elsewhere = [("192.0.2.1", 1), ("no name" * 20, 1)]  # the first is reserved for examples
    assert own_host(elsewhere) is None
    for host in ("127.0.0.1", "localhost"):
        assert own_host([*elsewhere, (host, 1)]) == host


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_a_child_inherits_no_lock_from_a_lookup_of_its_own_host(monkeypatch):
    resolver_lock, has_begun = threading.Lock(), threading.Event()

    def look_up(*_, **__):
        with resolver_lock:
            has_begun.set()
            time.sleep(0.3)
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    lookup = threading.Thread(target=own_host, args=[[("slow.invalid", 1)]])
    lookup.start()
    has_begun.wait()
    if (child := os.fork()) == 0:
        os._exit(resolver_lock.locked())
    lookup.join()
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("hosts", [12, 60])
def test_all_relays_of_a_team_have_one_home_and_each_replica_has_as_many_teams(hosts):
    relays = [(f"host{n * hosts // 60}", n) for n in range(60)]
    homes = {relay: home_replica(relay, relays, 240, 4, 1) for relay in relays}
    teams = {
        tuple(each[0] for each in stretches(relays, 240, random.Random(seed)))
        for seed in range(400)
    }
    assert all(len({homes[relay] for relay in team}) == 1 for team in teams)
    counts = Counter(homes[team[0]] for team in teams)
    assert sorted(counts) == [0, 1, 2, 3]
    assert max(counts.values()) - min(counts.values()) <= 1


def test_there_is_no_home_among_whole_copies_nor_if_a_replica_would_be_idle():
    relays = [("host", n) for n in range(4)]
    assert home_replica(relays[3], relays, 8, 2, 1) == 1
    assert home_replica(relays[3], relays, 8, 3, 1) is None
    assert home_replica(relays[3], relays, 1, 2, 1) is None
