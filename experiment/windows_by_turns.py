"""usage: h.py SHARES WINDOWS [VARIANTS as python statements, by turns...]"""
import sys, os, time, pickle, collections, numpy as np, ctypes
from dataclasses import replace, asdict
from pathlib import Path
from functools import partial
from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.worker import Start, Worker
from graphtide.dataflow.ports import Audit
from graphtide.kernels.threads import Pool
from graphtide.graph.columns import Column, room_for
from graphtide.graph.rows import VertexRows
from graphtide.graph.number_sets import NumberSet, Members
from graphtide.model.files import load_model
from graphtide.node.tuning import keep_freed_memory
from graphtide_lab.cli import bench
from graphtide_lab.runners.bench import windows as W
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.loading import GeneratedGraph
import graphtide
shares, count = int(sys.argv[1]), int(sys.argv[2]); variants = sys.argv[3:] or ["pass"]
env=os.environ.get
D=Path(f"/dev/shm/window-{shares}{env('TAG','')}"); WARM=int(env("WARM",4))
keep_freed_memory()
STD=env("RATE"); TICKS=int(env("TICKS",25))
sc=replace(bench.scenario_of(Workload.STEADY, shares,1,STD or "1x","1x" if STD else "0.125x",1,7,16,1.0), seconds=(count+WARM)*TICKS/50+1, warm_up_seconds=0, is_large=not STD,
  celebrity_changes_at=tuple((WARM+count-.99-i)*.5 for i in range(int(env("CELEB",0)))))
if env('MODEL'): sc=bench.serving(sc,bench.model_file(env('MODEL'),False,7),None,False)
model=load_model(sc.model()); log=W._Log(sc,model); pool=Pool(int(env("CORES",4)))
def leaves(o,path,seen):
    if id(o) in seen: return
    seen.add(id(o))
    for k,v in list(vars(o).items()):
        if k in("pool","_pool","_threads","schema","widths","_placer","names","_sought","_padded","partitioner","links","split_ranks"): continue
        for j,x in (enumerate(v) if k=="_columns" else [("",v)]):
            p=f"{path}.{k}{j}"
            if isinstance(x,(Column,VertexRows)):
                if id(x) not in seen: seen.add(id(x)); yield p,o,k,x
            elif isinstance(x,(np.ndarray,int)): yield p,o,k,x
            elif type(x).__module__.startswith("graphtide.graph") and hasattr(x,"__dict__") and not isinstance(x,tuple):
                yield from leaves(x,p,seen)
                if isinstance(x,NumberSet): x.members=Members(x._bits.array,x._blocks.array)
def put(dst,src):
    d,s=dst.reshape(-1).view(np.uint8),src.reshape(-1).view(np.uint8)
    pool.map(len(s),1<<24,lambda a: np.copyto(d[a],s[a]))
def fill(graph,_):
    if STD: return GeneratedGraph(sc.market).fill(graph,lambda x:None)
    if not (D/"meta").exists():
        GeneratedGraph(sc.market).fill(graph,lambda x:None); D.mkdir(exist_ok=True); meta={}
        for p,o,k,x in leaves(graph,"g",set()):
            if isinstance(x,int): meta[p]=x; continue
            a=x if isinstance(x,np.ndarray) else x.array; n=len(a)
            if k=="_buckets": r=int(a[1,2]); a=a[:(r>>30)+(r&(1<<30)-1)+64]; n=(r>>30)+2*(r&(1<<30)-1)
            if k=="_words": a=a[:int(o._page_top[0])<<o._page_order]
            if not a.any(): a=a[:0] if not isinstance(x,np.ndarray) else a
            np.save(D/p,a); meta[p]=n
        (D/"meta").write_bytes(pickle.dumps(meta))
        if env("IMAGE"): os._exit(0)
        return
    meta=pickle.loads((D/"meta").read_bytes())
    for p,o,k,x in leaves(graph,"g",set()):
        if p not in meta: continue
        if isinstance(x,int): setattr(o,k,meta[p]); continue
        a=np.load(D/(p+".npy"),mmap_mode="r")
        if k=="_buckets": o._buckets=room_for(meta[p],x); put(o._buckets[:len(a)],a)
        elif isinstance(x,np.ndarray): setattr(o,k,np.array(a))
        else:
            x.extend_to(meta[p])
            if len(a): put(x.array[:len(a)],a)
