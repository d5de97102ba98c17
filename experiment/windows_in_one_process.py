"""One loaded graph; variants take turns window by window. Statements come from a FIFO."""
import sys, os, time, collections, traceback, importlib.util, cProfile, pstats, hashlib, numpy as np
from dataclasses import replace, asdict
from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.worker import Start, Worker
from graphtide.dataflow.ports import Audit
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model
from graphtide.node.tuning import keep_freed_memory
from graphtide_lab.cli import bench
from graphtide_lab.runners.bench import windows as W
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads import requests as R
shares=int(sys.argv[1]); keep_freed_memory()
sc=replace(bench.scenario_of(Workload.STEADY, shares,1,"1x","0.125x",1,7,16,1.0), seconds=1500, warm_up_seconds=0, is_large=True, celebrity_changes_at=())
model=load_model(sc.model()); log=W._Log(sc,model); pool=Pool(4); t=time.time()
worker=Worker(model,0,1,Start(0,lambda g,_:GeneratedGraph(sc.market).fill(g,lambda x:None)),pool=pool)
run_together([worker.join(log)]); worker.claim_memory()
c=worker.layers[-1].cache; c.tuning=c.tuning._replace(begins_full=False)
run_together([worker.window(log)]); g=worker.graph; requests=W._requests(sc,False)
print("loaded",time.time()-t,os.getpid(),flush=True)
def slice_in():
    c=worker.layers[-1].cache
    own=g.numbers_of(sc.market.ids(R._Readable(sc,R.OWN_SLICE)._listings)); own=own[g.flags[own]==1]
    own=own[~c.members.numbers.has(own)]; own=np.random.default_rng(0).permutation(own)[:c.room]
    parts=[np.sort(x) for x in np.array_split(own,40)]; admit=c.admit
    def once(inputs):
        del c.admit; out=[]
        for v in parts:
            c._choose=lambda *a: v; c._waited=99; c.nominees.listed[:2]=1,v[0]; out.append(admit(inputs).copy())
        del c._choose
        return np.concatenate(out)
    c.admit=once
cur=[None,"",0.0]; tick=0
def wrap(f,nm):
    depth=[0]
    def w(self,*a,**k):
        if cur[0] is None or self is not pool or depth[0]: return f(self,*a,**k)
        depth[0]=1; b,c=time.perf_counter(),time.process_time()
        try: r=f(self,*a,**k)
        finally: depth[0]=0
        e=time.perf_counter(); cur[0][cur[1],nm(a)]+=[1,b-cur[2],e-b,time.process_time()-c]; cur[2]=time.perf_counter()
        return r
    return w
Pool.share=wrap(Pool.share,lambda a:a[2].__name__); Pool.run=wrap(Pool.run,lambda a:"tasks")
def phase(p):
    n=time.perf_counter()
    if cur[0] is not None and cur[1]: cur[0][cur[1],"end"]+=[1,n-cur[2],0,0]
    cur[1:3]=p,n
worker.on_phase=phase
def load(path,name):
    spec=importlib.util.spec_from_file_location("graphtide."+name,path); m=importlib.util.module_from_spec(spec); sys.modules[spec.name]=m; spec.loader.exec_module(m); return m
def run(count,*variants,only=None,least=3,prof=0,audit=0,reads=1,skip=1):
    global tick
    variants=variants or ["pass"]; rows=[[] for _ in variants]; p=cProfile.Profile(); n=len(variants)
    for w in range(-skip*n,count*n):
        log.fill(range(tick,tick+25)); tick+=25; v=w%n if w//n%2 else n-1-w%n; exec(variants[v],globals())
        one=collections.defaultdict(lambda:np.zeros(4)); cur[:2]=one,""
        before=asdict(worker.counters); b,c=time.perf_counter(),time.process_time()
        if prof and w>=0: p.enable()
        while worker.published!=log.offer().position: run_together([worker.window(log)])
        ms,cpu=1e3*(time.perf_counter()-b),1e3*(time.process_time()-c); after=asdict(worker.counters)
        if audit:
            phase("audit"); worker._due_audit=Audit(worker.position,tick//25%audit,audit); worker.audit(); assert not worker._audit.report.has_findings
        p.disable(); phase(""); cur[0]=None
        r=W._timed_reads(worker,requests,tick/50) if reads else W.Reads()
        if w>=0: rows[v].append((one,[ms,cpu,r.ns]+[after[k]-before[k] for k in W.COUNTED]))
    if prof: pstats.Stats(p).sort_stats("tottime").print_stats(prof)
    for k in dict.fromkeys(k for r in rows for o,_ in r for k in o):
        m=[np.median([o.get(k,np.zeros(4)) for o,_ in r],axis=0)*[1,1e3,1e3,1e3] for r in rows]
        if (k[1] in only if only else max(x[1]*4+x[3] for x in m)>least): print(f"{k[0]:8}{k[1]:22}","|".join(f"{x[0]:3.0f} {x[1]:5.2f} {x[2]:6.1f} {x[3]:6.1f} " for x in m))
    for v,r in zip(variants,rows):
        print(v[:30],dict(zip(("ms","cpu","read_ns")+W.COUNTED,np.median([x for _,x in r],axis=0).round().astype(int).tolist())),"serial",round(1e3*np.median([sum(x[1] for k,x in o.items() if k[0]!="audit") for o,_ in r]),1))
run(1,skip=0); slice_in(); run(4); print("cached",[len(l.cache.members) for l in worker.layers],g.hub_count,"rss",int(open("/proc/self/statm").read().split()[1])/2**18,"\nDONE",flush=True)
while True:
    try: exec(open("fifo").read(),globals())
    except Exception: traceback.print_exc(file=sys.stdout)
    print("DONE",flush=True)
