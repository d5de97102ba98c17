"""Where a cluster's files are.

    cluster.json          the configuration, with credentials
    client.json           what a client needs
    tokens/ROLE           the read, write and admin tokens, to hand out
    cluster.safetensors   the model that was given, until the graph is loaded and the log has it
    loaders.toml          with `--loaders`, how they reach the log, until the graph is loaded
    operator.lock         held by whichever command is starting or stopping nodes
    origin.json           which graph the cluster starts from, and whether it has been loaded
    stamp                 empty; with `origin.json`, it tells this folder from a copy
    crew.json             on Ray, which worker is on which machine
    cluster.run/NAME/     a node's locks, generated settings and output
    nodes/NAME/           a node's data

A node's data folder holds only what its machine's disk would, so it can be lost at any time.
"""

import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

WATCHDOG = "watchdog"
PLACER = "placer"  # which is to nodes on Ray what the watchdog is to those on this machine
MAX_OUTPUT_BYTES = 32 << 20


@dataclass(frozen=True)
class RunFolder:
    """What a running node has besides its data."""

    path: Path

    @property
    def name(self) -> str:
        return self.path.name

    @property
    def plan(self) -> Path:
        """What the supervisor is to run."""
        return self.path / "plan.json"

    @property
    def claim(self) -> Path:
        """Claimed by the node's supervisor."""
        return self.path / "supervisor.lock"

    @property
    def launch_lock(self) -> Path:
        """Held by a launched supervisor from its birth, long before it can make its claim."""
        return self.path / "launch.lock"

    @property
    def children_lock(self) -> Path:
        """Held until the last of the supervisor's children has exited."""
        return self.path / "children.lock"

    @property
    def hosted(self) -> Path:
        """On Ray, what the node runs as. It exists until the node is stopped."""
        return self.path / "hosted.json"

    @property
    def last_hosted(self) -> Path:
        """What that file is called once the node is stopped."""
        return self.path / "last-hosted.json"

    @property
    def hosting_lock(self) -> Path:
        """On Ray, held by whoever is starting or stopping the node."""
        return self.path / "hosting.lock"

    @property
    def failure(self) -> Path:
        """Exists while one of the node's programs keeps exiting."""
        return self.path / "failure"

    @property
    def output(self) -> Path:
        return self.path / "output.log"

    def create(self) -> None:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)

    def limit_output(self) -> None:
        """Keep the newer half of a long output. Its writers append, so they need not reopen it."""
        # There may be no such file, or no room even to overwrite it.
        with suppress(OSError), self.output.open("r+b") as output:
            if output.seek(0, os.SEEK_END) > MAX_OUTPUT_BYTES:
                output.seek(-MAX_OUTPUT_BYTES // 2, os.SEEK_END)
                recent = output.read()
                output.seek(0)
                output.write(recent)
                output.truncate()


@dataclass(frozen=True)
class NodeFolder:
    """The folder of a node that has a machine to itself."""

    path: Path

    @property
    def run(self) -> RunFolder:
        return RunFolder(self.path / "run")

    @property
    def data(self) -> Path:
        return self.path / "data"


@dataclass(frozen=True)
class ClusterFolder:
    """The folder of a cluster that `up` started."""

    path: Path

    @classmethod
    def at(cls, path: Path | str) -> "ClusterFolder":
        return cls(Path(path).resolve())

    @property
    def config_file(self) -> Path:
        return self.path / "cluster.json"

    @property
    def lock(self) -> Path:
        """Held by `up`, by `down`, and while a resize adds or removes nodes."""
        return self.path / "operator.lock"

    @property
    def start_mark(self) -> Path:
        """Exists from before `up` starts any node until `down` has stopped them all."""
        return self.path / "started"

    @property
    def stop_mark(self) -> Path:
        """Exists from `down` until the next `up`. It tells a stopped cluster from a crashed one."""
        return self.path / "stopped"

    @property
    def model_file(self) -> Path:
        return self.path / "cluster.safetensors"

    @property
    def loaders_file(self) -> Path:
        return self.path / "loaders.toml"

    @property
    def origin_file(self) -> Path:
        return self.path / "origin.json"

    @property
    def tokens(self) -> Path:
        return self.path / "tokens"

    @property
    def pool_file(self) -> Path:
        return self.path / "crew.json"

    @property
    def run_root(self) -> Path:
        return self.config_file.with_suffix(".run")

    @property
    def data_root(self) -> Path:
        return self.path / "nodes"

    def run(self, name: str) -> RunFolder:
        return RunFolder(self.run_root / name)

    def data(self, name: str) -> Path:
        return self.data_root / name
