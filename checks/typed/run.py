"""Record the typed model through faults on one machine: python -m checks.typed.run FOLDER"""

import random
import subprocess
import sys
import time
from pathlib import Path

from checks.independent.faults import Cluster, Failed

FAULTS = [
    *("kill worker", "pause worker", "wipe worker", "kill_all_workers"),
    *("kill sequencer", "pause order", "rewind order", "kill_everything"),
]


def main(folder: Path) -> None:
    subprocess.run([sys.executable, "-m", "checks.typed.model", folder], check=True)
    (folder / "record").mkdir()
    cluster = Cluster(folder, "faults")
    loaded = ["--model", folder / "model.safetensors", "--graph", folder / "graph"]
    cluster.command("up", "--workers", 2, "--cores", 1, "--spares", 1, "--timeout", 390, *loaded)
    with subprocess.Popen([sys.executable, "-m", "checks.typed.clients", folder]):
        try:
            time.sleep(10)
            for fault in random.sample(FAULTS, len(FAULTS)):
                cluster.inflict(fault)
                time.sleep(3)
            cluster.wait_until_healthy()
        except Failed as error:
            cluster.recorder.note("problem", str(error))
        finally:
            (folder / "stop").touch()
    cluster.keep_logs()
    cluster.command("down")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
