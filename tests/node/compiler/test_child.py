"""A compiler's process that is killed, as the kernel does when memory runs out."""

import signal
import subprocess
from contextlib import nullcontext

import msgspec
import pytest

from graphtide.node.compiler.child import Compiler, CompileRequest
from graphtide.protocol.errors import ClusterError


@pytest.mark.parametrize(("fitting", "tried"), [(8, {8}), (2, {8, 4, 2}), (0, {8, 4, 2, 1})])
def test_a_killed_compiler_is_followed_by_a_smaller_one(fitting, tried, monkeypatch):
    def start(_command, stdin, **_):
        request = msgspec.msgpack.decode(stdin.read(), type=CompileRequest)
        started.add(request.cores)
        script = "true" if request.cores <= fitting else f"kill -{signal.SIGKILL} $$"
        return popen(["sh", "-c", script])

    started, popen = set(), subprocess.Popen
    monkeypatch.setattr(subprocess, "Popen", start)
    outcome = nullcontext() if fitting else pytest.raises(ClusterError, match="lack of memory")
    with outcome, Compiler().running(CompileRequest(8)):
        pass
    assert started == tried
