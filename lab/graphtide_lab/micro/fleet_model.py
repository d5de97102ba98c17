"""A model of 950 workers of one core in lockstep, with the whole marketplace: how far they lag.

    python -m graphtide_lab.micro.fleet_model --rate 400e3 750e3

It has three parts. A worker's *prices* were measured by `one_of_many.py`. A *machine* adds the cost
of a tunnelled network, and has a speed that varies. Those figures were fitted to earlier fleets,
which two machines explain equally well. The *schedule* is that of the dataflow's rounds and rests.

It leaves out the latency of acknowledgements and reads, and it never holds a write back. So an
overload shows as a growing lag. `journal/runs/a-thousand-small-nodes.md` has its checks.
"""

import argparse
import math
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.log.feed import log_readers
from graphtide.node.worker.budget import Allowance

Array = np.ndarray

WORKERS, VERTICES, FEATURE_SHARE = 950, 300e6, 0.12
CELEBRITY = 25e6  # followers
GIANTS = np.append([CELEBRITY] * 5, 23.3e6 * np.arange(1, 800) ** -0.77)
FEED_S = 0.08  # from an acknowledgement until the log readers have the batch
STALE_S = 1.8  # the promised 2 s, less the age of a read index
OUTSIDE_S = 0.15  # in the benchmark's lag: the acknowledgement, and its probes' wait

_STEP_S = 0.25  # for which a machine keeps one speed
_PEERS = len(Grid(0, WORKERS).peers)
# Of a window's fixed and other work: before each of its three rounds can end, and after the last.
_FIXED_SHARES, _OTHER_SHARES = (0.3, 0.3, 0.3, 0.1), (0.03, 0.17, 0.35, 0.45)


class Prices(NamedTuple):
    """Of one worker's window, by the updates that the whole replica takes in it.

    The first and last of each are extrapolated. Bytes are a fifth more than with made-up rows.
    """

    updates: tuple[float, ...] = (0, 15e3, 180e3, 750e3, 3e6, 3e7)
    cpu_ms: tuple[float, ...] = (24, 27, 63, 110, 296, 1500)
    megabytes: tuple[float, ...] = (0.3, 0.7, 5.2, 17, 50, 250)  # each way
    celebrity_ms: float = 115  # these two are added when one gets new features
    celebrity_megabytes: float = 26


class Machine(NamedTuple):
    """Time on the wire and time computing add up, and a crowded host slows both."""

    wire_s_per_mb: float
    hop_s: float  # the mean delay of a link
    stalls_per_mb: float  # of 0.2 s or more, on one link
    in_spell: float  # the share of the time in which it is 2 to 3 times slower
    spell_s: float
    spread: float  # of the logarithm of speed, between machines
    jitter: float  # likewise, from one step to the next
    message_s: float = 1e-4  # in the tunnel, for each peer in each round
    busy: float = 0.1  # with reads and upkeep, which go first, at speed 1
    slowness: float = 0.7  # over the busy machine that the prices were measured on


MACHINES = {
    "uneven": Machine(0.005, 0.00097, 3.88e-5, 0.0111, 3, 0.272, 0.249),
    "even": Machine(0.003, 0.000579, 4.44e-5, 0.02, 8, 0.136, 0.0842),
}


class Outcome(NamedTuple):
    median_s: float  # from sending a write until all partitions show it
    worst_s: float
    stale_s: float  # in which some partition was stale
    window_s: float


def draw_speeds(machine: Machine, seconds: float, random: np.random.Generator) -> Array:
    """[step, worker]: the seconds of the dataflow's work that get done in a second."""
    shape = int(seconds / _STEP_S) + 1, WORKERS
    spells = (random.random(shape) < -math.expm1(-_STEP_S / machine.spell_s)).cumsum(axis=0)
    luck, depth = (np.take_along_axis(random.random(shape), spells % shape[0], 0) for _ in range(2))
    noise = machine.spread * random.normal(size=WORKERS) + machine.jitter * random.normal(
        size=shape
    )
    slowness = machine.slowness * np.exp(noise) * np.where(luck < machine.in_spell, 2 + depth, 1)
    # A worker that lags gives its dataflow an equal claim to the core.
    return np.asarray(np.maximum(1 / slowness - machine.busy, 0.5 / slowness))


def finish(speeds: Array, starts_s: Array, work_s: float) -> Array:
    """When each worker has done so much."""
    now_s, left_s = starts_s.copy(), np.full(WORKERS, work_s)
    while (busy := np.flatnonzero(left_s > 1e-9)).size:
        steps = (now_s[busy] / _STEP_S + 1e-9).astype(int)
        speed = speeds[steps % len(speeds), busy]
        spent_s = np.minimum(left_s[busy] / speed, (steps + 1) * _STEP_S - now_s[busy])
        now_s[busy] += spent_s
        left_s[busy] -= spent_s * speed
    return now_s


