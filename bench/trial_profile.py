import sys,subprocess,collections,re
data=sys.argv[1]; span=float(sys.argv[2]) if len(sys.argv)>2 else 6
out=subprocess.run(f"perf script -i {data} -F comm,time,ip,sym --no-inline".split(),capture_output=True,text=True).stdout
S=[]
for b in out.split("\n\n"):
    l=b.strip().split("\n")
    if len(l)<2: continue
    comm,t=l[0].rsplit(None,1); S.append((comm.strip(),float(t.rstrip(':')),[(x.split(None,1)+['?'])[:2] for x in l[1:]]))
t0=S[0][1]; S=[s for s in S if s[1]<t0+span]
C=collections.Counter
by=C(); sub=collections.defaultdict(C); leaf=collections.defaultdict(C)
for c,t,st in S:
    by[c]+=1
    k=[s for a,s in st if a.startswith('ffff')]
    key=next((s for s in reversed(k) if re.match('__x64_sys_|__do_sys|asm_',s)),(k[-3] if len(k)>2 else k[0]) if k else 'user')
    sub[c][key]+=1; leaf[c,key][st[0][1].split("::")[-1][:18].replace('poolkv::','')]+=1
n=2000*span/1000
for c,v in by.most_common(8):
    print(f"== {c} {v/n:.0f} millicores")
    for k,w in sub[c].most_common(8):
        if w/n>=45: print(f"   {w/n:.0f} {k[-10:]}: "+", ".join(f"{s} {x/n:.0f}" for s,x in leaf[c,k].most_common(3) if x/n>=25))
