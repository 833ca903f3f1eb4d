. trial/lib.sh
bin/crosswalk-lab --help >/dev/null 2>&1
S=../start/bin/crosswalk
short(){ say $1; echo $1 >/tmp/hot-variant; bin/crosswalk-lab week --dir /tmp/p --steps run --seconds 30 2>&1 | brief | grep -E 'TAIL|SHOWN|acknowledged|CPU of|machine|VOID' | sed -E 's/CPU of the peers [0-9.]+ s,//; s/microseconds.*//; s/the machine.*cores://; s/MB.s.*//' | tr -d '\n' >>$L; echo >>$L; }
touch /tmp/hot-floor; echo >/tmp/hot-variant
say plain; week /tmp/p --crosswalk $S --peers 300 --rows 6000000 --seed 5171 --steps generate,up,load,down
say mine; week /tmp/p --crosswalk $S --steps up; backs /tmp/p; run /tmp/p 2,4,8,20 ""
for v in base cap smooth flat steep half least; do short $v; done
week /tmp/p --steps down
say row; echo >/tmp/hot-variant; week /tmp/p --steps up; backs /tmp/p; run /tmp/p 2,4,8,20 ""
for v in base least half steep flat smooth cap; do short $v; done
week /tmp/p --steps down; rm -rf /tmp/p; echo >/tmp/hot-variant
say renumber; week /tmp/r --renumber --peers 300 --rows 2000000 --seed 48213 --steps generate,up,load; backs /tmp/r
run /tmp/r 4,16,32,60 ""; backs /tmp/r; week /tmp/r --steps down
