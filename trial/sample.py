# Waits for a run to begin (model.bin goes), then prints cores by thread in windows.
import sys,os,time,glob,re,subprocess,collections
d=sys.argv[1]; ends=[int(x) for x in sys.argv[2].split(',')]
while os.path.exists(d+'/model.bin'): time.sleep(.02)
t0=time.time()
if len(sys.argv)>3: subprocess.Popen('perf record -q -a -F 199 -o /tmp/first.perf -- sleep 4 >/dev/null 2>&1',shell=True)
P={os.path.basename(f)[:-4]:open(f).read().strip() for f in glob.glob(d+'/data/*.pid')} or {f.split('/')[-2]:open(f).read().strip() for f in glob.glob(d+'/data/*/*pid')}
def snap():
    r={}
    for n,p in P.items():
        try:
            for t in os.listdir(f'/proc/{p}/task'):
                k=N.get(t)
                if k is None: k=N[t]=re.sub(r'[-#\d]+$','',open(f'/proc/{p}/task/{t}/comm').read().strip())[:11].replace(' CompilerT','').replace(' Compiler','').replace(' ','')
                a=open(f'/proc/{p}/task/{t}/schedstat').read().split(); r[n,k,t]=(int(a[0])/1e9,int(a[1])/1e9)
        except OSError: pass
    return r,[int(x) for x in open('/proc/stat').readline().split()[1:]],time.time()
N={}; first=last=snap()
for e in ends:
    time.sleep(max(0,t0+e-time.time())); s=snap(); dt=s[2]-last[2]; K=collections.Counter(); H={}
    for k,v in s[0].items():
        o=last[0].get(k,(0,0)); K[k[1]]+=(v[0]-o[0])/dt
        if k[1]=='peer' and k[0] in('c000','c001','c002'): H[k[0]]='%d/%d'%((v[0]-o[0])/dt*100,(v[1]-o[1])/dt*100)
    c=[(a-b)/100/dt for a,b in zip(s[1],last[1])]
    print(f'<{e} idle{c[3]+c[4]:.1f} sys{c[2]+c[6]:.1f} st{c[7]:.1f}',' '.join(f'{k}{v:.1f}' for k,v in K.most_common(6)),*[H[h] for h in sorted(H)],flush=True); last=s
for kind in('C2','C1'):
    x=sorted(((v[0]-first[0].get(k,(0,0))[0],k[0]) for k,v in last[0].items() if k[1].startswith(kind)),reverse=True)
    if x: print(kind,'sum%d'%sum(a for a,_ in x),' '.join('#%d:%s=%.1f'%(i,x[i][1],x[i][0]) for i in(0,3,10,20,40,80,150) if i<len(x)))
