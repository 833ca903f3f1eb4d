n=$(cat /tmp/page 2>/dev/null || echo 0); echo $((n+1)) >/tmp/page; tail -c +$((n*1950+1)) /tmp/trial.log | head -c 1950