def hear(machine: Machine, sent_s: Array, megabytes: float, random: np.random.Generator) -> Array:
    """When each worker has what all have sent, after the slowest link of each of two hops."""
    first = math.log(WORKERS * _PEERS / 2) + random.gumbel()
    second = math.log(_PEERS / 2) + random.gumbel(size=WORKERS)
    are_stalled = random.random(WORKERS) < machine.stalls_per_mb * megabytes
    stalls_s = are_stalled * (0.2 + random.exponential(0.1, WORKERS))
    return np.asarray(sent_s.max() + machine.hop_s * (first + second) + stalls_s)


def simulate(
    prices: Prices, machine: Machine, rate: float, seconds: float, seed: int, has_celebrity: bool
) -> Outcome:
    """Giants get new features by chance, or else only one celebrity does, in the middle."""
    random = np.random.default_rng(seed)
    speeds = draw_speeds(machine, seconds, random)
    giants = GIANTS.repeat(random.poisson(FEATURE_SHARE * rate / VERTICES * seconds, len(GIANTS)))
    giants_s = random.uniform(0, seconds, len(giants))
    if has_celebrity:
        giants, giants_s = np.array([CELEBRITY]), np.array([seconds / 2])
    ready_s, ends_s, shown_s = np.full(WORKERS, 0.4), [0.0], [0.0]
    while ends_s[-1] < seconds:
        end_s = ready_s[: log_readers(WORKERS)].min() - FEED_S  # the lowest offer wins
        updates = rate * (end_s - ends_s[-1])
        reach = giants[(ends_s[-1] < giants_s) & (giants_s <= end_s)].sum() / CELEBRITY
        began_s, done_s = run_window(prices, machine, speeds, ready_s, (updates, reach), random)
        ready_s = done_s + list(map(Allowance().rest_s, done_s - began_s))
        ends_s.append(end_s)
        shown_s.append(done_s.max())
    oldest_s, periods_s = np.subtract(shown_s[1:], ends_s[:-1]), np.diff(shown_s)
    written_s = np.arange(0.01, seconds, 0.01)
    lags_s = np.take(shown_s, np.searchsorted(ends_s, written_s)) - written_s + OUTSIDE_S
    stale_s = (oldest_s - STALE_S).clip(0, periods_s).sum()
    return Outcome(float(np.median(lags_s)), lags_s.max(), stale_s, periods_s.mean())


def run_window(
    prices: Prices,
    machine: Machine,
    speeds: Array,
    ready_s: Array,
    load: tuple[float, float],
    random: np.random.Generator,
) -> tuple[Array, Array]:
    """When each worker has agreed on it, and published it. `load` is updates and celebrities."""
    updates, reach = load
    cpu_ms = np.interp(updates, prices.updates, prices.cpu_ms) + reach * prices.celebrity_ms
    size = np.interp(updates, prices.updates, prices.megabytes) + reach * prices.celebrity_megabytes
    fixed_s = prices.cpu_ms[0] / 1e3 + 3 * _PEERS * machine.message_s
    other_s = (cpu_ms - prices.cpu_ms[0]) / 1e3 + size * machine.wire_s_per_mb
    work_s = np.multiply(fixed_s, _FIXED_SHARES) + np.multiply(other_s, _OTHER_SHARES)
    agreed_s = hear(machine, finish(speeds, ready_s, work_s[0]), 0, random)
    applied_s = hear(machine, finish(speeds, agreed_s, work_s[1]), 0, random)
    sent_s = finish(speeds, applied_s, work_s[2])
    taken_s = np.maximum(finish(speeds, sent_s, work_s[3] / 2), hear(machine, sent_s, size, random))
    return agreed_s, finish(speeds, taken_s, work_s[3] / 2)


def describe(prices: Prices, machine: Machine, rate: float, seeds: int) -> str:
    """Medians over the seeds."""
    steady = [simulate(prices, machine, rate, 180, seed, False) for seed in range(seeds)]
    events = [simulate(prices, machine, rate, 30, seed, True) for seed in range(seeds)]
    usual, event = (Outcome(*np.median(each, axis=0)) for each in (steady, events))
    return (
        f"windows of {usual.window_s:.2f} s, lag {usual.median_s:.2f} / {usual.worst_s:.1f} s,"
        f" stale for {usual.stale_s:.1f} s, and for none in {sum(not it.stale_s for it in steady)}"
        f" of {seeds} runs; a celebrity: lag {event.worst_s:.1f} s, stale for {event.stale_s:.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, nargs="+", default=[400e3], help="updates a second")
    parser.add_argument("--slowness", type=float, nargs="+", default=[0.7])
    parser.add_argument("--busy", type=float, default=0.1, help="cores for reads and upkeep")
    parser.add_argument("--seeds", type=int, default=10)
    options = parser.parse_args()
    for rate in options.rate:
        for name, fitted in MACHINES.items():
            for slowness in options.slowness:
                machine = fitted._replace(slowness=slowness, busy=options.busy)
                found = describe(Prices(), machine, rate, options.seeds)
                print(f"{rate:,.0f}/s, {name}, slowness {slowness:g}: {found}", flush=True)


if __name__ == "__main__":
    main()
