#!/usr/bin/env python3
"""pin.py FIRST LAST: moves every thread of the peers in $R/$D to these cores."""
import glob,os,sys
for f in glob.glob(os.environ['R']+'/'+os.environ['D']+'/data/*.pid'):
    for t in os.listdir(f'/proc/{int(open(f).read())}/task'):
        try: os.sched_setaffinity(int(t),range(int(sys.argv[1]),int(sys.argv[2])+1))
        except ProcessLookupError: pass
