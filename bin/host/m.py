#!/usr/bin/env python3
"""watch NAME SECONDS | report NAME | ap COMMAND PEERS | mem: counters, traces and profiles of the peers in $R/$D.
PROFILER names libasyncProfiler.so, and DISK the device that is watched."""
import sys,os,glob,json,time,re,subprocess,http.client,collections as C
R=os.environ['R']; D=R+'/'+os.environ.get('D','a'); O=R+'/out/'
def pids(): return {os.path.basename(f)[:-4]:int(open(f).read().split()[0]) for f in glob.glob(D+'/data/*.pid')}
def one(a):
    n,p=a; r={}; th={}
    try:
        s=open(f'/proc/{p}/stat').read().rsplit(')',1)[1].split(); r['user']=int(s[11])/100; r['sys']=int(s[12])/100; r['minflt']=int(s[7])
        for t in os.listdir(f'/proc/{p}/task'):
            try: th[t]=[re.sub(r'[-#:]?\d+$','',open(f'/proc/{p}/task/{t}/comm').read().strip())]+list(map(int,open(f'/proc/{p}/task/{t}/schedstat').read().split()))
            except OSError: pass
        for l in open(f'/proc/{p}/io'): k,v=l.split(':'); r['io_'+k]=int(v)
        port=int(re.search(r'api = "127.0.0.1:(\d+)',open(f'{D}/network/peers/{n}/peer.toml').read())[1])
        c=http.client.HTTPConnection('127.0.0.1',port,timeout=10); c.request('GET','/metrics',headers={'Authorization':'Bearer '+open(f'{D}/network/secrets/{n}/read-token').read().strip()})
        for l in c.getresponse().read().decode().splitlines():
            if l[0]!='#': k,v=l.rsplit(' ',1); k=k.split('{')[0][10:]; r[k]=r.get(k,0)+float(v)
    except Exception as e: r['err']=repr(e)
    r['th']=th; return n,r
def attach(p,library,options):
    subprocess.run([os.path.dirname(os.readlink(f'/proc/{p}/exe'))+'/jcmd',str(p),'JVMTI.agent_load',library,f'"{options}"'],check=True)
def machine():
    cpu=[sum(x) for x in zip(*[list(map(int,l.split()[1:])) for l in open('/proc/stat') if re.match(r'cpu\d',l) and int(l.split()[0][3:]) in os.sched_getaffinity(0)])]
    return [time.monotonic(),cpu,[list(map(int,l.split()[3:])) for l in open('/proc/diskstats') if l.split()[2]==os.environ.get('DISK','vda')][0]]
def pct(v,q):
    v=sorted(v); left=q*sum(w for _,w in v)
    for x,w in v:
        left-=w
        if left<=0: return x
    return 0
c=sys.argv[1]
if c=='snap':
    from multiprocessing import Pool
    json.dump(dict(Pool(16).map(one,pids().items(),1)),open(O+sys.argv[2]+'.json','w'))
elif c=='watch':
    with open(O+sys.argv[2]+'.machine','w') as f:
        for _ in range(4*int(sys.argv[3])): print(json.dumps(machine()),file=f,flush=True); time.sleep(.25)
elif c=='ap':
    for n in sys.argv[3].split(','): attach(pids()[n],os.environ['PROFILER'],sys.argv[2].replace('PEER',n))
elif c=='mem':
    t=C.Counter(); m={}
    for n,p in pids().items():
        for k,v in re.findall(r'(\w+):\s+(\d+) kB',open(f'/proc/{p}/status').read()): t[k]+=int(v); m[n]=int(v)>>10 if k=='RssAnon' else m.get(n,0)
    print(f"anonymous {t['RssAnon']/2**20:.1f} GiB; MiB a peer: median {sorted(m.values())[len(m)//2]}, most {max(m.values())}")
