"""`graphtide-lab windows`, with the answers' digest and an audit after each timed window."""
import sys, os, time, hashlib, numpy as np
from graphtide_lab.runners.bench import windows as W
from graphtide.dataflow.ports import Audit
from graphtide.kernels.threads import Pool
tw, one, audits, kept = W._time_worker, W._timed_window, [], []
def timed(worker, log):
    w = one(worker, log)
    if n := int(os.environ.get("STRIPES", 0)):
        worker._due_audit = Audit(worker.position, len(audits) % n, n); b, c = time.perf_counter(), time.process_time(); worker.audit()
        audits.append((1e3*(time.perf_counter()-b), 1e3*(time.process_time()-c))); r = worker._audit.report; assert not r.has_findings; kept.append(r.digest)
    return w
def whole(*a):
    t = tw(*a); m = lambda f: round(float(np.median([f(w) for w in t.windows])), 1)
    print("RESULT", "bits", hashlib.md5(t.answers[2].tobytes()).hexdigest()[:8], "digests", sum(kept) % 10**8, "ms", m(lambda w: w.ms), "cpu", m(lambda w: w.cpu_ms),
          {p: (m(lambda w: w.phases[p].ms), m(lambda w: w.phases[p].cpu_ms)) for p in t.windows[-1].phases}, "audit", np.median(audits or [0], axis=0).round(1), "load", t.load_seconds, flush=True)
    return t
W._timed_window, W._time_worker = timed, whole
from importlib.metadata import entry_points
entry_points(group="console_scripts")["graphtide-lab"].load()()
