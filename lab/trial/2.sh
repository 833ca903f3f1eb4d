. lab/trial/common.sh
fresh() { rm -rf $W; cp -a $W.0 $W; sync; export CROSSWALK_HAS=$1; echo "== $1"; up; }
case $n in
0) week --peers 300 --rows 2500000 --seed 41027 --steps generate; up; week --steps load,down; cp -a $W $W.0
 fresh none; p 5000 20 w=1; p 5000 20 w=1; week --steps down;;
1) fresh plain,early,missing; p 5000 20 w=1; p 5000 20 w=1; p 5000 20 every=50 mem=300; p 5000 20 min=70 max=70; p 5000 20; p 5000 20 min=40;  week --steps down;;
esac
