[[ $PWD == */start ]] && exit 0
. lab/trial/common.sh
case $n in
0) week --peers 300 --rows 1500000 --seed 41027 --steps generate; up; week --steps load
 p 5000 15; p 5000 20 v=1; p 5000 20 max=25 v=1; p 5000 20 max=0; p 5000 20 min=100 max=100;  p 5000 20 max=25 nicest=4; p 5000 20 max=25 slice=12;  week --steps down;;
1) cat /proc/sys/kernel/sched_autogroup_enabled /proc/self/cgroup; up; p 5000 30 w=1; p 5000 20 w=1; p 5000 20 max=25 gc=0 w=1; week --steps down;;
esac
