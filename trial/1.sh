. trial/lib.sh
cat /proc/self/cgroup >>$L; df -h /tmp | tail -1 >>$L
say renumber; week /tmp/r --renumber --peers 300 --rows 2000000 --seed 48213 --steps generate,up,load; backs /tmp/r
run /tmp/r 4,16,32,64,90 ""; backs /tmp/r; week /tmp/r --steps down; rm -rf /tmp/r
say plain; week /tmp/p --peers 300 --rows 6000000 --seed 5171 --steps generate,up,load,down
for v in base floor base floor; do rm -f /tmp/hot-*; touch /tmp/hot-$v; say $v; week /tmp/p --steps up
 p=; [[ -f /tmp/first.perf ]] || p=perf
 run /tmp/p 2,4,8,20 "$p"; week /tmp/p --steps down; done
perf report -i /tmp/first.perf --sort comm --stdio 2>/dev/null | grep % | head -12 | tr -s ' ' | tr -d '\n' >>$L
perf report -i /tmp/first.perf --sort sym --stdio 2>/dev/null | grep % | grep -v 0x000 | head -30 | tr -s ' ' | cut -c1-50 | tr -d '\n' >>$L
