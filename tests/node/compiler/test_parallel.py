"""Compiling from a list of signatures, on kernels of the test's own."""

import os
import subprocess
import sys

import pytest

KERNELS = """
from typing import NamedTuple
import numpy as np
from graphtide.kernels.compiling import inline, kernel

class Pair(NamedTuple):
    values: np.ndarray
    times: int

@inline
def scaled(pair, place):
    return pair.values[place] * pair.times

@kernel
def first(pair):
    return scaled(pair, 0)

@kernel
def last(pair):
    return scaled(pair, -1)
"""
PROGRAM = """
import fcntl, os, numba, numpy as np, own
from graphtide.kernels.caching import KernelCache, cache_folder
from graphtide.node.compiler.parallel import compile_listed
from graphtide.node.compiler.signatures import Signature, Signatures

listed, pair = Signatures(), own.Pair(np.arange(2, 5), 10)
word = listed.word_for(numba.typeof(pair))
wanted = [Signature(f"own:{{name}}", (word,)) for name in ("first", "last")]
wanted.append(Signature("own:scaled", (word, "int64")))
{}
compile_listed(listed, wanted, 2)
results = own.first(pair), own.last(pair)
print(*results, sum(len(each.stats.cache_misses) for each in (own.first, own.last, own.scaled)))
"""
STALE = """
listed.tuples["Old"] = ["own:Pair", "int64"]
wanted += [Signature(name, (word,)) for name in ("gone:first", "own:gone", "own:scaled", "own:np")]
wanted += [Signature("own:first", (other,)) for other in ("Old", "float32", "unknown")]
"""
LOCKED = 'fcntl.lockf(held := (cache_folder() / "locks").open("ab"), fcntl.LOCK_EX)'
KILLED = """
save, parent = KernelCache.save_overload, os.getpid()
KernelCache.save_overload = lambda *given: save(*given) if os.getpid() == parent else os._exit(9)
"""
KILLED_ONCE = """
save, sign = KernelCache.save_overload, cache_folder() / "killed"
def die_once(*given):
    return save(*given) if sign.exists() else (sign.touch(), os._exit(9))
KernelCache.save_overload = die_once
"""
SHORT_OF_MEMORY = """
from graphtide.node.compiler import parallel
readings, run_pool = [2], parallel._run_pool
parallel._affordable_processes = lambda _: readings.pop() if readings else 0
def shrinking(jobs, count, gauge):
    done = list(run_pool(jobs, count, gauge))
    assert len(done) == {2: 1, 1: 2}[count]
    return done
parallel._run_pool = shrinking
"""
CASES = {  # with how many functions are left for the calls to compile
    "all listed": ("", 0),
    "stale entries": (STALE, 0),
    "a kernel is not listed, but its callee is": ("del wanted[0]", 1),
    "a paused compiler holds every lock": (LOCKED, 3),
    "the processes are killed": (KILLED, 3),
    "one process is killed": (KILLED_ONCE, 0),
    "memory runs short": (SHORT_OF_MEMORY, 0),
}


@pytest.mark.parametrize("case", CASES)
def test_calls_are_right_and_compile_only_what_is_left(tmp_path, case):
    change, left = CASES[case]
    (tmp_path / "own.py").write_text(KERNELS)
    command = [sys.executable, "-c", PROGRAM.format(change)]
    user = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
    printed = subprocess.check_output(command, cwd=tmp_path, env=user, text=True)
    assert printed.split() == ["20", "40", str(left)]
