"""Builds and runs `yardstick.c`: the benchmark's windows in plain C, on a compact graph."""

import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from importlib.resources import as_file, files
from pathlib import Path

import msgspec

from graphtide import Error

COMPILER = ("gcc", "-O3", "-march=native", "-fopenmp", "-w")


class YardstickFailed(Error):
    """It could not be built, ran out of memory, or found its own state wrong."""


class Yardstick(msgspec.Struct):
    """What `--json` writes."""

    arguments: list[str]
    threads: int
    median_ms: float  # of `steady`
    windows_ms: list[float]
    output: list[str]


def run_yardstick(arguments: list[str], threads: int, say: Callable[[str], None]) -> Yardstick:
    with tempfile.TemporaryDirectory(prefix="graphtide-") as folder:
        program = Path(folder, "yardstick")
        _build(program)
        environment, output = os.environ | {"OMP_NUM_THREADS": str(threads)}, []
        with subprocess.Popen(
            [program, *arguments], env=environment, stdout=subprocess.PIPE, text=True
        ) as running:
            for line in running.stdout or ():
                output.append(line.rstrip())
                say(output[-1])
    if running.returncode:
        raise YardstickFailed(f"the yardstick ended with status {running.returncode}")
    seconds = re.findall(r"^steady +([\d.]+) s", "\n".join(output), re.MULTILINE)
    windows_ms = [round(1e3 * float(each), 1) for each in seconds]
    return Yardstick(arguments, threads, statistics.median(windows_ms), windows_ms, output)


def _build(program: Path) -> None:
    with as_file(files(__package__) / "yardstick.c") as source:
        try:
            subprocess.run([*COMPILER, source, "-o", program, "-lm"], check=True)
        except (FileNotFoundError, subprocess.CalledProcessError) as error:
            raise YardstickFailed(f"the yardstick needs gcc, with OpenMP: {error}") from error
