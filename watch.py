#!/usr/bin/env python3
# watch.py SECONDS STEP [save]: CPU by group; engine's relative to group 0 and to the saved calibration
import sys,os,glob,time,json,re,collections
W=os.environ.get('W','/tmp/jit/w')
P={}
for f in glob.glob(W+'/data/*.pid'):
    pid=open(f).read().strip(); m=re.findall(r'-Dgroup=(\d+)',open(f'/proc/{pid}/cmdline').read())
    if m: P[os.path.basename(f)]=(pid,int(m[-1]))
def snap():
    r=collections.Counter()
    for n,(pid,g) in P.items():
        for t in os.listdir(f'/proc/{pid}/task'):
            try: c=open(f'/proc/{pid}/task/{t}/comm').read().strip(); ns=int(open(f'/proc/{pid}/task/{t}/schedstat').read().split()[0])
            except OSError: continue
            k='e' if c.startswith('peer') else 'c1' if c.startswith('C1') else 'c2' if c.startswith('C2') or c.startswith('optimis') else 'o'
            r[n,k]+=ns/1e9
    return r
G=sorted({g for _,g in P.values()}); N={g:[n for n in P if P[n][1]==g] for g in G}
cal=json.load(open('/tmp/jit/cal.json')) if os.path.exists('/tmp/jit/cal.json') and len(sys.argv)<4 else None
def S(s,g,k): return sum(s[n,k] for n in N[g])
a=first=snap()
print('at start c1/c2/other:',' | '.join('%.1f %.1f %.1f'%tuple(S(a,g,k)/len(N[g]) for k in('c1','c2','o')) for g in G))
for i in range(int(sys.argv[1])//int(sys.argv[2])):
    time.sleep(int(sys.argv[2])); b=snap(); d=b-a; a=b
    e={g:S(d,g,'e')/(sum(cal[n] for n in N[g]) if cal else 1) for g in G}
    print('%3d e0=%.2f'%((i+1)*int(sys.argv[2]),S(d,0,'e')/len(N[0])),' | '.join('%.2f c1 %.1f c2 %4.1f'%(e[g]/max(e[0],1e-9),S(b,g,'c1')/len(N[g]),S(b,g,'c2')/len(N[g])) for g in G),flush=True)
print('pss',[round(sum(int(re.search(r'Pss: +(\d+)',open(f'/proc/{P[n][0]}/smaps_rollup').read())[1]) for n in N[g])/len(N[g])/1024) for g in G])
if len(sys.argv)>3: d=a-first; json.dump({n:d[n,'e'] for n in P},open('/tmp/jit/cal.json','w'))
