"""The clusters, models and loads that a run can have."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Configuration:
    architecture: str  # "sage" or "gat"
    widths: tuple[int, int, int]
    updates_per_s: int  # outside bursts
    ids_per_s: int  # likewise
    replicas: int = 3
    workers: int = 1  # in each replica
    spares: int = 0
    cores: int = 2  # of each worker
    relays: int = 0
    latest: int = 0
    has_text_ids: bool = False
    has_feed: bool = False
    candidates: int = 0  # models that are rolled out, of which every other one is promoted
    followers: int = 0  # of each of two giants
    sampling_period_s: float = 2  # between the moments at which readers keep rows whole
    vertices: int = 50_000
    edges: int = 400_000


CONFIGURATIONS = {
    "copies": Configuration(
        "sage",
        (128, 128, 128),
        updates_per_s=20_000,
        ids_per_s=10_000,
        spares=3,
        latest=20,
        has_text_ids=True,
        has_feed=True,
        candidates=6,
        sampling_period_s=1,
    ),
    "shards": Configuration(
        "gat",
        (32, 64, 64),
        updates_per_s=10_000,
        ids_per_s=10_000,
        replicas=2,
        workers=3,
        cores=1,
        relays=2,
    ),
    "giants": Configuration(
        "sage", (16, 32, 16), updates_per_s=50_000, ids_per_s=20_000, followers=1_200_000
    ),
}


@dataclass(frozen=True)
class Plan:
    """All that decides what a run sends."""

    configuration: Configuration
    seed: int
    seconds: float
