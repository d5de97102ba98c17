# `rotate-tokens` on Ray left a node running with the old tokens

**Found by.** The tester of the log's gate, by reading.

**How it showed.** Ray was killed on a worker's machine, and the worker ran on. `rotate-tokens` warned, and exited with 0. A client with the old token still read that worker's rows, marked as stale.

**Cause.** Nodes outlive Ray, which alone can stop them. The command took the warning of `down` for enough.

**Fix.** It refuses unless Ray reaches the machines of all log nodes and workers. It asks before it stops anything, and again before it saves the new token.
On a real Ray it now refuses, and the cluster serves on. Once Ray is back on that machine it succeeds, and the old worker is gone.

**Test.** `tests/cluster/ray/test_new_tokens.py`.

**Cost.** Tokens cannot be changed while a log node's machine is away, or a worker's until that is replaced. The command joins Ray twice more.
A worker that was cut off and replaced earlier is out of anyone's reach, and keeps the old tokens until Ray finds its machine again.