t=time.time()
worker=Worker(model,0,1,Start(0,fill),pool=pool)
run_together([worker.join(log)]); worker.claim_memory(); pass
if env("IMAGE"): os._exit(0)
c=worker.layers[-1].cache; c.tuning=c.tuning._replace(begins_full=False)
if env("PRE"): exec(env("PRE"))
run_together([worker.window(log)]); pass
g=worker.graph
requests=W._requests(sc,False)
# as after long reading: the last layer holds its slice's listings only
from graphtide_lab.workloads import requests as R
def slice_in():
    layer=worker.layers[-1]; c=layer.cache
    own=g.numbers_of(sc.market.ids(R._Readable(sc,R.OWN_SLICE)._listings))
    own=own[g.flags[own]==1]
    own=own[~c.members.numbers.has(own)]; own=np.random.default_rng(0).permutation(own)[:c.room]
    parts=[np.sort(x) for x in np.array_split(own,40)]
    admit=c.admit
    def once(inputs):
        c.admit=admit; out=[]
        for v in parts:
            c._choose=lambda *a: v; c._waited=99; c.nominees.listed[:2]=1,v[0]
            out.append(admit(inputs).copy())
        del c._choose
        return np.concatenate(out)
    c.admit=once
    yield
prep=slice_in() if not STD else iter(())
stats=[collections.defaultdict(lambda:np.zeros(4)) for _ in variants]; cur=[None,"",0.0,""]
from graphtide_lab.runners.bench.timeline import Call,Phase,Window
calls,phases,line,began=[],[],[],[0]
def wrap(f,nm):
    depth=[0]
    def w(self,*a,**k):
        if cur[0] is None or self is not pool or depth[0]: return f(self,*a,**k)
        depth[0]=1
        b,c=time.perf_counter(),time.process_time(); n=self.cores; self.cores=min(n,FEW[0]); r=f(self,*a,**k); self.cores=n; e=time.perf_counter()
        depth[0]=0
        tt=self.last_turns_s(); tt=tt[tt[:,0]>=b].tolist() if env('TABLE') else []; calls.append(Call(nm(a),b,e,tt or [(b,e)]))
        cur[0][cur[1],nm(a)]+=[1,b-cur[2],e-b,time.process_time()-c]; cur[2]=time.perf_counter()
        return r
    return w
Pool.share=wrap(Pool.share,lambda a:a[2].__name__); Pool.run=wrap(Pool.run,lambda a:"tasks")
def phase(p):
    n=time.perf_counter()
    if cur[0] is not None and cur[1]: cur[0][cur[1],"end"]+=[1,n-cur[2],0,0]
    if cur[1]: phases.append(Phase(cur[1],began[0],n,0,calls[:]))
    calls.clear(); began[0]=n; cur[1:3]=p,n
worker.on_phase=phase
import struct, subprocess, signal
FEW=[99]; CPUS=sorted(os.sched_getaffinity(0)); noise=subprocess.Popen([env("NOISE")]) if env("NOISE") else None
def S(noisy=1,slice_us=0,pin=0,few=99):
    FEW[0]=few; noise.send_signal(signal.SIGCONT if noisy else signal.SIGSTOP)
    import threading
    for i,th in enumerate(threading.enumerate()):
        os.sched_setaffinity(th.native_id,[CPUS[i%len(CPUS)]] if pin else CPUS)
        assert ctypes.CDLL(None).syscall(314,th.native_id,struct.pack("IIQiIQQQ",48,0,0,10,0,slice_us*1000,0,0),0)==0
