#!/usr/bin/env python3
"""one.py DIR PEER [label:+option,-option ...]: takes the command line with which `up --only PEER` started a peer, and times it alone, empty, in variants."""
import sys,os,re,time,subprocess,signal,statistics as S
d,name=sys.argv[1:3]; pid=int(open(f'{d}/data/{name}.pid').read())
cmd=open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]; env=dict(e.split('=',1) for e in open(f'/proc/{pid}/environ').read().split('\0') if e.startswith(('CLASSPATH=','MALLOC_','XDG_')))
assert f'-Dcrosswalk.data={d}/data/{name}' in cmd; os.kill(pid,signal.SIGKILL); time.sleep(.5); at=cmd.index('org.crosswalk.cli.Main')
for v in sys.argv[3:]:
    label,_,o=v.partition(':'); o=[x for x in o.split(',') if x]; t=time.time()
    p=subprocess.Popen([c for c in cmd[:at] if not any(x[0]=='-' and x[1:] in c for x in o)]+[x[1:] for x in o if x[0]=='+']+cmd[at:],env=env,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True); l=''
    for l in p.stdout:
        if 'answers at' in l: break
    else: print(label,'failed',l); continue
    t=time.time()-t; time.sleep(.3); s=open(f'/proc/{p.pid}/stat').read().rsplit(')',1)[1].split(); st=open(f'/proc/{p.pid}/status').read(); m=lambda k:int(re.search(k+r':\s+(\d+)',st)[1])>>10
    print(f'{label:22} answers after {t:5.2f} s, CPU {(int(s[11])+int(s[12]))/100:5.2f} s, anonymous {m("RssAnon")} MiB, files {m("RssFile")} MiB',flush=True)
    if label=='parts':
        j=lambda *a:subprocess.run([cmd[0][:-4]+'jcmd',str(p.pid),*a],capture_output=True,text=True).stdout
        print([(k,int(x)>>10) for k,x in re.findall(r'- +([\w ]+) \(reserved=\d+KB, committed=(\d+)KB',j('VM.native_memory')) if int(x)>1000], 'live',j('GC.class_histogram').splitlines()[-1])
        print([(a[-28:].strip(),int(x)>>10) for a,x in re.findall(r'^(\w+-\w+ .*)\n(?:.*\n)*?Anonymous: +(\d+)',open(f'/proc/{p.pid}/smaps').read(),re.M) if int(x)>1500])
    p.kill(); p.wait()
