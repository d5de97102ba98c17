"""Private network, mount and process namespaces for one run.

The network has no link to the machine's, so no traffic can leave it. When the first process in the
sandbox ends, for whatever reason, the kernel ends the others and removes every mount and link.
"""

import shutil
import subprocess
from pathlib import Path

from graphtide.protocol.errors import ClusterError

# The shell is the first process because it reaps orphans. It dies with whoever started the sandbox.
COMMAND = (
    *("setpriv", "--pdeathsig", "KILL"),
    *("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"),
    *("sh", "-c", '"$@"; exit $?', "sandbox"),
)


def is_inside() -> bool:
    return "\0".join(COMMAND[-4:]).encode() in Path("/proc/1/cmdline").read_bytes()


def enter() -> None:
    """Call this before using a fixed port, or changing the network. It brings loopback up."""
    if not is_inside():
        raise ClusterError("this must run in a sandbox")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def obstacle() -> str | None:
    """Why there can be no sandbox here, or None if there can."""
    for program in ("setpriv", "unshare", "nsenter", "mount", "ip"):
        if shutil.which(program) is None:
            return f"`{program}` is not installed"
    if subprocess.run([*COMMAND, "true"], capture_output=True, check=False).returncode:
        return "making namespaces is not permitted (it takes root)"
    return None
