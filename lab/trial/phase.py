#!/usr/bin/env python3
"""phase.py WEEK RATE SECONDS name=value...: one run of the week with these settings, summed up in a line or two."""
import glob,json,os,re,subprocess,sys,time
week,rate,seconds,*settings=sys.argv[1:]
T=os.environ['CROSSWALK_TRIAL']
open(T+'/s','w').write('\n'.join(['opt=0']+settings)+'\n'); os.rename(T+'/s',T+'/settings')
def counts():
    r={}
    for f in glob.glob(T+'/*.count'):
        for _ in range(50):
            try: r[f]=json.load(open(f)); break
            except ValueError: time.sleep(.01)
    return r
import ctypes,struct
kv=dict(x.split('=') for x in settings)
libc=ctypes.CDLL(None)
for f in glob.glob(week+'/data/*.pid'):
    for t in glob.glob('/proc/%s/task/*/comm'%open(f).read().split()[0]):
        try:
            if re.match(r'peer-',open(t).read()):
                tid=int(t.split('/')[4])
                libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,int(kv.get('batch',0))*3,0,os.getpriority(0,tid),0,int(float(kv.get('slice',0))*1e6),0,0),0)
        except OSError: pass
a=counts()
out=subprocess.run([os.environ.get('LAB','bin/crosswalk-lab'),'week','--dir',week,'--steps','run','--rate',rate,'--seconds',seconds],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True).stdout
open(T+'/last.log','w').write(out)
b=counts(); s=int(seconds)
d=[[y-x for x,y in zip(a[f],b[f])]+[b[f][39]] for f in b if f in a]
t=[sum(c) for c in zip(*d)]
def find(p):
    m=re.search(p,out,re.S); return '/'.join(m.groups()) if m else '?'
line=f"{rate} {','.join(x for x in settings if x not in('v=1','w=1'))}: "
line+=f"turns {sum(t[:6])//s} cpu {sum(t[6:12])/1e9/s:.1f} tick {t[13]/1e6/max(1,t[12]):.0f} >100ms {t[17]}"
exec(open(os.path.dirname(__file__)+'/parse.py').read())
print(line)
if 'v=1' in settings:
    print(' kinds',' '.join(f"{k} {t[i]//s}x{t[6+i]/1e6/max(1,t[i]):.1f}" for i,k in enumerate('client rows show bare read timer'.split())),f"syncs {t[14]//s} frames {t[15]//s} rows {t[18]//s}")
    d.sort(key=lambda r:-sum(r[6:12]))
    for lo,hi in (0,3),(3,10),(10,40),(40,150),(150,300):
        g=[sum(c) for c in zip(*d[lo:hi])]
        if g: n=sum(g[:6]); print(f" {lo}-{hi}: cpu {sum(g[6:12])/1e9/s:.1f} turns {n//s} tick {g[13]/1e6/max(1,g[12]):.0f} wall {g[16]/1e6/n:.1f}")
