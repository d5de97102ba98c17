# run inside the server: samples itself, and prints the hot instructions of the dearest stretches of code
import subprocess, signal, ctypes, re
def sample(n,*v):
    global ips
    p=subprocess.Popen(f"exec perf record -q -e cpu-clock -F 5000 -o perf.data -p {os.getpid()}",shell=True); time.sleep(.5)
    run(n,*v,reads=0,skip=0,only=["x"]); p.send_signal(signal.SIGINT); p.wait()
    out=subprocess.run("perf script -i perf.data -F ip,dso",shell=True,capture_output=True,text=True).stdout
    ips=collections.Counter(int(l.split()[0],16) for l in out.splitlines() if "perf-" in l or "anon" in l)
    print(collections.Counter(l.split()[1] for l in out.splitlines()).most_common(5))
    global regions,total
    total=sum(ips.values()); regions=[]
    for a in sorted(ips):
        if regions and a-regions[-1][1]<6000: regions[-1][1]=a; regions[-1][2]+=ips[a]
        else: regions.append([a,a,ips[a]])
    regions.sort(key=lambda r:-r[2])
    import gc, numba
    names=[]
    for m in list(sys.modules.values()):
        if m and getattr(m,"__name__","").startswith("graphtide."):
            for k,d in list(vars(m).items()):
                if isinstance(d,numba.core.dispatcher.Dispatcher) and not d.targetoptions.get("forceinline"):
                    for c in d.overloads.values():
                        try: names.append((c.library.get_pointer_to_function(c.fndesc.mangled_name),k))
                        except Exception: pass
    for i,(a,b,c) in enumerate(regions[:12]): print(i,hex(a),b-a,f"{100*c/total:.1f}%",{k for p,k in names if a-20000<p<b+3000})
def show(i,least=.15,ctx=2):
    a,b,c=regions[i]; open("code","wb").write(ctypes.string_at(a,b-a+16))
    out=subprocess.run(f"objdump -D -b binary -mi386:x86-64 -Mintel --no-show-raw-insn code",shell=True,capture_output=True,text=True).stdout
    L=[(int(m[1],16),m[2]) for m in re.finditer(r"^ *([0-9a-f]+):\t(.*)$",out,re.M)]
    open(f"asm{i}","w").write("".join(f"{o:5x} {100*ips[a+o]/c:5.2f} {t}\n" for o,t in L))
    keep={j for n,(o,t) in enumerate(L) if 100*ips[a+o]/c>=least for j in range(n-ctx,n+1)}; cum=0
    for n,(o,t) in enumerate(L):
        cum+=100*ips[a+o]/c
        if n in keep: print(f"{o:5x} {cum:5.1f} {100*ips[a+o]/c:5.2f} {re.sub(' +',' ',t).replace('WORD PTR','')}")
