import subprocess
import sys


def test_verify_and_the_gateway_do_without_numba():
    """Importing it takes almost half a second."""
    modules = "graphtide.cli.main, graphtide.node.verify, graphtide.gateway.process"
    script = f"import sys, {modules}; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == 0
