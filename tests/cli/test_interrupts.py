"""A command that is terminated at an awkward moment."""

import subprocess
import sys

import pytest

PROGRAM = """
import signal, time, typer, weakref
from graphtide.cli.main import run

def terminate(*_):
    signal.raise_signal(signal.SIGTERM)

def in_a_finalizer():
    weakref.finalize(set(), terminate)
    time.sleep(30)

def in_a_class_statement():
    class Made:
        field = type("Field", (), {"__set_name__": terminate})()

def in_a_callback_of_kafka():
    from confluent_kafka import Consumer
    settings = {"bootstrap.servers": "127.0.0.1:1", "group.id": "a"}
    consumer = Consumer(settings | {"error_cb": terminate})
    for _ in range(300):
        consumer.poll(0.1)

def never():
    raise RuntimeError("a bug")

app = typer.Typer(pretty_exceptions_enable=False)

@app.command()
def command(moment: str):
    try:
        globals()[moment]()
    finally:
        print("cleaned up")

run(app, "test")
"""


def terminated(moment: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-c", PROGRAM, moment], capture_output=True, text=True)


@pytest.mark.parametrize(
    "moment", ["in_a_finalizer", "in_a_class_statement", "in_a_callback_of_kafka"]
)
def test_it_cleans_up_and_ends_as_interrupted(moment: str) -> None:
    ended = terminated(moment)
    assert (ended.returncode, ended.stdout) == (130, "cleaned up\n"), ended.stderr
    assert "Traceback" not in ended.stderr


def test_an_error_without_a_signal_is_still_shown() -> None:
    ended = terminated("never")
    assert ended.returncode == 1 and "RuntimeError: a bug" in ended.stderr
