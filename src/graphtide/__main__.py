"""The `graphtide` command, and `python -m graphtide`. The client alone cannot run it."""

import sys
from importlib.util import find_spec

SERVER_MODULES = [
    *("cryptography", "httptools", "numba", "obstore", "orjson", "prometheus_client", "psutil"),
    *("pyarrow", "rich", "safetensors", "starlette", "typer", "uvicorn"),
]


def main() -> None:
    if missing := [name for name in SERVER_MODULES if find_spec(name) is None]:
        sys.exit(
            f"error: only Graphtide's client is installed, and commands need {missing[0]} and "
            "more. In Graphtide's source folder, on Linux, run: pip install '.[server]'"
        )
    from graphtide.cli.main import main as run_command

    run_command()


if __name__ == "__main__":
    main()
