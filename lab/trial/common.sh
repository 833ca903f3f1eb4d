export CROSSWALK_TRIAL=/dev/shm/trial; mkdir -p $CROSSWALK_TRIAL; echo opt=0 > $CROSSWALK_TRIAL/settings
W=/tmp/week
week() { bin/crosswalk-lab week --dir $W "$@" > /tmp/week.log 2>&1 || tail -3 /tmp/week.log; }
p() { lab/trial/phase.py $W "$@" 2>&1 | tail -12; }
up() { rm -f $CROSSWALK_TRIAL/*.count; week --steps up; grep -o 'all answer.*' /tmp/week.log | tr -s ' '; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
