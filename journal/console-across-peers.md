# The console beyond its own peer

## Provenance

**Problem.** A value carries its route, so a peer can name the peers and mappings that it came through. It cannot name the rows
that those mappings read, since only what a mapping selects may leave a peer. The first graph therefore showed "south: exam,
course, scale" where the command line showed which exam, which line of the scale, and what had lost there.

| option | why not, or why |
|---|---|
| Ask over the links | North's token would then read rows of south that no mapping sends to north |
| The peer asks with the tokens in its network folder | The same leak wherever one folder holds all secrets, and nothing at all on a deployed peer |
| The peer asks with a token that the user passes on | South's token and rows would pass through north's process, and a peer would dial addresses that are not its neighbours' |
| **The browser asks each peer, with that peer's own token** | Nobody learns anything that their tokens did not allow before |

Only the two calls that this needs answer pages of another origin. The price is one paste for each peer on a route, and a
content security policy that lets the page connect anywhere. A list of the network's addresses in that header would have been
given to anybody without a token.

The graph was first SVG, from left to right, 310 pixels a hop. Six hops do not fit a screen that way, and rows do not fit its boxes.
It is now nested lists from top to bottom, so text wraps and a box can hold links and a form.

## 300 peers

The first page drew at most 20 neighbours, and the benchmark's largest campus has 34. All 300 names on one circle need a diameter of
1,050 pixels at 11 pixels a name, before any of the 2,000 mappings is drawn, so that was not built. A peer knows the state of its own
links only. The page therefore draws one peer's neighbours in two columns, lists the rest by distance, and lets any peer be the centre.

## Catching up

The bar first showed the peer's own backlog, but a returning laptop mostly receives. Each frame now carries one number, how much its
sender has yet to send. It decides nothing.

## Conflicts

An index of contested rows would be paid for by every edit, so the page searches, and stops when it is full or the user leaves.
Explaining every row, 500 to a call, took the page 41 s for 1.2 million rows. Skipping rows with no marker and one value for each cell,
2,000 to a call, made it four times as fast. Much of that is the fewer calls: without a browser, 1.1 million rows took 17 s before, and
19 s (just after a start) and 11 s afterwards.
