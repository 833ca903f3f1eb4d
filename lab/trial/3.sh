. lab/trial/common.sh
fresh() { rm -rf $W; cp -a $W.0 $W; sync; export CROSSWALK_HAS=$1; echo "== $1"; up; grep -h Result $W/data/c1[01]0.log; }
case $n in
0) week --peers 300 --rows 1500000 --seed 41027 --steps generate; up; week --steps load,down; cp -a $W $W.0
 fresh plain,missing,dry; p 5000 12 w=1; p 5000 20 w=1; p 5000 20 every=50 mem=300; week --steps down;;
1) fresh none; p 5000 12 w=1; p 5000 20 every=50 mem=300 w=1; p 5000 20;  week --steps down;;
esac
