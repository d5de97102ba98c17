"""Which relay a client asks for which partitions.

A relay fetches whatever it is asked for. But all clients arrange the same
list of relays in the same way, into *teams* whose members each take one *stretch* of the
partitions. A client uses one team, so it talks to few relays. The teams are dealt out to the
replicas, so a worker hears from one relay of each team that has its replica as its *home*.

Where the workers can afford to hear from every machine that has relays, each machine's are a team,
and its clients use that one. A row then crosses the network once, and not twice.

Otherwise both numbers are about the square root of the number of relays. But where relays are many
for the workers, the workers are large, and can hear from more. Then teams are smaller, so that each
relay has fewer clients, and need not ask them to pause for so long.
"""

import functools
import math
import random
import socket
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from graphtide.protocol.access import Address
from graphtide.system.forks import NO_FORK

LAST_RESORTS = 2
# With more, a stretch has counterparts enough, and last resorts would link relays to all workers.
MOST_TEAMS_WITH_LAST_RESORTS = 7
# With more teams than these, a worker would ask each for a pause of over 25 ms.
MOST_TEAMS_PER_WORKER_CORE = 16
MOST_TEAMS = 64
MOST_WORKERS_IN_A_STRETCH = 64  # with more, their messages would fill the relay's one core
_WORKERS_FOR_A_RELAY = 4  # with fewer than this, they are large
_FEW_RELAYS = 4
_ANY_PORT = 9

Team = Sequence[Address]


class RelayPlacement(NamedTuple):
    """What a client knows of the machines, besides their addresses."""

    own_host: str | None = None  # as the relays on its machine name it
    worker_cores: int = 1  # of the smallest worker


UNKNOWN_PLACEMENT = RelayPlacement()


def team_size(relays: int, workers: int) -> int:
    """Of the sizes near the best, one that leaves as few as may be out of every team."""
    root = math.sqrt(min(relays, max(_FEW_RELAYS, workers / _WORKERS_FOR_A_RELAY)))
    sizes = range(math.ceil(root / 1.5), math.floor(root * 1.5) + 1)
    return min(min(sizes, key=lambda size: (relays % size, abs(size - root))), workers)


def stretches(
    relays: Sequence[Address],
    workers: int,
    chance: random.Random,
    placement: RelayPlacement = UNKNOWN_PLACEMENT,
) -> list[list[Address]]:
    """For each stretch, the relays that take it, in the order that one client is to try them.

    The first of each belong to one team. The others are shuffled, so that the clients of a relay
    that fails spread over all the rest. Then come those in no team, and a few of other stretches.
    """
    if not relays:
        return []
    by_host = _teams_by_host(relays, workers, placement.worker_cores)
    teams = list(by_host.values()) or _teams_in_order(relays, workers)
    own = by_host.get(placement.own_host or "") or chance.choice(teams)
    members = {relay for team in teams for relay in team}
    in_no_team = [relay for relay in relays if relay not in members]
    helping = teams if len(teams) <= MOST_TEAMS_WITH_LAST_RESORTS else []
    choices = []
    for stretch, first in enumerate(own):
        others = [team[stretch] for team in teams if team is not own]
        chance.shuffle(others)
        strangers = [relay for team in helping for relay in team if relay != team[stretch]]
        last_resorts = chance.sample(strangers, min(LAST_RESORTS, len(strangers)))
        choices.append([first, *others, *in_no_team, *last_resorts])
    return choices


def home_replica(
    relay: Address, relays: Sequence[Address], workers: int, replicas: int, worker_cores: int
) -> int | None:
    """Its place among the replicas. None if some would then be idle, or for whole copies.

    Those are better asked for a slice of the ids each, which keeps their caches warm.
    """
    if workers == 1 or relay not in relays:
        return None
    by_host = _teams_by_host(relays, workers, worker_cores)
    teams = list(by_host.values()) or _teams_in_order(relays, workers)
    homes = {each: number % replicas for number, team in enumerate(teams) for each in team}
    return homes.get(relay) if len(teams) >= replicas else None


def first_partitions(stretch_count: int, workers: int) -> list[int]:
    """Where each stretch begins, and then where the last one ends."""
    return [-(-stretch * workers // stretch_count) for stretch in range(stretch_count + 1)]


def own_host(relays: Sequence[Address]) -> str | None:
    """The one of the relays' hosts that is this machine. It blocks while it looks up names."""
    hosts = dict.fromkeys(host for host, _ in relays)
    return next(filter(_is_this_machine, hosts), None)


def _teams_in_order(relays: Sequence[Address], workers: int) -> list[Team]:
    size = team_size(len(relays), workers)
    return [relays[stop - size : stop] for stop in range(size, len(relays) + 1, size)]


def _teams_by_host(relays: Sequence[Address], workers: int, worker_cores: int) -> dict[str, Team]:
    """A team for each machine with the usual number of relays, or none if that would not do."""
    by_host: dict[str, list[Address]] = {}
    for relay in relays:
        by_host.setdefault(relay[0], []).append(relay)
    size = statistics.mode(map(len, by_host.values()))
    teams: dict[str, Team] = {host: own for host, own in by_host.items() if len(own) == size}
    is_affordable = 1 < len(teams) <= min(MOST_TEAMS_PER_WORKER_CORE * worker_cores, MOST_TEAMS)
    largest = min(team_size(len(relays), workers) + 1, workers)
    is_well_sized = workers / MOST_WORKERS_IN_A_STRETCH <= size <= largest
    return teams if is_affordable and is_well_sized and 2 * size * len(teams) > len(relays) else {}


@functools.lru_cache(maxsize=1024)
def _is_this_machine(host: str) -> bool:
    """Connecting a datagram socket sends nothing, but has the system choose a route."""
    try:
        with NO_FORK:
            found = socket.getaddrinfo(host, _ANY_PORT, type=socket.SOCK_DGRAM)
        family, kind, _, _, address = found[0]
        with socket.socket(family, kind) as probe:
            probe.connect(address)
            return bool(probe.getsockname()[0] == probe.getpeername()[0])
    except (OSError, UnicodeError):  # a host that has no address or no route is not this one
        return False
