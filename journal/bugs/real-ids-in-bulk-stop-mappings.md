# Real ids in bulk stop mappings, and the peers do not come to rest

**Open, and probably a regression.** A study's run of 518cc288, with another seed, kept live edits within 4.6 s and had no wrong row.

**Found by** [the runs with fifty million rows](../the-limits-with-ids.md#fifty-million-rows-on-eleven-machines), twice of twice, at 5439c82c and at bf59c323.

**How it showed.** `week --peers 300 --rows 50000000 --seed 8105`, a run at the peak, and then `--rate 2500 --seconds 100 --resolve 600000`. Live edits were minutes late, and over a quarter had not shown 200 s after the load.
At bf59c323, 28 campuses said that rows were withheld by a mapping of grades. The machines were mostly idle. One small campus, c152, spent its turns in `Inputs.count` and `LargeStep.endPage`. The rows were not checked.

**Cause.** Not traced. A speaker is stopped when it has taken its claims back eight times in one transaction, so something goes back and forth. These runs enter courses again, which gives them a second support.
The first suspects are the rule that sends a parent's name by the route of its support (b2a536eb), the blanks that are no news (35173d01), and going on without a busy neighbour (9933f7a1).

**Not shown by** 12 real peers with 40,000 cells, nor by `count --peers 60 --rows 300000 --lag 300 --resolve 30000`, where one campus resolves at a time. So there is no test yet.
