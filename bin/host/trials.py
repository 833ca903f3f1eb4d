#!/usr/bin/env python3
"""trials.py RUN: the processor time of each trial group (every twentieth peer), against what the other peers need for the same work."""
import json,sys,re,os,statistics as S
R=os.environ['R']; D=R+'/'+os.environ['D']; a,b=[json.load(open(f'{R}/out/{sys.argv[1]}-{i}.json')) for i in(0,1)]
g=lambda p,k:b[p][k]-a[p][k]; pid=lambda p:open(f'{D}/data/{p}.pid').read().strip()
X=lambda p:[1,g(p,'turn_seconds_count'),g(p,'changed_rows_total'),g(p,'committed_edits_total')]; Y=lambda p:g(p,'user')+g(p,'sys')
group=lambda p:'hubs' if '\0-Dcrosswalk.cacheMiB=96' in open(f'/proc/{pid(p)}/cmdline').read() else {11:'C2',13:'huge pages',15:'large young',17:'memtable 4',19:'control'}.get(int(p[1:])%20,'rest')
G={}
for p in b:
    if re.fullmatch(r'c\d+',p) and 'err' not in a[p] and 'err' not in b[p]: G.setdefault(group(p),[]).append(p)
M=[[sum(X(p)[i]*v(p)/Y(p)**2 for p in G['rest']) for v in [lambda p,j=j:X(p)[j] for j in range(4)]+[Y]] for i in range(4)]
for i in range(4):
    M[i]=[x/M[i][i] for x in M[i]]
    for j in range(4):
        if j!=i: M[j]=[x-M[j][i]*y for x,y in zip(M[j],M[i])]
c=[r[4] for r in M]; print(f'fit: {c[0]:.2f} s a peer + {c[1]*1e6:.0f} us a turn + {c[2]*1e6:.0f} us a changed row + {c[3]*1e6:.0f} us more for an own edit')
for k,P in G.items():
    r=[Y(p)/sum(x*y for x,y in zip(c,X(p))) for p in P]; m=[int(re.search(r'RssAnon:\s+(\d+)',open(f'/proc/{pid(p)}/status').read())[1])>>10 for p in P]
    t=lambda n:sum(v[1]-a[p]['th'].get(i,[0,0])[1] for p in P for i,v in b[p]['th'].items() if n in v[0])/1e7/sum(map(Y,P))
    print(f'{k:12} n={len(P):3} CPU {S.mean(r):.2f} +- {S.stdev(r)/len(r)**.5:.2f}; compilers {t("Compiler"):.0f}%, collector {t("VM Thread"):.0f}%; median {S.median(m):.0f} MiB')
