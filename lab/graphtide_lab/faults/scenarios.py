"""All that one run of the black-box checker is given. The named ones are in `scenarios.toml`."""

import random
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from graphtide.protocol.errors import InvalidInput

_FILE = "scenario.json"  # in a run's folder
_DATA = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
CASTS: dict[str, list[str]] = _DATA["casts"]
ABOUT: dict[str, str] = {name: each["about"] for name, each in _DATA["scenarios"].items()}

# Words of faults that need a network, a disk of some kind, or some other privilege.
ON_LINKS = ("harm", "maroon", "island", "strand", "depose", "garble")
ON_IMAGES = ("power", "freeze", "fill_one", "fill_two", "slow_disk", "disk_dies")
_IN_SANDBOX = (*ON_LINKS, *ON_IMAGES, "fill_disk", "keep_full", "hang", "crash_source", "siege")


class Load(msgspec.Struct, frozen=True):
    """How hard residents push. Rates are for each, while calls return at once."""

    residents: int = 3
    batches_per_s: float = 45.0
    reads_per_s: float = 60.0
    ballast_updates: int = 200  # in each batch

    @property
    def clients(self) -> list[str]:
        return [*(f"resident-{index}" for index in range(self.residents)), "visitors"]


class Scenario(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    clients: list[str]
    up: str = ""  # the options of `graphtide up`
    faults: list[str] = []  # in their order
    workload: str = "social"
    widths: tuple[int, ...] = (16, 16, 16)  # of the features, and of each layer
    keep: dict[str, int] = {}  # as in a model's metadata. It needs the workload "timed"
    place: str = "local"
    seed: int = 0
    warm_up_s: float = 8
    rest_s: tuple[float, float] = (4, 6)  # between being healthy and the next fault
    load: Load = Load()
    replaces: bool = False  # whether to keep resizing and rolling out models meanwhile
    client_hosts: int = 0  # on a network of namespaces; with none, everything is on loopback
    urls: list[str] = []  # of a cluster that is not the run's own. Its token is GRAPHTIDE_TOKEN

    def has(self, *words: str) -> bool:
        return any(word in fault for fault in self.faults for word in words)

    @property
    def has_manual_clock(self) -> bool:
        return "--clock manual" in self.up

    @property
    def needs_sandbox(self) -> bool:
        return self.has(*_IN_SANDBOX) or self.place != "local" or self.client_hosts > 0

    @property
    def nodes(self) -> list[str]:
        """Their names, but for the gateway and the watchdog."""
        given = dict(re.findall(r"--(\w+) (\d+)", self.up))
        counts = {
            "log": 3,
            "worker": int(given.get("workers", 1)) * int(given.get("replicas", 1)),
            "spare": int(given.get("spares", 0)),
            "relay": int(given.get("relays", 0)),
        }
        return [f"{kind}-{number}" for kind, many in counts.items() for number in range(many)]

    def save(self, folder: Path) -> None:
        (folder / "record").mkdir(parents=True)
        (folder / _FILE).write_bytes(msgspec.json.encode(self))

    @staticmethod
    def load_from(folder: Path) -> "Scenario":
        if not (folder / _FILE).exists():
            raise InvalidInput(f"there is no run in {folder}")
        return msgspec.json.decode((folder / _FILE).read_bytes(), type=Scenario)


def named(
    name: str, seed: int, cast: str | None = None, faults: list[str] | None = None, up: str = ""
) -> Scenario:
    """The seed orders its faults. Those that are given in their place keep their order."""
    if name not in ABOUT:
        raise InvalidInput(f"no scenario is called {name}; choose from {', '.join(ABOUT)}")
    entry, rng = dict(_DATA["scenarios"][name]), random.Random(seed)
    usual_cast = entry.pop("cast", "full")
    if (cast := cast or usual_cast) not in CASTS or (
        cast != usual_cast and {cast, usual_cast} & {"typed", "timed"}
    ):
        raise InvalidInput(f"{name} cannot have the clients {cast!r}")
    chosen = [_picked(each, rng) for line in faults or entry["faults"] for each in expand(line)]
    if not faults:
        rng.shuffle(chosen)
    text = " ".join([*chosen, up or entry["up"]])
    extras = [each for word, more in _DATA["extras"].items() if word in text for each in more]
    entry |= {
        "faults": chosen,
        "clients": CASTS[cast] + extras,
        "seed": seed,
        "up": up or entry["up"],
    }
    entry["client_hosts"] = int(any(word in text for word in ON_LINKS))
    if "watcher" not in CASTS[cast]:  # nobody judges the quiet, so the next fault need not wait
        entry["rest_s"] = 0, 1
    del entry["about"]
    return msgspec.convert(entry, Scenario)


def expand(line: str) -> Iterator[str]:
    if repeated := re.fullmatch(r"(\d+)x (.*)", line):
        lines = [repeated[2]] * int(repeated[1])
    elif line.startswith("@"):
        lines = _DATA["groups"][line[1:]]
    elif braces := re.search(r"\{(.*?)\}", line):
        lines = [line.replace(braces[0], each, 1) for each in braces[1].split(",")]
    else:
        yield line
        return
    for each in lines:
        yield from expand(each)


def _picked(fault: str, rng: random.Random) -> str:
    return " ".join(rng.choice(word.split("|")) for word in fault.split())
