def ms(label):
    m=re.search(label+r'\s+(p50.*)',out)
    if not m: return '?'
    v=re.findall(r'(?:p[\d.]+|slowest) ([\d.,]+ m?s|\w+)',m.group(1))
    f=lambda x: str(round(float(x.split()[0].replace(',',''))*(1 if x.endswith('ms') else 1000))) if x[0].isdigit() else x
    return '/'.join(f(v[i]) for i in (0,1,2,4))
line+=f" ack {ms('acknowledged, from when due')} shown {ms('shown everywhere, from when due')} us {find(r'([0-9.,]+) microseconds')} idle {find(r'waiting for the disk ([0-9.]+), idle ([0-9.]+)')} stolen {find(r'host ([0-9.]+)')}"
if 'w=1' in settings:
    for p in ('its engines','seconds of a core, to the end','their seconds','most seen in'):
        m=re.search(p+r'\s+(.*)',out); line+='\n '+(m.group(1)[:190] if m else '')
