"""What the init job runs: `graphtide init`, unless the cluster has its graph.

An upgrade may run the job again. `init` would then fail if a rollout or a resize has left the
chart's values behind. If the log is silent, `init` is still safe: it never loads a second graph.
"""

import json
import os
import subprocess
import time

STATUS = ["graphtide", "status", "--json"]

# It prints no status while it refuses the cluster, as until an older release's pods are replaced.
while not (status := subprocess.run(STATUS, stdout=subprocess.PIPE, check=False).stdout):
    time.sleep(2)
if json.loads(status)["model"] is None:
    os.execvp("graphtide", ["graphtide", "init"])
print("This cluster has its graph already, so the values under `init` were not used.")
