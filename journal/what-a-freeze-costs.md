# What an outage costs those who only hear of it

## The problem

With a third of 300 peers frozen for 20 s, all had caught up 53 s after their return, where 10 are allowed. With 5% offline, all work grew by half. And in `count --lag 5000` a row read thirty times its usual bytes.
In a profile of real peers just after such a return, rows were 38% of the engines' samples. Judging waves was 15%, telling pages 8%, taking them 6% and late answers 4%.

Each stuck wave goes to all followers of its origin, who in a study were 53 of 100 peers. So this work grows with the square of the network, and the rows only in step with it.

## The model

`crosswalk-lab crowd` runs the real engines in one JVM, with turns that take virtual time and share virtual cores. A turn is priced by what it allocates, reads and writes. Its counts repeat exactly, and its times are good only for comparisons.
It reads private fields, so it is kept on the branch `wip/crowd`. The freeze is `--peers 200 --rows 200000 --rate 1700 --cores 21 --slow 1.3 --prefer 0.2 --seconds 32 --freeze 3,23`. With 300 peers it filled 4 GB.

## What was done

Each line adds to the one above, and is one run, in which no row differed. The last also has other changes of that hour, so not all of its gain is its own: a slightly later build took 14% less for a row without any outage.

| change | slowest edit, after the return | engines' µs a row | kB allocated | gets | scans |
|---|---|---|---|---|---|
| none | 27.8 s | 2,158 | 190 | 16.4 | 4.9 |
| A late answer goes at once only by the links that have carried its wave | 23.6 s | 1,828 | 154 | 13.9 | 4.1 |
| Notices are decoded once in a turn. What a head can reach is remembered. An answer that only takes notices away is not judged where nothing minds its wave | 21.0 s | 1,570 | 125 | 11.0 | 3.9 |
| Stuck waves and late answers are in the heap too, up to a bound. A page that waits is not looked at in each turn | 17.1 s | 1,285 | 108 | 4.2 | 2.5 |

On a seed and a size that I had not tuned on, 4711 with 150 peers, the slowest edit went from 21.7 to 13.5 s, and a row from 1,830 to 1,082 µs. That too includes the other changes.

With 5% of 300 peers and a hub offline, at 2,500 edits a second, the engines did 17% more than without an outage before, and 5% more after. Both figures are too low by the work that is stuck.

`count --peers 24 --rows 40800 --seed 5273 --rate 408 --seconds 15 --lag 5000`, for a derived row:

| | gets | scans | bytes read | bytes sent | at rest after |
|---|---|---|---|---|---|
| before | 26.2 | 13.5 | 10,214 | 2,961 | 45 s |
| with the second and third lines | 20.0 | 12.9 | 9,716 | 3,144 | 45 s |
| with the heap | 8.1 | 5.2 | 5,701 | 3,144 | 45 s |

With `--surrogate`, and with that hour's cures of waves that circle, a row reads 7,800 bytes in place of 186,000, and all are at rest after 73 s in place of 1,128.
A wave that waits is judged again at each answer, so the link that it last waited for is now looked at first. That took 5% off a surrogate row's allocation there, and 0.5% off a standard one's.

What is left there is quadratic in a wave's stuck messages: each answer, and each new entry of a page, repeats all of the wave's notices. No peer of that run is ever busy, so they are repeated each second. Busy peers wait up to a minute (`Crowding`).
In the model's overload, at twice the capacity, no link fell behind at all, since a busy neighbour is waited for. So **a slow line is dear, but it is not what makes an overload collapse.**

## What lost

| option | result |
|---|---|
| All late answers wait while peers are busy, which is one line | A study had 47 s become 25. But a peer that returns while another stays away then shows nothing for up to a minute, and `RefinementsTest` fails |
| Never telling late answers to the other followers in a large outage | 19.8 s for 21.0. Without its origin, a hold elsewhere would stay for a minute at each hop |
| Telling a peer that is back only what is whole | Not run again. In the study it paid only if that lasted 15 s, which breaks the 10 s wherever another peer stays away |
| Keeping a bystander's notices as bytes, and judging them only when their origin has writes here | Not built. At 100 peers about 45% of the entries that are sent are of the largest origin, whose catalogue edit has writes everywhere each second. Judging is a tenth of the engines' time, so about 3% are to be had. And stale rows and expected guards need the notices of every origin at once |

The price of the first change: while peers are busy and over 116 kB of notices are known, a peer that has had nothing of a wave by the way that came back hears of that up to 10 s later for each hop. That matters only if the wave is still stuck elsewhere.

A wrong guess was that the flood of late answers would go. The first change alone left as many sections, only later, and a sixth fewer of them were stored.

## What stands in the way of 10 s

**The rows themselves.** Peers that are a share u busy, and have lost 20 s, need 20 u / (1 − u) seconds to catch up. That is 10 s at a third, and 47 s at 70%. On one machine the peers that stayed go on working meanwhile, so there it may be nearly half busy.
Grading week keeps far more of the cores busy than that. In the model the machine is about half busy, and is full for ten seconds after the return. In the last seven, one hub that was frozen and the ring before it are the last at work, and some cores are idle.

**A frozen hub's clients.** On 300 real peers and 32 cores, at 6be6a564 and 5,000 edits a second, the slowest edit showed 35 s after the return. That is one run, and no row differed. A hub that had been frozen answered a commit after 46 s, and the model has the same hub last.
Most likely its turns are long while it takes its backlog, and each answers only the 64 requests that the client has open. The compilers took a fifth as much as the engines. With 5% offline and a hub killed, that build was valid: the slowest edit took 6.8 s.

Notices are still about 30% of the engines' samples in that run, a third of that for judging, and the rest in many small parts. Nobody ever stops following an origin, so each outage makes the next dearer.
