#!/usr/bin/env python3
"""Gives the dense anonymous memory of the running peers in $R/$D huge pages (MADV_COLLAPSE), to measure those without a restart."""
import ctypes,glob,os,re
from multiprocessing import Pool
libc=ctypes.CDLL(None); M=2<<20
def one(f):
    p=int(open(f).read()); fd=os.pidfd_open(p)
    for a,b,rss in re.findall(r'^(\w+)-(\w+) rw.p \w+ 00:00 0 *(?:\[heap\])?\n(?:.*\n){3}Rss: +(\d+)',open(f'/proc/{p}/smaps').read(),re.M):
        a,b=int(a,16),int(b,16)
        if int(rss)*1024>.35*(b-a):
            for at in range(-(-a//M)*M,b-M+1,M): libc.syscall(440,fd,(ctypes.c_size_t*2)(at,M),ctypes.c_size_t(1),25,0)
Pool(20).map(one,glob.glob(os.environ['R']+'/'+os.environ['D']+'/data/*.pid'),1)
