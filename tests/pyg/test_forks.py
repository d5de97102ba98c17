"""A process that is forked while a model is borrowed."""

import subprocess
import sys

import pytest

FORKS = """
import os
from concurrent.futures import ThreadPoolExecutor
import torch
from graphtide.pyg.borrowing import borrowed, one_at_a_time

def fork():
    if not (pid := os.fork()):
        os._exit(not one_at_a_time.acquire(blocking=False))
    return os.waitpid(pid, 0)[1]

with borrowed(torch.nn.Identity()), ThreadPoolExecutor(1) as pool:
    print("has its turn" if pool.submit(fork).result() == 0 else "would wait for ever")
"""


@pytest.mark.xfail(reason="journal/bug-export_hangs_in_a_fork.md")
def test_a_process_that_is_forked_during_an_export_can_have_its_turn():
    said = subprocess.check_output([sys.executable, "-c", FORKS], text=True, timeout=60)
    assert said.strip() == "has its turn"
