# An exam that only named its course sent all of that course round a ring again

**Found by** grading week on 300 peers, a third of which was frozen for 20 s.

**How it showed.** When the load had ended and all peers were connected, 1,836 transactions stood still for over three minutes. They were listed as waiting for one campus, which acknowledged almost nothing. Four campuses of its ring said that their chase had stopped. Then it ended by itself, and no row differed.

**Cause.** Two campuses of that ring keep courses under ids. The exam of a student who is enrolled all round also travels backwards, by the mappings for corrections, and names its course there by its code. That counted as the course's latest insert, and the code as that exam's value. So all that the course's other exams said of it changed, at every campus beyond, in a late round of the sheet. Each such sheet rewrote all later ones, the waves went eight laps, and were then [paced](../third-pacing.md), at one round trip for each moment.

Six seeds of `count --peers 12 --lag 1000` did not show it. The six campuses' own logs did, entered again on engines whose links lag by up to 1.2 s; with 0.2 or 0.6 s they did not. Why the chase stopped on the way was not traced, since that replay met [another bug](overdue-waves-share-a-step.md) first.

**Fix.** A `UNIQUE` name is read like a key, which has never had this fault: mappings read the first insert that gave it, and to repeat it is no news of the row. The first half alone changed nothing. With both, the replay had no wave with five laps, where it had had waves with eight.

**Test.** `RepeatedNamesTest`: 253 writes for one exam beside 200 others before the fix, against 63 beside 10.
