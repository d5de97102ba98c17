import re, sys, tempfile, time
from pathlib import Path
import numpy as np, psutil, graphtide, subprocess
from graphtide.cluster import local

pattern, size = sys.argv[1], int(sys.argv[2])
random = np.random.default_rng(0)


def edges(size=size):
    new = random.integers(0, 2**40, (2, size))
    return {"new": new, "star": new * [[1], [0]], "dense": new % 300_000}[pattern]


def mib(field):
    pids = [n.worker.pid for n in local.status(folder).nodes if n.worker]
    return [
        int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{p}/status").read_text())[1]) >> 10
        for p in pids
    ]


def fill():
    got = []
    misses = 0
    t = time.time()
    while misses < 2:
        try:
            e = edges()
            client.add_edges(*e)
            got.append(e)
            misses = 0
        except graphtide.Overloaded as error:
            misses += "behind" not in str(error)
            why = error
    print(
        pattern,
        len(got) * size,
        "edges",
        round(time.time() - t),
        "s",
        mib("VmRSS"),
        mib("VmHWM"),
        why,
        flush=True,
    )
    return got


def sync(p):
    client.read(np.arange(20), at_least=p, timeout=120)
    time.sleep(3)


def insist(f, *a):
    while True:
        try:
            return f(*a)
        except graphtide.Overloaded as e:
            print("removal refused", e)


with tempfile.TemporaryDirectory() as temp:
    folder = Path(temp, "c")
    with (
        local.running(folder, local.Options(workers=2, memory_limit_bytes=1000 << 20)),
        graphtide.connect(folder) as client,
    ):
        got = fill()
        print(
            subprocess.run(
                [sys.executable, "-m", "graphtide", "status", "--dir", folder],
                capture_output=True,
                text=True,
            ).stdout[:400]
        )
        psutil.Process([n.worker.pid for n in local.status(folder).nodes if n.worker][0]).kill()
        sync(client.remove_edges([1], [2]))
        print("recovered", mib("VmHWM"))
        for e in got[: len(got) // 2]:
            p = insist(client.remove_edges, *e)
        sync(p)
        print("half removed", mib("VmRSS"), mib("VmHWM"))
        fill()
        ids = np.unique(np.concatenate(got, axis=1))[:400000]
        sync(insist(client.remove_vertices, ids))
        print(len(ids), "vertices removed", mib("VmRSS"), mib("VmHWM"))