elif c=='report':
    n=sys.argv[2]; step=int(os.environ.get('STEP',2))
    T=[list(map(int,l.split())) for l in open(O+n+'.trace')]  # origin edits due sent answered last
    t0=min(t[2] for t in T); t1=max(t[2] for t in T); S=(t1-t0)/1e9
    M=[json.loads(l) for l in open(O+n+'.machine')]; near=lambda t:min(M,key=lambda m:abs(m[0]-t))
    def load(a,b):
        a,b=near(a),near(b); w=b[0]-a[0] or 1; u=[(y-x)/100/w for x,y in zip(a[1],b[1])]; d=[(y-x)/w for x,y in zip(a[2],b[2])]
        return f'cores {u[0]+u[1]+u[2]+u[5]+u[6]:4.1f} steal {u[7]:3.1f} | disk r {d[2]/2048:3.0f} w {d[6]/2048:4.0f} MiB/s {d[4]:6.0f} w/s {d[15]:5.0f} fl/s {d[11]:4.0f} disc/s'
    E=[(os.path.basename(f)[:-4],w[1],int(w[2]),int(w[3])) for f in glob.glob(D+'/data/*.log') for l in open(f,errors='replace') if l.startswith('SLOW ') and len(w:=l.split())==4 and t0<=int(w[2])<=t1]
    for f in glob.glob(D+'/data/*.log'):
        for t,k,ms in re.findall(r'\[(\d+)ns\] GC\(\d+\) Pause (\w+).* ([\d.]+)ms',open(f,errors='replace').read()):
            if t0<=int(t)<=t1 and float(ms)>50: E.append((os.path.basename(f)[:-4],'gc',int(t)-int(float(ms)*1e6),int(float(ms))))
    print('sec | driver late max | ack p50 p99 | whole txn shown p50 p99 (ms) | machine | slow events: count/longest ms')
    for s in range(0,round(S),step):
        B=[t for t in T if s<=(t[2]-t0)/1e9<s+step]; A=[((t[4]-t[2])/1e6,t[1]) for t in B]; V=[((t[5]-t[4])/1e6,t[1]) for t in B]; e=C.defaultdict(list)
        for x in E:
            if s<=(x[2]-t0)/1e9<s+step: e[x[1]].append(x[3])
        print(f'{s:3} |{max([(t[3]-t[2])/1e6 for t in B]+[0]):5.0f} |{pct(A,.5):5.0f}{pct(A,.99):6.0f} |{pct(V,.5):5.0f}{pct(V,.99):6.0f} |',load(t0/1e9+s,t0/1e9+s+step),'|',' '.join(f'{k} {len(v)}/{max(v)}' for k,v in sorted(e.items())))
    B=[t for t in T if t[2]-t0>3e9]
    print(f'ALL {load(t0/1e9,t1/1e9)}; ack p99 after 3 s {pct([((t[4]-t[2])/1e6,t[1]) for t in B],.99):.0f} ms')
    print('longest:',[(x[0],x[1],round((x[2]-t0)/1e9,1),x[3]) for x in sorted((x for x in E if x[1] in('work','sync','gc')),key=lambda x:-x[3])[:6]])
    a,b=[json.load(open(O+n+x+'.json')) for x in('-0','-1')]; ok=[p for p in b if 'err' not in a[p] and 'err' not in b[p]]; g=lambda k:sum(b[p].get(k,0)-a[p].get(k,0) for p in ok)/S
    print(f"PEERS user {g('user'):.1f} sys {g('sys'):.1f} cores; turns {g('turn_seconds_count'):.0f}/s of {1e3*g('turn_seconds_sum')/g('turn_seconds_count'):.2f} ms; syncs {g('sync_seconds_count'):.0f}/s of {1e3*g('sync_seconds_sum')/g('sync_seconds_count'):.2f} ms; frames {g('link_sent_frames_total'):.0f}/s {g('link_sent_bytes_total')/2**20:.1f} MiB/s; rows {g('changed_rows_total'):.0f}/s; faults {g('minflt'):.0f}/s; wrote {g('io_write_bytes')/2**20:.0f} MiB/s")
    th=C.defaultdict(lambda:[0,0]); pe={}
    for p in ok:
        for t,v in b[p]['th'].items():
            o=a[p]['th'].get(t,[0,0,0,0]); d=[(v[i]-o[i])/1e9/S for i in(1,2)]; th[v[0]][0]+=d[0]; th[v[0]][1]+=d[1]
            if v[0].startswith('peer'): pe[p]=(round(d[0],2),round(d[1],2),round((b[p]['sync_seconds_sum']-a[p]['sync_seconds_sum'])/S,2))
    print('THREADS run/queued:',', '.join(f'{k} {v[0]:.2f}/{v[1]:.2f}' for k,v in sorted(th.items(),key=lambda x:-x[1][0])[:9]),'; busiest (run, queued, sync)',sorted(pe.items(),key=lambda x:-x[1][0])[:3])
