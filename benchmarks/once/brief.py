"""Prints one run of `bench --json` in a few hundred characters."""

import json
import sys
from pathlib import Path

from graphtide_lab.runners.summaries import rows

run = json.loads(Path(sys.argv[1]).read_text())
found = run["measurements"]
print(*rows(run)[0].values(), sep=",")
missed = [each["name"][:14] for each in run["conditions"] if (each["found"] or 0) > each["limit"]]
roles = [f"{k[:4]}={v:.1f}" for k, v in found["cost"]["cores_by_role"].items() if v > 0.05]
late = found["traffic"]["writes_sent_late"]["p99"]
print(*missed, *roles, "lost", found["cost"]["cores_lost"], "gen", found["generator_cores"], late)
if scoring := found.get("scoring"):
    print(json.dumps(scoring, separators=(",", ":")).replace('"', ""))
if found["outage"]:
    print("p99", *(round(each["read"]["p99"]) for each in run["timeline"]))
elif flow := found["dataflow"]:
    phases = {k: [round(1e3 * s) for s in v.values()] for k, v in flow["mean_window"].items()}
    longest = sorted(phases.items(), key=lambda each: -each[1][0])[:7]
    print(flow["windows"], flow["snapshots_saved"], *(f"{k}={v[0]}/{v[1]}" for k, v in longest))
    for name in ("ack", "send_to_visible"):
        p99 = [round(each[name]["p99"] or 0) for each in run["timeline"]]
        print(name[:3], *(max(p99[i : i + 8]) for i in range(0, len(p99), 8)))
