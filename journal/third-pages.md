# What an outage costs, and how a seal finds its way

## The design
This part is the prototype's. Each link has one durable queue. An entry names the message that caused it, and stays until all that it caused has arrived. So the answer to a message is a function of the entries that name it:
nothing while one is open, else the notices of those that are stuck, else "done". The root's answer goes on the origin's *page*: a mark up to which its waves are sealed, and a log of notices.
A link follows a page once a message on it has mentioned that origin. The second core had one board for all claims instead, which fed on its own backlog.

## Five faults, and what replaced them

### The flood to guests
A peer that has had nothing of an origin should still list what is stuck on its way. So the prototype told every peer of an origin's first four stuck waves, whatever their size. In a load that was [most of all traffic](third-slow-or-absent.md).

| option | why not, or result |
|---|---|
| No guests | A peer behind an absent relay would list nothing, even in a network of four |
| Only towards the peers that a notice may reach | The sender cannot know the others' filters, and by the mappings alone that is nearly everybody |
| A rate for each link | It spreads the same work over time. To drop some would leave a guest waiting for good |
| **Guests hear only while this peer has at most 16 kB of notices in all** | A small outage is known everywhere, and a large one costs a bystander a fixed amount |

The cost is that in a large outage a peer may not list the stuck waves of an origin of which it has never had anything. It hears of them before it shows a later one.

### A record for each closed wave
Closed waves stayed in the log for ever, and each new follower was sent all of them. Now the writer names a *floor*, below which all is closed and nothing is kept. Queues drain in order, so most closings only move the floor.
One wave that stays stuck pins it, and later closings are then kept as before.

### A seal beside half a log
This was found by reading. A long log travels in pieces, and a wave's new entry replaces its old one. So a copy that has only the first piece can lack a stuck wave altogether.
If another neighbour then told it the mark, it took the wave for whole, and could show half of it. Now each piece names the version at which its copy is whole, and a mark waits for that. `PageTest` mixes pieces from several copies at random.

### Requests for overdue seals
They went to all neighbours, for each wave, and no further. Under overload every wave is overdue, so each neighbour came to follow every origin. Yet a seal that had to go round an absent relay by more than one hop never came.

| option | why not, or result |
|---|---|
| Flood the request | All 300 peers would follow that origin for good |
| Repeat it by the clock | A network with an absent origin would never fall quiet |
| **One shortest path to the writer, listing the broken links that it meets** | It ends when no path is left. A peer on the path asks again when one of its own links comes or goes |

With a request every half second for each origin, requests were still as many as messages under heavy overload: 4,500 a second among 300 peers, though under 2% of their bytes. Now it is one in 3 s, which has not been measured at that size.

### The end of an outage
If the origin had not passed on an addressee's answer in 2 s, the addressee spread it itself. When 16 of 300 peers returned after a minute, that made 2.4 million sections for 23,000 messages, and turns of 7 s.
Now it waits while the origin's page is changing, for up to 8 s. When 6 of 100 peers returned, there were 36,000 sections for 13,500 messages. The sizes differ, so that is no clean comparison.

A new connection also had every stuck message answered again in one turn, and nothing bounded the notices in a socket or in the reader's heap. Now they go in slices, with at most a megabyte unread on a link (`Flow`). That costs two numbers in each frame.

## What it costs
`crosswalk-lab count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5` gave 7.46 puts and 202 bytes sent for a derived row before, and 7.45 and 209 after. The second figure includes other work of the same hours, such as real ciphers.

With 15 campuses offline and a hub killed, at 2,000 edits a second, pages were 100 MB in 15 s, and messages 24 MB. The peers used 773 s of processor time for that minute, against 499 s for 40 s without an outage.

## Malformed frames
A frame is decoded and checked when it is received, and takes effect in the next turn. Messages are decoded twice, since decoded ones would fill the heap while they wait.
A checksum would have made the fuzz test pass without showing anything, and TLS has one. `MalformedFramesTest` found two crashes in well-formed frames: a commit from a peer that is no laptop, and a notice with an unknown effect.
It passes 20,000 seeds. A frame that is well formed and false, such as a seal that is too early, is believed.

## What did not help
An answer repeats all its notices, so a wave that drains entry by entry costs the square. Repeating long answers every second, instead of four times a second, took seed 100407 of `serial` from 1,145 to 431 kB, but seed 100360 only from 2,693 to 2,564 kB.
Any change of timing gives a seed another run, so that is weak evidence. In the second, 19 waves are published about 130 times, and each entry crosses about eleven links.

## Open
- Every follower stores all of an origin's notices. An origin with one mapping to all peers has all as followers.
- Retiring a peer, or a neighbour's lost disk, brings all of that link's stuck entries into the heap in one turn.
- A link's inbox is bounded by its sender's window, and the receiver does not enforce that.
- A seal whose relay is retired takes the same way round as one whose relay is absent. Only the second has a test.
