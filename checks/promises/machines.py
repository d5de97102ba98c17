"""Machines, as network namespaces around a router. All of it lies inside `SANDBOX`.

The sandbox has no link to the outside, and sees no process but its own. The kernel ends all that is
in it when its first process ends.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

SANDBOX = (
    *("setpriv", "--pdeathsig", "KILL"),
    *("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"),
    *("sh", "-c", '"$@"; exit $?', "promises-sandbox"),  # the shell reaps orphans
)


def is_in_sandbox() -> bool:
    return SANDBOX[-1].encode() in Path("/proc/1/cmdline").read_bytes()


class Machines:
    def __init__(self, names: list[str]) -> None:
        assert is_in_sandbox()
        self.addresses = {name: f"10.77.{index}.2" for index, name in enumerate(names)}
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])
        for name, address in self.addresses.items():
            router = address[:-1] + "1"
            link = f"link add name {name} type veth peer name uplink netns {name}"
            _ip([f"netns add {name}", link, f"address add {router}/24 dev {name}"])
            _ip([f"link set dev {name} mtu 9000 up"])
            inside = ["link set lo up", f"address add {address}/24 dev uplink"]
            inside += ["link set uplink mtu 9000 up", f"route add default via {router}"]
            _ip(inside, "-netns", name)

    def start(self, name: str, command: list[str], output: Path) -> subprocess.Popen:
        with output.open("ab") as file:
            words = ["nsenter", f"--net=/run/netns/{name}", *command]
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=file)

    def processes(self, name: str, containing: str = "") -> list[int]:
        network, found = Path(f"/run/netns/{name}").stat().st_ino, []
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # it has ended
                is_there = (folder / "ns/net").stat().st_ino == network
                if is_there and containing.encode() in (folder / "cmdline").read_bytes():
                    found.append(int(folder.name))
        return found

    def signal(self, name: str, number: int, containing: str = "") -> int:
        processes = self.processes(name, containing)
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, number)
        return len(processes)

    @contextlib.contextmanager
    def cut(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Silently lose what the first of each pair sends to the second."""
        rules = [f"iif {one} to {self.addresses[other]} blackhole" for one, other in links]
        _ip([f"rule add {rule}" for rule in rules])
        try:
            yield
        finally:
            _ip([f"rule del {rule}" for rule in rules])


def _ip(commands: list[str], *options: str) -> None:
    text = "\n".join(commands)
    subprocess.run(["ip", *options, "-batch", "-"], input=text, text=True, check=True)