rows=[[] for _ in variants]
import cProfile,pstats; prof=cProfile.Profile() if env("PROF") else None
for w in range(-WARM,count):
    baton=env('BATON') and open(env('BATON').split(',')[0]).read()
    first=(w+WARM)*TICKS; log.fill(range(first,first+TICKS)); next(prep,None)
    v=(w+int(env("TURN",0)))%len(variants) if not(env("CELEB") and w==count-1) else 0; exec(variants[v]); phases.clear()
    one=collections.defaultdict(lambda:np.zeros(4)); cur[:2]=one,""
    before=asdict(worker.counters); b,c=time.perf_counter(),time.process_time()
    if prof and w>=0: prof.enable()
    while worker.published!=log.offer().position: run_together([worker.window(log)])
    ms,cpu=1e3*(time.perf_counter()-b),1e3*(time.process_time()-c); after=asdict(worker.counters)
    if env("AUDIT") and w%4==1:
        phase("audit"); worker._due_audit=Audit(worker.position,w+WARM,int(env("AUDIT"))); worker.audit(); assert not worker._audit.report.has_findings
    if prof: prof.disable()
    phase(""); cur[0]=None
    r=W._timed_reads(worker,requests,(first+TICKS)/50) if not env("NOREAD") else W.Reads()
    if env('BATON') and not (env('LAST') and w==count-1): open(env('BATON').split(',')[1],'w').close()
    if env('CELEB') and w==count-1: print('celebrity',round(ms),round(cpu)); continue
    if w>=0 and v==0: line.append(Window(pool.cores,0,0,phases[:]))
    if w>=0: rows[v].append((one,[ms,cpu,r.ns]+[after[k]-before[k] for k in W.COUNTED]))
if prof: pstats.Stats(prof).sort_stats("tottime").print_stats(int(env("PROF")))
print("cached",[len(l.cache.members) for l in worker.layers],"hubs",g.hub_count,"updates",750*shares, "took",round(time.time()-t))
agg=np.mean if env("MEAN") else np.median
keys=dict.fromkeys(k for r in rows for o,_ in r for k in o)
if noise: noise.kill()
if env("BRIEF"):
    for v,r in zip(variants,rows):
        T=lambda f,j: round(1e3*(np.mean if env("MEAN") else np.median)([sum(x[j] for k,x in o.items() if f(k) and k[0]!="audit") for o,_ in r]),1)
        big=["recompute","queue_pushes","apply_queued","_change","write_published_rows","_settle"]
        print(v,agg([x for _,x in r],axis=0)[[0,1,4,5]].round().astype(int).tolist(),*[f"{b[:7]} {T(lambda k:k[1]==b,2)}/{T(lambda k:k[1]==b,3):.0f}" for b in big],"rest",T(lambda k:k[1] not in big,2),T(lambda k:k[1] not in big,3),"gap",T(lambda k:1,1),"n",T(lambda k:1,0)/1e3)
else: print(" "*32,"|".join("    n    gap   wall    cpu " for _ in variants))
for k in sorted([] if env("BRIEF") else keys,key=lambda k:["route","apply","layer 1","layer 2","publish","audit"].index(k[0])):
    m=[agg([o.get(k,np.zeros(4)) for o,_ in r],axis=0)*[1,1e3,1e3,1e3] for r in rows]
    if max(x[1]*4+x[3] for x in m)>float(env("MIN",2)): print(f"{k[0]:8}{k[1]:24}","|".join(f"{x[0]:5.1f} {x[1]:6.1f} {x[2]:6.1f} {x[3]:6.1f} " for x in m))
for v,r in zip([] if env('BRIEF') else variants,rows):
    print(v,dict(zip(("ms","cpu","read_ns")+W.COUNTED,agg([x for _,x in r],axis=0).round().astype(int).tolist())),"serial",round(1e3*agg([sum(x[1] for k,x in o.items() if k[0]!="audit") for o,_ in r]),1))
if env("TABLE"):
    from graphtide_lab.runners.bench.time_table import time_table
    for l in [l for l in time_table(line) if l.startswith("| ") and "half" not in l][:12]: print(l.replace(" | ",",").replace("layer ","L").replace("`","")[2:-2])
ids=sc.market.ids(W.sampled_vertices(sc)); import hashlib; print("bits",hashlib.md5(worker.read(ids)[1].tobytes()).hexdigest()[:10],"rss GiB",round(int(open("/proc/self/statm").read().split()[1])/2**18,2),flush=True)
os._exit(0)
